// The counts that tell other processes whether a copy of an answer may still be served.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

#include "base/record/channel_set.h"

namespace kestrel::runtime {

struct Editions {
  /// At a gap, at a new lineage, and at the end.
  void revoke(ChannelSet channels) {
    const std::uint64_t count = ++revocations;
    for (const ChannelIndex channel : channels) revoked[channel] = count;
  }
  [[nodiscard]] std::uint64_t last_revocation(ChannelSet channels) const {
    std::uint64_t last = 0;
    for (const ChannelIndex channel : channels) last = std::max(last, revoked[channel].load());
    return last;
  }

  std::atomic<std::uint64_t> floor = 0;  ///< Rises before any answer of a later version leaves.
  std::atomic<std::uint64_t> revocations = 0;
  std::array<std::atomic<std::uint64_t>, kMaxChannels> revoked{};  ///< That count, at each channel's last.
};

}  // namespace kestrel::runtime
