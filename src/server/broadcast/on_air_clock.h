// Counts the time in which the feed is known to have been on air, by which the cycle is measured.
#pragma once

#include <algorithm>
#include <utility>

#include "base/record/basics.h"

namespace kestrel::broadcast {

/// Terminals judge an answer's age by the announced cycle, so one that is too long breaks a promise, while
/// one that is too short only ends snapshots early. An outage must therefore not count.
class OnAirClock {
 public:
  /// Call at each sign that the feed is on air. More than `longest_step` since the last one is an outage.
  void tick(Instant now, Duration longest_step) {
    const Duration step = now - std::exchange(last_, std::max(last_, now));
    if (step > Duration::zero() && step <= longest_step) on_air_ += step;
  }
  [[nodiscard]] Duration on_air() const { return on_air_; }

 private:
  Instant last_;
  Duration on_air_{};
};

}  // namespace kestrel::broadcast
