// Spaces out trials of something that keeps failing them.
#pragma once

#include <algorithm>

#include "base/record/basics.h"

namespace kestrel::failover {

class Probation {
 public:
  Probation() = default;
  Probation(Duration first, Duration longest) : wait_(first), longest_(longest) {}

  /// Each failure doubles the wait for the next trial.
  void failed(Instant now) {
    until_ = now + wait_;
    wait_ = std::min(2 * wait_, longest_);
  }
  [[nodiscard]] bool lasts(Instant now) const { return now < until_; }

 private:
  Duration wait_ = std::chrono::seconds(1);
  Duration longest_ = std::chrono::seconds(64);
  Instant until_;
};

}  // namespace kestrel::failover
