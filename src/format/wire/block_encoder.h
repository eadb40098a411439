// Turns a payload of frames into the signed, parity-protected datagrams of one block.
#pragma once

#include "format/wire/block_seal.h"
#include "format/wire/parity.h"

namespace kestrel::wire {

/// Use one encoder for a whole epoch. A second would repeat block numbers, and terminals would skip them.
class BlockEncoder {
 public:
  /// `max_packet_bytes` counts IP and UDP headers.
  BlockEncoder(FeedId feed, const SigningKey& key, std::size_t max_packet_bytes);

  void change_key(const SigningKey& key) { signer_ = BlockSigner(signer_.feed, key); }
  void change_packet_bytes(std::size_t max_packet_bytes);

  /// The payload that fits so many data packets, in a lineage of that name.
  [[nodiscard]] std::size_t capacity(std::size_t data_packets, LineageName name) const {
    return data_packets * full_shard_bytes_ - most_seal_bytes(name);
  }
  [[nodiscard]] std::size_t data_packets(const BlockLabel& label, std::size_t payload_bytes) const;

  /// Data packets, then parity, all of one size. Blocks of three or more data packets use full-size packets,
  /// so that the kernel can send them in batches. Blocks are numbered in each traffic. Throws
  /// std::length_error past kMaxBlockPackets.
  std::vector<Bytes> encode(const BlockLabel& label, ByteView payload, std::size_t parity_packets,
                            std::size_t least_data_packets = 1);
  /// The datagram of a row, or of a sum of rows.
  [[nodiscard]] Bytes encode_row(BlockId id, ByteView row, std::uint8_t channel = 0) const;

 private:
  BlockId next_id(const BlockLabel& label);

  BlockSigner signer_;
  std::size_t full_shard_bytes_ = 0;
  std::array<std::uint32_t, 2> encoded_by_traffic_{};
  std::array<ShortDigest, 2> last_by_traffic_{};
};

}  // namespace kestrel::wire
