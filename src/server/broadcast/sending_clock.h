// Tells the time that a sender has spent sending from the time that it has stalled.
#pragma once

#include <deque>

#include "base/record/basics.h"

namespace kestrel::broadcast {

class SendingClock {
 public:
  SendingClock() = default;
  /// It forgets a stall that long after its end.
  explicit SendingClock(Duration memory) : memory_(memory) {}

  /// Call whenever it sends. More than `longest_step` since the last call is a stall.
  void tick(Instant now, Duration longest_step) {
    if (last_ != Instant() && now - last_ > longest_step) stalls_.emplace_back(last_, now);
    known_from_ = std::min(known_from_, now);
    for (; !stalls_.empty() && now - stalls_.front().second > memory_; stalls_.pop_front())
      known_from_ = stalls_.front().second;
    last_ = now;
  }

  [[nodiscard]] Instant last() const { return last_; }
  /// It knows of every stall from this time on.
  [[nodiscard]] Instant known_from() const { return known_from_; }
  /// The time from which it had sent for `span` by `end`.
  [[nodiscard]] Instant before(Instant end, Duration span) const {
    Instant start = end - span;
    for (auto stall = stalls_.rbegin(); stall != stalls_.rend() && stall->second > start; ++stall)
      start -= std::max(std::min(stall->second, end) - stall->first, Duration::zero());
    return start;
  }
  /// How long it has sent for since `start`.
  [[nodiscard]] Duration sent_since(Instant start) const {
    if (start >= last_) return {};
    Duration sent = last_ - start;
    for (auto stall = stalls_.rbegin(); stall != stalls_.rend() && stall->second > start; ++stall)
      sent -= stall->second - std::max(stall->first, start);
    return sent;
  }

 private:
  Duration memory_ = std::chrono::minutes(1);
  Instant known_from_ = Instant::max();
  Instant last_;
  std::deque<std::pair<Instant, Instant>> stalls_;
};

}  // namespace kestrel::broadcast
