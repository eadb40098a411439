// Keeps readers away from the stores while those hold a version that has yet to commit.
#pragma once

#include <condition_variable>
#include <mutex>

namespace kestrel::uplink {

/// Safe to call from any thread. Unlike a mutex, it may be shut by one thread and opened by another.
class CommitGate {
 public:
  /// Waits for the gate to open, and keeps it so while it lives. Passes may nest.
  class Pass {
   public:
    explicit Pass(CommitGate& gate) : gate_(gate) {
      std::unique_lock lock(gate_.mutex_);
      ++gate_.passes_;
      gate_.changed_.wait(lock, [this] { return !gate_.is_shut_; });
    }
    ~Pass() {
      const std::scoped_lock lock(gate_.mutex_);
      if (--gate_.passes_ == 0) gate_.changed_.notify_all();
    }
    Pass(const Pass&) = delete;
    Pass& operator=(const Pass&) = delete;

   private:
    CommitGate& gate_;
  };

  /// Those who have waited for it go first, so none waits for more than one commit.
  void shut() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return passes_ == 0; });
    is_shut_ = true;
  }
  void open() {
    const std::scoped_lock lock(mutex_);
    is_shut_ = false;
    changed_.notify_all();
  }
  [[nodiscard]] bool is_shut() const {
    const std::scoped_lock lock(mutex_);
    return is_shut_;
  }

 private:
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::size_t passes_ = 0;
  bool is_shut_ = false;
};

}  // namespace kestrel::uplink
