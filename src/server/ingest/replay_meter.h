// Tells that a server has been out of touch, from the speed at which it then applies what it missed.
#pragma once

#include <algorithm>
#include <utility>

#include "server/sequencer/timing.h"

namespace kestrel::ingest {

/// A pause of the whole feed does not count, since no write can be acknowledged in it. Nor does a step of the
/// feed's clock, or one version that is slow to commit or apply.
class ReplayMeter {
 public:
  /// Call for every entry. It is true once for each kMostLag of versions that are replayed.
  bool replays(FeedTime stamp, Instant now) {
    const Duration step = std::max(stamp - std::exchange(stamp_, stamp), Duration::zero());
    const Duration took = now - std::exchange(applied_, now);
    if (took >= sequencer::kMostLag) stalled_ += took;
    stalled_ = std::max(stalled_ - step, Duration::zero());
    // A version that was made while this server stood still is replayed, however slowly.
    const Duration cost = stalled_ > Duration::zero() && took < sequencer::kMostLag
                              ? Duration::zero()
                              : kLeastSpeed * std::min(took, sequencer::kMostLag);
    gained_ = std::max(gained_ + std::min(step, kLongestStep) - cost, Duration::zero());
    if (gained_ < sequencer::kMostLag) return false;
    gained_ = {};
    return true;
  }

 private:
  static constexpr Duration kLongestStep =
      std::chrono::milliseconds(100);    ///< Between versions on a slow link.
  static constexpr int kLeastSpeed = 2;  ///< Of a replay, as a multiple of real time.

  FeedTime stamp_;
  Instant applied_;
  Duration gained_{};
  Duration stalled_{};  ///< What is left of a stall, less the versions that have been applied since.
};

}  // namespace kestrel::ingest
