// How long one committed entry lets its broadcaster send, and so how long a standby must wait after it.
#pragma once

#include <deque>

#include "base/record/limits.h"

namespace kestrel::failover {

/// Where every commit is slow, a fixed lease would run out before each entry had committed. So it grows with
/// the gaps between the stamps of the last entries, which are the same on every server.
class LeaseLength {
 public:
  static constexpr std::size_t kEntries = 64;
  static constexpr Duration kLongest = std::chrono::milliseconds(1500);

  /// `whole_log` says that the first entry to be noted is the first of its lineage.
  explicit LeaseLength(bool whole_log) : complete_(whole_log) {}

  void note(FeedTime stamp);

  /// Bounds on the next entry's lease. They differ only while this server has seen too few entries.
  [[nodiscard]] Duration at_least() const { return length_; }
  [[nodiscard]] Duration at_most() const { return complete_ ? length_ : kLongest; }

 private:
  std::deque<FeedTime> stamps_;
  bool complete_;
  Duration length_ = kTakeoverTimeout;
};

}  // namespace kestrel::failover
