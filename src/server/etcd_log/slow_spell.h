// Tells a log that has become slow from one that stalled once.
#pragma once

#include <algorithm>

#include "base/record/basics.h"

namespace kestrel::etcd_log {

/// A sound disk commits in a few milliseconds.
inline constexpr Duration kSlowCommit = std::chrono::milliseconds(50);

class SlowSpell {
 public:
  void note(Duration commit_time) {
    const Duration change = commit_time > kSlowCommit ? std::min(commit_time, kLasting / 2) : -kLasting / 4;
    length_ = std::clamp(length_ + change, Duration::zero(), kLasting);
  }

  /// Whether two or more slow commits, with hardly a quick one between them, have taken kLasting.
  [[nodiscard]] bool lasts() const { return length_ == kLasting; }

 private:
  static constexpr Duration kLasting = std::chrono::milliseconds(800);

  Duration length_{};
};

}  // namespace kestrel::etcd_log
