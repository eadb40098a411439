// A descriptor that is readable while a watch has news, for programs with an event loop.
#pragma once

#include <mutex>
#include <thread>

#include "base/os/descriptor.h"
#include "base/os/waits.h"
#include "kestrel/terminal.h"

namespace kestrel::runtime {

class Doorbell {
 public:
  /// `await_news` returns once there is news, and may throw. It is called for as long as this lives.
  explicit Doorbell(std::function<void(const Wait&)> await_news) : await_news_(std::move(await_news)) {}

  /// The first call starts a thread.
  int descriptor();
  /// Call once the news has been taken.
  void answered();
  void await_news(const Wait& wait) const { await_news_(wait); }

 private:
  void attend(const std::stop_token& stop);

  std::function<void(const Wait&)> await_news_;
  std::mutex mutex_;
  os::Descriptor bell_;
  os::Wakeup answered_;
  std::jthread thread_;
};

}  // namespace kestrel::runtime
