// Measures the cycle that the beacon announces.
#pragma once

#include <optional>

#include "base/record/limits.h"
#include "server/broadcast/sending_clock.h"

namespace kestrel::broadcast {

/// Terminals judge an answer's age by the announced cycle, so one that is too long breaks a promise, while
/// one that is too short only ends snapshots early. A plan can err either way. So the gauge goes by how long
/// the oldest item has really waited, and counts only the time in which the feed is known to have been on
/// air.
class CycleGauge {
 public:
  /// Call at each sign that the feed is on air. More than `longest_step` since the last one is an outage.
  void on_air(Instant now, Duration longest_step) { clock_.tick(now, longest_step); }

  /// Every item has aired at `oldest_airing` or later. `planned` is the period of the slowest disk.
  void measure(Instant oldest_airing, Duration planned) {
    const Duration waited = clock_.sent_since(std::max(oldest_airing, clock_.known_from()));
    cycle_ = waited + waited / kMarginDivisor;
    // A server knows nothing of the outages before its start, so a plan stands in for its first turn. The
    // shortest is taken, because a replay of reports slows the plan far more than it slows that turn.
    shortest_plan_ = std::min(planned, shortest_plan_.value_or(planned));
    if (oldest_airing < clock_.known_from()) cycle_ = std::max(cycle_, *shortest_plan_);
  }

  [[nodiscard]] Duration cycle() const { return std::max(cycle_, kMinCycle); }

 private:
  /// The oldest item has yet to air. The margin for that is half of the error that terminals allow for.
  static constexpr int kMarginDivisor = 2 * kCycleErrorDivisor;

  SendingClock clock_{std::chrono::hours(1)};
  std::optional<Duration> shortest_plan_;
  Duration cycle_{};
};

}  // namespace kestrel::broadcast
