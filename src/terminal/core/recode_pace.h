// Says when pages may next be coded afresh, which costs many times a terminal's usual work.
#pragma once

#include <algorithm>

#include "base/record/basics.h"

namespace kestrel::core {

/// A terminal that is short of processor time would lose more pages by recoding than it saved. So a batch
/// that outlasts the interval is followed by a long rest.
class RecodePace {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(200);

  /// Call at every step. The first after a batch shows how long that took.
  void observe(Instant now) {
    if (!running_ || now <= began_) return;
    running_ = false;
    if (now - began_ > kInterval) next_ = now + std::min(kRestFactor * (now - began_), kLongestRest);
  }
  /// Whether it is time to look for pages to recode.
  bool take_turn(Instant now) {
    if (now < next_) return false;
    next_ = now + kInterval;
    return true;
  }
  void began_batch(Instant now) {
    began_ = now;
    running_ = true;
  }

 private:
  static constexpr int kRestFactor = 20;
  static constexpr Duration kLongestRest = std::chrono::seconds(20);

  Instant next_;
  Instant began_;
  bool running_ = false;
};

}  // namespace kestrel::core
