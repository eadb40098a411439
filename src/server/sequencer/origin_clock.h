// What the broadcaster knows of another server's local clock, from the order of their messages alone.
#pragma once

#include "server/sequencer/submission.h"

namespace kestrel::sequencer {

/// A request arrives after it was made, and is made after the one before it was answered. That bounds the
/// difference between the two clocks from both sides, however long either message took.
class OriginClock {
 public:
  void take(const ForwardRequest& request) {
    if (most_ && request.made <= made_) return;  // It was sent twice, or was held up.
    const Duration most = request.arrived - request.made;
    std::optional<Duration> least;
    if (most_ && request.follows_answer)
      least = arrived_ - request.made + request.since_answer - request.since_answer / kDriftOneIn;
    const Duration drift = drift_in(request.made);
    // The earlier bounds may be closer. They are void if a clock has stood still.
    if (most_ && least.value_or(Duration::min()) <= *most_ + drift && (!least_ || *least_ - drift <= most)) {
      most_ = std::min(most, *most_ + drift);
      if (least_) least = std::max(least.value_or(Duration::min()), *least_ - drift);
    } else {
      most_ = most;
    }
    least_ = least;
    made_ = request.made;
    arrived_ = request.arrived;
  }

  /// When its last request was made, by its own clock.
  [[nodiscard]] Instant made() const { return made_; }
  /// The least and the most that the broadcaster's clock showed when the origin's showed `time`. The first is
  /// unknown until a request has followed an answer.
  [[nodiscard]] std::optional<Instant> earliest(Instant time) const {
    return least_ ? std::optional(time + *least_ - drift_in(time)) : std::nullopt;
  }
  [[nodiscard]] Instant latest(Instant time) const { return time + most_.value() + drift_in(time); }

 private:
  /// A kernel slews its clock by at most 500 in a million, so two differ by twice that.
  static constexpr int kDriftOneIn = 1000;

  [[nodiscard]] Duration drift_in(Instant time) const { return std::chrono::abs(made_ - time) / kDriftOneIn; }

  Instant made_;
  Instant arrived_;
  std::optional<Duration> least_;  ///< The broadcaster's clock less the origin's, at `made_`.
  std::optional<Duration> most_;
};

}  // namespace kestrel::sequencer
