// Names recent versions by the feed's time. A restore gives out the same versions again, but not the same
// times.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/record/basics.h"

namespace kestrel::store {

class VersionTicks {
 public:
  /// Ticks come round after 48 days.
  static constexpr std::uint32_t kCount = 1U << 24U;
  static constexpr Duration kLength = std::chrono::milliseconds(250);
  static constexpr Duration kKeptFor = std::chrono::hours(19);

  /// Call with each version in turn.
  void note(Version version, FeedTime time) {
    const std::int64_t tick = time.time_since_epoch() / kLength;
    // The first may have begun with an earlier version, or in another history.
    if (std::exchange(latest_, tick).value_or(tick) != tick) starts_.push_back({tick, version});
    while (!starts_.empty() && tick - starts_.front().tick > kKeptFor / kLength) starts_.pop_front();
  }

  [[nodiscard]] std::uint32_t latest() const {
    return static_cast<std::uint32_t>(latest_.value_or(0)) % kCount;
  }
  [[nodiscard]] std::optional<Version> first_version_of(std::uint32_t tick) const {
    const std::int64_t whole = latest_.value_or(0) - (latest() - tick) % kCount;
    const auto start = std::ranges::lower_bound(starts_, whole, {}, &Start::tick);
    return start != starts_.end() && start->tick == whole ? std::optional(start->version) : std::nullopt;
  }

 private:
  struct Start {
    std::int64_t tick = 0;
    Version version = 0;
  };

  std::optional<std::int64_t> latest_;
  std::deque<Start> starts_;
};

}  // namespace kestrel::store
