// Turns the kernel's wall-clock stamps on queued datagrams into local time.
#pragma once

#include <optional>

#include "base/record/basics.h"

namespace kestrel::os {

/// Both clocks, read together.
struct ClockReading {
  Instant local;
  FeedTime wall;
  bool stepped = false;  ///< The wall clock has been set, or the machine has resumed, since the last reading.
};

/// A stamp taken on the other side of a step cannot be placed: too late would pass old data as fresh, and too
/// early would spoil a terminal's estimate of feed time. So all that was queued at a step has no arrival
/// time.
class ArrivalClock {
 public:
  explicit ArrivalClock(Instant opened) : emptied_(opened) {}

  /// Call after taking datagrams from the socket, and before asking for their arrival.
  void observe(const ClockReading& reading) {
    reading_ = reading;
    doubtful_ = doubtful_ || reading.stepped;
  }

  /// Call when that take left the socket empty.
  void emptied() {
    emptied_ = reading_.local;
    doubtful_ = reading_.stepped;  // The step may have come just after the take.
  }

  [[nodiscard]] std::optional<Instant> arrival(FeedTime stamp) const {
    const Instant time = reading_.local - (reading_.wall - stamp);
    if (doubtful_ || time > reading_.local || time < emptied_ - kDeliverySlack) return std::nullopt;
    return time;
  }

  /// Nothing now in hand arrived much before this.
  [[nodiscard]] Instant earliest() const { return emptied_; }

 private:
  /// The kernel stamps a datagram a little before it queues it.
  static constexpr Duration kDeliverySlack = std::chrono::seconds(2);

  ClockReading reading_;
  Instant emptied_;
  bool doubtful_ = false;
};

}  // namespace kestrel::os
