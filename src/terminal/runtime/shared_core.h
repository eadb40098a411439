// The core behind a lock, shared by the receiver thread and any number of callers.
#pragma once

#include <atomic>
#include <mutex>

#include "base/os/clock.h"
#include "kestrel/status.h"
#include "terminal/core/terminal_core.h"

namespace kestrel::runtime {

class SharedCore {
 public:
  struct Hold {
    std::unique_lock<std::timed_mutex> lock;
    core::TerminalCore* core = nullptr;  ///< Null once the terminal is closed.
  };

  /// `catch_up` gives the core the reports that have arrived. It runs before each use().
  explicit SharedCore(std::function<void()> catch_up) : catch_up_(std::move(catch_up)) {}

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
    catch_up_();
    ++callers_waiting_;
    std::unique_lock turnstile(turnstile_);
    const std::lock_guard lock(mutex_);
    --callers_waiting_;
    turnstile.unlock();
    if (!core_) throw Cancelled(closed_because_);
    return work(*core_, os::local_now());
  }

  /// Gives nothing if others have had the core for that long.
  std::optional<Hold> hold(Duration patience) {
    const auto deadline = std::chrono::steady_clock::now() + patience;
    const std::unique_lock turnstile(turnstile_, deadline);
    if (!turnstile) return std::nullopt;
    std::unique_lock lock(mutex_, deadline);
    if (!lock) return std::nullopt;
    return Hold{std::move(lock), core_.get()};
  }

  [[nodiscard]] bool keeps_a_caller_waiting() const { return callers_waiting_ > 0; }

  /// For destructors: does nothing once the terminal is closed.
  template <class Work>
  void use_if_open(Work&& work) {
    const std::lock_guard lock(mutex_);
    if (core_) work(*core_);
  }

  void throw_if_closed() {
    const std::lock_guard lock(mutex_);
    if (!core_) throw Cancelled(closed_because_);
  }

 private:
  std::function<void()> catch_up_;
  std::atomic<unsigned> callers_waiting_ = 0;
  /// Held while waiting for `mutex_`, so that a caller in a tight loop cannot keep the receiver out.
  std::timed_mutex turnstile_;
  std::timed_mutex mutex_;
  std::unique_ptr<core::TerminalCore> core_;
  std::string closed_because_;
};

}  // namespace kestrel::runtime
