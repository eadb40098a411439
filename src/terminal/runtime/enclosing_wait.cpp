#include "terminal/runtime/enclosing_wait.h"

namespace kestrel::runtime {

void EnclosingWait::set(const Wait* wait) {
  const std::lock_guard lock(mutex_);
  wait_ = wait;
  caller_ = std::this_thread::get_id();
}

Answer EnclosingWait::give(const BegunRead& read, const Wait& own) {
  std::unique_lock lock(mutex_);
  if (wait_ == nullptr) {
    lock.unlock();
    return read(own);
  }
  std::stop_source either;
  const auto stop = [&] { either.request_stop(); };
  const std::stop_callback on_own_stop(own.stop, stop);
  const std::stop_callback on_enclosing_stop(wait_->stop, stop);
  Wait both(std::min(own.deadline, wait_->deadline), either.get_token());
  const Wait& told = own.on_progress || caller_ != std::this_thread::get_id() ? own : *wait_;
  if (told.on_progress) both.on_progress = std::cref(told.on_progress);
  lock.unlock();
  return read(both);
}

}  // namespace kestrel::runtime
