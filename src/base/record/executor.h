// How a core, which owns no thread, has slow work done.
#pragma once

#include <functional>
#include <future>
#include <memory>

namespace kestrel {
inline namespace record {

/// Runs a job that touches nothing shared, on another thread or at once.
using Executor = std::function<void(std::function<void()>)>;

inline void at_once(const std::function<void()>& job) { job(); }

/// Work that has been handed to an executor. If this is destroyed before the work has begun, it never does.
template <typename Result>
class Job {
 public:
  template <typename Work>
  Job(const Executor& executor, Work work)
      : task_(std::make_shared<std::packaged_task<Result()>>(std::move(work))), result_(task_->get_future()) {
    executor([waiting = std::weak_ptr(task_)] {
      if (const auto task = waiting.lock()) (*task)();
    });
  }

  [[nodiscard]] bool done() const {
    return result_.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }
  /// Once, when it is done.
  Result take() { return result_.get(); }

 private:
  std::shared_ptr<std::packaged_task<Result()>> task_;
  std::future<Result> result_;
};

}  // namespace record
}  // namespace kestrel
