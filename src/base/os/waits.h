// Waiting, for threads that must stop promptly.
#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>
#include <utility>

#include "base/record/basics.h"

namespace kestrel::os {

/// Wakes one thread. A notification that comes before the wait is kept.
class Wakeup {
 public:
  void notify() {
    {
      const std::scoped_lock lock(mutex_);
      if (std::exchange(notified_, true)) return;
    }
    changed_.notify_one();
  }

  void wait(const std::stop_token& stop, Duration most) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, most, [&] { return notified_; });
    notified_ = false;
  }

  /// Takes a notification, if there is one, without waiting.
  bool take() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(notified_, false);
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool notified_ = false;
};

inline void pause(const std::stop_token& stop, Duration span) { Wakeup().wait(stop, span); }

/// Pauses, and tells whether that was cut short by a stop.
inline bool stopped_during(Duration span, const std::stop_token& stop) {
  pause(stop, span);
  return stop.stop_requested();
}

}  // namespace kestrel::os
