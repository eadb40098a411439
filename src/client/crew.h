// A few threads that help a caller through a list of small tasks.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

namespace kestrel::client {

/// The caller works too, and never waits for a thread that has not taken a task. So on a busy machine this
/// is about as quick as working alone.
class Crew {
 public:
  /// Calls must not overlap. Throws what a task threw, once all have ended.
  void for_each(std::size_t count, const std::function<void(std::size_t)>& task);

 private:
  struct Job;
  void help(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::shared_ptr<Job> job_;
  std::vector<std::jthread> threads_;  ///< Started by the first list that is long enough.
};

}  // namespace kestrel::client
