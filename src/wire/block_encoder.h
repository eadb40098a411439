// Turns a payload of frames into the signed, parity-protected datagrams of one block.
#pragma once

#include "wire/keys.h"

namespace kestrel {

inline constexpr std::size_t kIpAndUdpHeaderBytes = 28;
inline constexpr std::size_t kMaxBlockPackets = 255;

/// Report blocks are small and urgent. Bulk blocks are large and interleaved.
enum class Lane : std::uint8_t { kReport, kBulk };

struct BlockLabel {
  Lane lane = Lane::kBulk;
  Epoch epoch = 0;
  Lineage lineage = 0;
  std::uint32_t schema_version = 0;
  bool with_certificate = false;  ///< Lets a terminal that does not know the signing key accept it.
};

class BlockEncoder {
 public:
  /// `max_packet_bytes` counts IP and UDP headers.
  BlockEncoder(FeedId feed, const SigningKey& key, std::size_t max_packet_bytes);

  /// The payload that fits a block of `data_packets`, with a certificate.
  [[nodiscard]] std::size_t capacity(std::size_t data_packets) const;
  [[nodiscard]] std::size_t data_packets_for(std::size_t payload_bytes, bool with_certificate) const;

  /// Data packets, then parity, all of one size. Blocks of three or more data packets use full-size
  /// packets, so that the kernel can send them in batches. Blocks are numbered in each epoch and lane.
  std::vector<Bytes> encode(const BlockLabel& label, ByteView payload, std::size_t parity_packets);
};

/// The least parity that loses a block with at most the chance `residual`, under independent `loss`.
std::size_t parity_for(std::size_t data_packets, double loss, double residual);

}  // namespace kestrel
