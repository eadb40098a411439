// The least that a terminal has heard, however small its cache and whatever it says.
#pragma once

#include "lab/simulate/tap.h"

namespace kestrel::lab::simulate {

/// A cache with no room may give up a block of reports for another whose packets come in between. It has no
/// such excuse for one whose packets came together, so this hears only those.
class SureHearing {
 public:
  explicit SureHearing(std::uint32_t least_key_serial = 0, ChannelIndex channel = kRestChannel)
      : tap_(least_key_serial, {}, channel) {}

  /// Says whether the datagram ended such a block.
  bool hear(const wire::AirPacket& packet, ByteView datagram, Time now) {
    if (wire::traffic_of(packet.block) != wire::Traffic::kReport || packet.shape.data == 0) return false;
    if (std::exchange(block_, packet.block) != packet.block) together_.clear();
    if (!together_.try_emplace(packet.index, datagram.begin(), datagram.end()).second ||
        together_.size() != packet.shape.data)
      return false;
    bool ended = false;
    for (const auto& [index, each] : together_) ended = tap_.hear(each, now) || ended;
    return ended;
  }

  [[nodiscard]] const Tap& tap() const { return tap_; }

 private:
  Tap tap_;
  wire::BlockId block_ = 0;
  std::map<std::uint8_t, Bytes> together_;  ///< Its latest packets, by index.
};

}  // namespace kestrel::lab::simulate
