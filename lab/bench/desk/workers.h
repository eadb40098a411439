// Threads for reads that overlap. It starts one only when all the others are busy.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

namespace kestrel::lab::desk {

class Workers {
 public:
  void run(std::function<void()> job) {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_ && threads_.size() < kMostThreads) {
      threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
    }
    wake_.notify_one();
  }

 private:
  /// Later jobs queue, and their waits show it.
  static constexpr std::size_t kMostThreads = 128;

  void work(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    for (++idle_; wake_.wait(lock, stop, [this] { return !jobs_.empty(); }); ++idle_) {
      --idle_;
      const auto job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job();
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::deque<std::function<void()>> jobs_;
  std::size_t idle_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel::lab::desk
