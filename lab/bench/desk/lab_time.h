// The processor time that the lab's own work takes inside a terminal's process. Both of its clocks count too
// little rather than too much, so that the rest does not flatter the product.
#pragma once

#include <atomic>

#include "base/os/clock.h"

namespace kestrel::lab::desk {

class LabTime {
 public:
  void add(Duration span) { nanoseconds_ += span.count(); }
  [[nodiscard]] Duration total() const { return Duration(nanoseconds_); }

  /// Does the work, and counts the time that this thread spent on it.
  void count(const auto& work) {
    const Duration before = os::thread_time();
    work();
    add(os::thread_time() - before);
  }

 private:
  std::atomic<Duration::rep> nanoseconds_ = 0;
};

/// For the work on single packets, which is too short for a system call. It times one drain in several by the
/// wall clock, and leaves out any span in which the thread must have lost its core.
class PacketStopwatch {
 public:
  explicit PacketStopwatch(LabTime& time) : time_(time) {}

  void next_drain() { timing_ = ++drains_ % kOneDrainIn == 0; }
  void start() {
    if (timing_) began_ = std::chrono::steady_clock::now();
  }
  void stop() {
    if (!timing_) return;
    const Duration span = std::chrono::steady_clock::now() - began_;
    if (span < kLongestSpan) time_.add(span * kOneDrainIn);
  }

 private:
  static constexpr int kOneDrainIn = 17;
  static constexpr Duration kLongestSpan = std::chrono::microseconds(20);

  LabTime& time_;
  std::int64_t drains_ = 0;
  bool timing_ = false;
  std::chrono::steady_clock::time_point began_;
};

}  // namespace kestrel::lab::desk
