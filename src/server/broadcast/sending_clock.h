// Tells the time that a sender has spent sending from the time that it has stalled.
#pragma once

#include <deque>

#include "base/record/basics.h"

namespace kestrel::broadcast {

class SendingClock {
 public:
  /// Call whenever it sends. More than `longest_step` since the last call is a stall.
  void tick(Instant now, Duration longest_step) {
    if (last_ != Instant() && now - last_ > longest_step) stalls_.emplace_back(last_, now);
    while (!stalls_.empty() && now - stalls_.front().second > kMemory) stalls_.pop_front();
    last_ = now;
  }

  [[nodiscard]] Instant last() const { return last_; }
  /// The time from which it had sent for `span` by `end`.
  [[nodiscard]] Instant before(Instant end, Duration span) const {
    Instant start = end - span;
    for (auto stall = stalls_.rbegin(); stall != stalls_.rend() && stall->second > start; ++stall)
      start -= std::max(std::min(stall->second, end) - stall->first, Duration::zero());
    return start;
  }

 private:
  static constexpr Duration kMemory = std::chrono::minutes(1);

  Instant last_;
  std::deque<std::pair<Instant, Instant>> stalls_;
};

}  // namespace kestrel::broadcast
