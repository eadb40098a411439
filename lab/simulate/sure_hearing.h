// The least that a terminal has heard, however small its cache and whatever it says.
#pragma once

#include "lab/simulate/tap.h"

namespace kestrel::lab::simulate {

/// For a seal or a sum of seals, the first seal of its block. Any other packet stands by itself.
inline wire::PacketId block_of(const wire::AirPacket& packet) {
  const auto [flow, sender, number] = packet.id;
  if (flow == wire::Flow::kSealSums && packet.body.size() >= sizeof number)
    return {wire::Flow::kSeals, sender, Reader(packet.body).fixed<std::uint32_t>()};
  const auto seal = flow == wire::Flow::kSeals ? wire::read_seal(kFeed, packet) : std::nullopt;
  return {flow, sender, number - (seal ? seal->part : 0)};
}

/// A cache with no room may give up a block of reports for another whose packets come in between. It has no
/// such excuse for one whose packets came together, so this hears only those.
class SureHearing {
 public:
  explicit SureHearing(std::uint32_t least_key_serial = 0, ChannelIndex channel = kRestChannel)
      : tap_(least_key_serial, {}, channel) {}

  /// Says whether the datagram ended such a block.
  bool hear(const wire::AirPacket& packet, ByteView datagram, Time now) {
    const auto seal = packet.id.flow == wire::Flow::kSeals ? wire::read_seal(kFeed, packet) : std::nullopt;
    if (!seal) return false;
    const wire::PacketId block = block_of(packet);
    if (std::exchange(block_, block) != block) together_.clear();
    if (!together_.try_emplace(seal->part, datagram.begin(), datagram.end()).second ||
        together_.size() != seal->parts)
      return false;
    bool ended = false;
    for (const auto& [index, each] : together_) ended = tap_.hear(each, now) || ended;
    return ended;
  }

  void retire_keys_below(std::uint32_t serial) { tap_.retire_keys_below(serial); }
  [[nodiscard]] const Tap& tap() const { return tap_; }

 private:
  Tap tap_;
  wire::PacketId block_;
  std::map<std::uint8_t, Bytes> together_;  ///< Its latest packets, by index.
};

}  // namespace kestrel::lab::simulate
