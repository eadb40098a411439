// Lets a read of prices pass the slower calls that are queueing for the core.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/os/clock.h"

namespace kestrel::runtime {

/// Scans, snapshots and reads of whole records take turns among themselves, a slice at a time. So a quick
/// call finds at most one of them ahead of it, however many there are.
class Precedence {
 public:
  /// Covers one step of a call. Take it before any other lock.
  class Step {
   public:
    Step(Precedence& precedence, bool quick) : precedence_(precedence) {
      if (quick) {
        ++precedence_.quick_steps_;
        return;
      }
      turn_ = std::unique_lock(precedence_.turn_);
      for (const Instant latest = os::local_now() + kLongestGivingWay;
           precedence_.has_quick_call() && os::local_now() < latest;)
        std::this_thread::sleep_for(kBetweenSteps);
    }
    Step(const Step&) = delete;
    Step& operator=(const Step&) = delete;
    ~Step() {
      if (turn_) return;
      precedence_.quick_step_ended_ = os::local_now();
      --precedence_.quick_steps_;
    }

   private:
    Precedence& precedence_;
    std::unique_lock<std::mutex> turn_;
  };

 private:
  /// A quick call begins its next step within this long.
  static constexpr Duration kBetweenSteps = std::chrono::microseconds(100);
  /// A stream of quick calls slows the others, but does not stop them.
  static constexpr Duration kLongestGivingWay = std::chrono::milliseconds(20);

  [[nodiscard]] bool has_quick_call() const {
    return quick_steps_ > 0 || os::local_now() < quick_step_ended_.load() + kBetweenSteps;
  }

  std::mutex turn_;
  std::atomic<unsigned> quick_steps_ = 0;
  std::atomic<Instant> quick_step_ended_{};
};

}  // namespace kestrel::runtime
