// Tells how old a version is, on a terminal that cannot ask anybody the time.
#pragma once

#include <algorithm>

#include "terminal/terminal_types.h"

namespace kestrel {

/// Keeps the smallest offset seen between the local clock and feed time. A packet can only be late, so delay
/// in a socket or a relay shows as age. The wall clock vouches for the first offset, and for nothing else.
class FeedClock {
 public:
  /// `wall` is the corrected wall clock at `now`.
  FeedClock(const CoreSettings& settings, Instant now, FeedTime wall)
      : link_delay_(settings.link_delay),
        bound_(settings.clock_bound),
        started_(now),
        wall_offset_(now.time_since_epoch() - wall.time_since_epoch()),
        earliest_answer_(wall + bound_) {}

  void observe(FeedTime stamped, Instant arrival) {
    const Duration offset = arrival.time_since_epoch() - link_delay_ - stamped.time_since_epoch();
    if (!heard_ || offset < offset_at(arrival)) {
      offset_ = offset;
      observed_ = arrival;
    }
    heard_ = true;
    if (!agreed_) agreed_ = std::chrono::abs(skew(arrival)) <= bound_ + drift(arrival - started_);
  }

  /// Whether the feed and the wall clock have agreed within the bound. Until then ages mean nothing.
  [[nodiscard]] bool agreed() const { return agreed_; }
  [[nodiscard]] bool heard() const { return heard_; }
  /// How far the wall clock was ahead of the feed at start.
  [[nodiscard]] Duration skew(Instant now) const {
    return heard_ ? offset_at(now) - wall_offset_ : Duration::zero();
  }
  /// The estimate of feed time. It errs on the early side by the least delay that has been seen.
  [[nodiscard]] FeedTime feed_time(Instant now) const {
    return FeedTime(now.time_since_epoch() - offset_at(now));
  }
  [[nodiscard]] Duration age(FeedTime stamped, Instant now) const {
    // Allows for a local clock that has run slow since the offset was seen.
    return std::max(Duration::zero(),
                    FeedTime(now.time_since_epoch() - offset_) + drift(now - observed_) - stamped);
  }
  /// How much older a version may be than age() says, if even the quickest beacon was delayed.
  [[nodiscard]] Duration doubt(Instant now) const {
    return std::clamp(skew(now) + bound_, Duration::zero(), 2 * bound_);
  }
  /// An old state folder cannot be recognised, so nothing stamped before this may be an answer.
  [[nodiscard]] FeedTime earliest_answer() const { return earliest_answer_; }

 private:
  /// The feed slews by up to 100 ppm, and a terminal's clock may be off by twice that.
  static Duration drift(Duration elapsed) { return std::max(elapsed, Duration::zero()) / 1'000'000 * 300; }
  [[nodiscard]] Duration offset_at(Instant now) const { return offset_ + drift(now - observed_); }

  Duration link_delay_;
  Duration bound_;
  Instant started_;
  Duration wall_offset_;
  FeedTime earliest_answer_;
  Duration offset_{};
  Instant observed_;
  bool heard_ = false;
  bool agreed_ = false;
};

}  // namespace kestrel
