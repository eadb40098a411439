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

  /// The shape, without parity, of a block of `data_packets`. Only a large bulk block has a short head.
  [[nodiscard]] BlockShape shape_of(Channel channel, std::size_t data_packets) const;
  /// The payload that fits it.
  [[nodiscard]] std::size_t capacity(BlockShape shape, bool with_certificate = true) const;
  /// Throws std::length_error past kMaxBlockPackets.
  [[nodiscard]] BlockShape shape_for(const BlockLabel& label, std::size_t payload_bytes) const;

  /// Data packets, then parity, with the head's own parity spread among them. All have one size. Blocks of
  /// three or more data packets use full-size packets, so that the kernel can send them in batches. Blocks
  /// are numbered in each channel. Throws std::length_error past kMaxBlockPackets.
  std::vector<Bytes> encode(const BlockLabel& label, ByteView payload, std::size_t parity_packets);
  /// The datagram of one row of repair.
  [[nodiscard]] Bytes encode_repair(Epoch epoch, std::uint32_t number, ByteView row) const;

 private:
  BlockId next_id(const BlockLabel& label);

  BlockSigner signer_;
  std::size_t full_shard_bytes_ = 0;
  std::array<std::uint32_t, 2> encoded_by_channel_{};
};

}  // namespace kestrel::wire
