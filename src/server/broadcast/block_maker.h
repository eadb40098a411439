// Seals payloads into blocks under the current epoch, with parity sized for the link.
#pragma once

#include <array>

#include "format/wire/block_encoder.h"
#include "server/broadcast/air_settings.h"

namespace kestrel::broadcast {

class BlockMaker {
 public:
  BlockMaker(FeedId feed, Lineage lineage, const wire::SigningKey& key, const AirSettings& settings);

  /// Takes effect from the next block.
  void configure(const wire::SigningKey& key, const AirSettings& settings);
  void set_epoch(Epoch epoch) { label_.epoch = epoch; }
  void set_schema_version(std::uint32_t version) { label_.schema_version = version; }
  [[nodiscard]] Lineage lineage() const { return label_.lineage; }

  /// The payload of a block that has about `packets`, parity included.
  [[nodiscard]] std::size_t capacity(wire::Channel channel, double packets) const;
  /// The share of a full block's air that is payload.
  [[nodiscard]] double efficiency() const;

  /// `burst_share` is the part of a small block that one burst of loss may take.
  std::vector<Bytes> seal(wire::Channel channel, ByteView payload, bool with_certificate,
                          double burst_share = 0);

 private:
  [[nodiscard]] std::size_t parity(wire::Channel channel, std::size_t data_packets) const {
    return parity_[static_cast<std::size_t>(channel)][data_packets];
  }

  wire::BlockLabel label_;
  wire::BlockEncoder encoder_;
  std::size_t packet_bytes_ = 0;
  std::array<std::array<std::uint8_t, wire::kMaxBlockPackets + 1>, 2> parity_{};
};

}  // namespace kestrel::broadcast
