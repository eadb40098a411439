// The core behind a lock, shared by the receiver thread and any number of callers.
#pragma once

#include <mutex>

#include "base/os/clock.h"
#include "kestrel/status.h"
#include "terminal/core/terminal_core.h"

namespace kestrel::runtime {

class SharedCore {
 public:
  void open(std::unique_ptr<core::TerminalCore> core) {
    const std::lock_guard lock(mutex_);
    core_ = std::move(core);
  }

  /// From now on use() throws Cancelled with this reason. Gives the core, unless it was closed already.
  std::unique_ptr<core::TerminalCore> close(std::string reason) {
    const std::lock_guard lock(mutex_);
    if (core_) closed_because_ = std::move(reason);
    return std::move(core_);
  }

  /// Calls work(core, now) under the lock.
  template <class Work>
  auto use(Work&& work) {
    std::unique_lock turnstile(turnstile_);
    const std::lock_guard lock(mutex_);
    turnstile.unlock();
    if (!core_) throw Cancelled(closed_because_);
    return work(*core_, os::local_now());
  }

  /// Calls work(core) unless it is closed, and calls `meanwhile` once every `patience` for as long as
  /// somebody else has the core.
  template <class Work, class Meanwhile>
  void use(Work&& work, Duration patience, Meanwhile&& meanwhile) {
    std::unique_lock turnstile(turnstile_, std::defer_lock);
    while (!turnstile.try_lock_for(patience)) meanwhile();
    std::unique_lock lock(mutex_, std::defer_lock);
    while (!lock.try_lock_for(patience)) meanwhile();
    turnstile.unlock();
    if (core_) work(*core_);
  }

  /// Calls work(core) only if nobody has the core or is waiting for it.
  template <class Work>
  void use_if_free(Work&& work) {
    std::unique_lock turnstile(turnstile_, std::try_to_lock);
    if (!turnstile) return;
    const std::unique_lock lock(mutex_, std::try_to_lock);
    turnstile.unlock();
    if (lock && core_) work(*core_);
  }

  /// For destructors: does nothing once the terminal is closed.
  template <class Work>
  void use_if_open(Work&& work) {
    const std::lock_guard lock(mutex_);
    if (core_) work(*core_);
  }

 private:
  /// Held while waiting for `mutex_`, so that a caller in a tight loop cannot keep the receiver out.
  std::timed_mutex turnstile_;
  std::timed_mutex mutex_;
  std::unique_ptr<core::TerminalCore> core_;
  std::string closed_because_;
};

}  // namespace kestrel::runtime
