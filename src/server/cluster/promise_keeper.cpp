#include "server/cluster/promise_keeper.h"

#include <spdlog/spdlog.h>

#include "base/os/clock.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);

}  // namespace

PromiseKeeper::PromiseKeeper(LogFolder& folder)
    : folder_(folder),
      promise_(folder.read_promise()),
      forgotten_(folder.has_damaged_promise()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

Promise PromiseKeeper::get() const {
  const std::scoped_lock lock(mutex_);
  return promise_;
}

bool PromiseKeeper::has_forgotten() const {
  const std::scoped_lock lock(mutex_);
  return forgotten_;
}

Disk PromiseKeeper::disk() const {
  const std::scoped_lock lock(mutex_);
  const Duration took = writing_since_ ? std::max(took_, os::local_now() - *writing_since_) : took_;
  if (!failure_.empty() || took >= kLongestWrite) return Disk::kUnwritable;
  return took >= kSlowWrite ? Disk::kSlow : Disk::kSound;
}

Duration PromiseKeeper::sync_time() const {
  const std::scoped_lock lock(mutex_);
  return std::min(took_, kLongestWrite) / 2;
}

PromiseKeeper::Ticket PromiseKeeper::set(const Promise& promise) {
  const std::scoped_lock lock(mutex_);
  promise_ = promise;
  changed_.notify_all();
  return ++asked_;
}

void PromiseKeeper::await_stored(Ticket ticket) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return tried_ >= ticket; });
  if (!failure_.empty()) throw std::runtime_error(failure_);
}

void PromiseKeeper::try_disk() {
  const std::scoped_lock lock(mutex_);
  if (forgotten_) return;  // A sound file would hide that.
  ++asked_;
  changed_.notify_all();
}

void PromiseKeeper::await_trial() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kLongestWrite, [&] { return tried_ == asked_; });
}

void PromiseKeeper::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested() || tried_ < asked_) {
    const bool asked = changed_.wait_for(lock, stop, kCheckInterval, [&] { return tried_ < asked_; });
    if (asked || !failure_.empty() || took_ >= kLongestWrite) {
      write(lock);
    } else if (!forgotten_) {
      const Promise promise = promise_;
      lock.unlock();
      const bool sound = is_on_disk(promise);
      lock.lock();
      if (!sound) write(lock);
    }
  }
}

bool PromiseKeeper::is_on_disk(const Promise& promise) const {
  try {
    if (folder_.read_promise() == promise && !folder_.has_damaged_promise()) return true;
  } catch (const std::system_error& error) {
    spdlog::warn("log: {}", error.what());
  }
  spdlog::warn("log: the disk has lost this server's promise, so it is written again");
  return false;
}

void PromiseKeeper::write(std::unique_lock<std::mutex>& lock) {
  const Ticket ticket = asked_;
  const Promise promise = promise_;
  const Instant began = os::local_now();
  writing_since_ = began;
  std::string failure;
  const bool failed_before = !failure_.empty();
  lock.unlock();
  try {
    folder_.write_promise(promise);
  } catch (const std::runtime_error& error) {
    failure = error.what();
    if (!failed_before) spdlog::warn("log: {}", failure);
  }
  lock.lock();
  writing_since_.reset();
  took_ = os::local_now() - began;
  forgotten_ = forgotten_ && !failure.empty();
  failure_ = std::move(failure);
  tried_ = ticket;
  changed_.notify_all();
}

}  // namespace kestrel::cluster
