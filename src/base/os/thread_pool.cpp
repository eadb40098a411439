#include "base/os/thread_pool.h"

#include <algorithm>
#include <atomic>
#include <future>

namespace kestrel::os {

struct ThreadPool::Job {
  Job(std::size_t tasks, const std::function<void(std::size_t)>& call)
      : count(tasks), task(call), unfinished(tasks) {}

  void work() {
    for (std::size_t index = 0; (index = next++) < count;) {
      try {
        task(index);
      } catch (...) {
        if (!failed.exchange(true)) failure = std::current_exception();
      }
      if (--unfinished == 0) finished.set_value();
    }
  }

  std::size_t count;
  const std::function<void(std::size_t)>& task;  ///< Gone once the job has finished.
  std::atomic<std::size_t> next = 0;
  std::atomic<std::size_t> unfinished;
  std::promise<void> finished;
  std::atomic<bool> failed = false;
  std::exception_ptr failure;
};

void ThreadPool::for_each(std::size_t count, const std::function<void(std::size_t)>& task) {
  if (count == 0) return;
  if (count == 1) return task(0);
  static const unsigned other_cores = std::max(1U, std::thread::hardware_concurrency()) - 1;
  const auto job = std::make_shared<Job>(count, task);
  const std::future<void> finished = job->finished.get_future();
  {
    const std::lock_guard lock(mutex_);
    while (threads_.size() < std::min(most_helpers_, other_cores))
      threads_.emplace_back([this](const std::stop_token& stop) { help(stop); });
    jobs_.push_back(job);
  }
  posted_.notify_one();
  work_on(job);
  finished.wait();
  if (job->failure) std::rethrow_exception(job->failure);
}

void ThreadPool::help(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), name_);
  while (true) {
    std::unique_lock lock(mutex_);
    if (!posted_.wait(lock, stop, [&] { return !jobs_.empty(); })) return;
    const std::shared_ptr<Job> job = jobs_.back();
    const bool needs_more = jobs_.size() > 1 || job->next + 1 < job->count;
    lock.unlock();
    // Each helper wakes two more, so that the caller does not spend its own time on waking them all.
    for (int woken = 0; needs_more && woken < 2; ++woken) posted_.notify_one();
    work_on(job);
  }
}

void ThreadPool::work_on(const std::shared_ptr<Job>& job) {
  job->work();
  const std::lock_guard lock(mutex_);
  std::erase(jobs_, job);
}

}  // namespace kestrel::os
