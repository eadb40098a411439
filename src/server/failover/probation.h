// Spaces out trials of something that keeps failing them.
#pragma once

#include <algorithm>

#include "base/record/basics.h"

namespace kestrel::failover {

class Probation {
 public:
  /// Each failure doubles the wait for the next trial.
  void failed(Instant now) {
    until_ = now + wait_;
    wait_ = std::min(2 * wait_, kLongestWait);
  }
  [[nodiscard]] bool lasts(Instant now) const { return now < until_; }

 private:
  static constexpr Duration kLongestWait = std::chrono::seconds(64);

  Duration wait_ = std::chrono::seconds(1);
  Instant until_;
};

}  // namespace kestrel::failover
