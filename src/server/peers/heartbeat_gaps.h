// Remembers how late one server's heartbeats have come, which shows how long servers stall here.
#pragma once

#include <deque>
#include <utility>

#include "base/record/basics.h"

namespace kestrel::peers {

/// A gap may be the sender's stall, the receiver's or the network's.
class HeartbeatGaps {
 public:
  static constexpr Duration kMemory = std::chrono::minutes(2);

  void note(Duration gap, Instant now) {
    while (!gaps_.empty() && gaps_.back().second <= gap) gaps_.pop_back();
    gaps_.emplace_back(now, gap);
    while (now - gaps_.front().first > kMemory) gaps_.pop_front();
  }
  /// Of those that ended within kMemory of the last.
  [[nodiscard]] Duration longest() const { return gaps_.empty() ? Duration() : gaps_.front().second; }

 private:
  std::deque<std::pair<Instant, Duration>> gaps_;  ///< Each is later and shorter than the one before.
};

}  // namespace kestrel::peers
