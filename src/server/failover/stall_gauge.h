// Learns how long things stall on these machines without having failed.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::failover {

/// On starved machines a fixed timeout fires again and again, and each takeover adds to the load. A few long
/// stalls are faults and teach it nothing. Many of them stretch the timeout, until they stop.
class StallGauge {
 public:
  static constexpr std::size_t kManyStalls = 5;
  static constexpr Duration kMemory = std::chrono::seconds(10);
  static constexpr Duration kLongestTimeout = std::chrono::milliseconds(1500);

  void note(Duration stall, Instant now) {
    while (!stalls_.empty() && now - stalls_.front().first > kMemory) stalls_.pop_front();
    if (stall >= kLeastStall) stalls_.emplace_back(now, stall);
    if (stalls_.size() > kMostStalls) stalls_.pop_front();
    std::vector<Duration> lengths;
    for (const auto& [when, length] : stalls_) lengths.push_back(length);
    std::ranges::sort(lengths, std::greater());
    usual_ = lengths.size() < kManyStalls ? Duration::zero() : lengths[kManyStalls - 1];
  }

  /// `least`, unless stalls of nearly that length have been common.
  [[nodiscard]] Duration timeout(Duration least) const {
    return std::max(least, std::min(3 * usual_, kLongestTimeout));
  }

 private:
  static constexpr Duration kLeastStall = std::chrono::milliseconds(80);
  static constexpr std::size_t kMostStalls = 256;

  std::deque<std::pair<Instant, Duration>> stalls_;
  Duration usual_{};
};

}  // namespace kestrel::failover
