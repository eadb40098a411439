// The longest of some delays, over the last few seconds.
#pragma once

#include <mutex>

#include "base/record/basics.h"

namespace kestrel::resp {

/// Safe to call from any thread.
class DelayMeter {
 public:
  static constexpr Duration kKeptFor = std::chrono::seconds(5);

  /// Takes a delay that has lasted from `since` until now.
  void note(Instant since, Instant now) {
    const std::scoped_lock lock(mutex_);
    if (now - since < longest_ && now - noted_ < kKeptFor) return;
    longest_ = now - since;
    noted_ = now;
  }

  [[nodiscard]] Duration longest(Instant now) const {
    const std::scoped_lock lock(mutex_);
    return now - noted_ < 2 * kKeptFor ? longest_ : Duration();
  }

 private:
  mutable std::mutex mutex_;
  Duration longest_{};
  Instant noted_;
};

}  // namespace kestrel::resp
