// Counts the time in which the feed is known to have been on air, by which the cycle is measured.
#pragma once

#include <algorithm>
#include <optional>

#include "base/record/basics.h"

namespace kestrel::broadcast {

/// Terminals judge an answer's age by the announced cycle, so one that is too long breaks a promise, while
/// one that is too short only ends snapshots early. An outage must therefore not count.
class OnAirClock {
 public:
  /// Lets time pass. Once more than `longest_step` has passed since the last sign, all of it is an outage.
  void pass(Instant now, Duration longest_step) {
    const Duration step = std::max(now - last_sign_, Duration::zero());
    unconfirmed_ = unconfirmed_ && step <= longest_step ? std::optional(step) : std::nullopt;
  }
  /// The same, for a sign that the feed is on air.
  void tick(Instant now, Duration longest_step) {
    pass(now, longest_step);
    on_air_ = at_most();
    unconfirmed_ = Duration::zero();
    last_sign_ = std::max(last_sign_, now);
  }

  /// A wait that is under way is measured up to this.
  [[nodiscard]] Duration on_air() const { return on_air_; }
  /// A wait begins at this, which includes the time that the next sign may confirm.
  [[nodiscard]] Duration at_most() const { return on_air_ + unconfirmed_.value_or(Duration::zero()); }
  /// The same for what is given out now, and leaves only after the longest that anything is queued.
  [[nodiscard]] Duration on_leaving() const { return at_most() + queued_for_; }
  void set_queued_for(Duration span) { queued_for_ = span; }

 private:
  Duration queued_for_{};
  Instant last_sign_;
  Duration on_air_{};
  std::optional<Duration> unconfirmed_;  ///< Nothing during an outage.
};

}  // namespace kestrel::broadcast
