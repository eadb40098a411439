// Tells when reads come so often that the receiver had better take in each report as it arrives.
#pragma once

#include <atomic>

#include "base/record/basics.h"

namespace kestrel::runtime {

/// A caller first takes in the reports that are waiting, and checking their signature takes longer than
/// reading a key does. Any thread may call it.
class ReadingPace {
 public:
  /// Notes a read, and says whether another is likely to follow soon.
  bool is_frequent_with(Instant now) {
    if (now - latest_.exchange(now) > kLongestPause) began_ = now;
    return now - began_.load() > kLongestPause;
  }

 private:
  /// As long as a demand lasts. A few reads together, as for one valuation, take less.
  static constexpr Duration kLongestPause = std::chrono::milliseconds(100);

  std::atomic<Instant> latest_{};
  std::atomic<Instant> began_{};  ///< The first read since such a pause.
};

}  // namespace kestrel::runtime
