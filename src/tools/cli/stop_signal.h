// Hears SIGTERM and SIGINT on a thread of its own, and ends the process if its orderly stop hangs.
#pragma once

#include <atomic>
#include <thread>

namespace kestrel::cli {

/// Every thread must have both signals blocked.
class StopSignal {
 public:
  StopSignal();

  [[nodiscard]] bool has_come() const { return come_; }

 private:
  void watch(const std::stop_token& ended);

  std::atomic<bool> come_ = false;
  std::jthread thread_;
};

}  // namespace kestrel::cli
