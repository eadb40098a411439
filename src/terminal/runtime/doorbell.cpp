#include "terminal/runtime/doorbell.h"

#include <sys/eventfd.h>

namespace kestrel::runtime {

int Doorbell::descriptor() {
  const std::lock_guard lock(mutex_);
  if (!thread_.joinable()) {
    bell_ = os::Descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make a watch's descriptor");
    thread_ = std::jthread(std::bind_front(&Doorbell::attend, this));
  }
  return bell_.get();
}

void Doorbell::answered() {
  const std::lock_guard lock(mutex_);
  eventfd_t rings = 0;
  if (thread_.joinable() && eventfd_read(bell_.get(), &rings) == 0) answered_.notify();
}

void Doorbell::attend(const std::stop_token& stop) {
  constexpr auto kLong = std::chrono::hours(24);
  pthread_setname_np(pthread_self(), "kestrel-bell");
  while (!stop.stop_requested()) {
    try {
      await_news_(Wait(kLong, stop));
    } catch (const std::exception&) {  // That is news too, since Watch::next will throw the same.
      if (stop.stop_requested()) return;
    }
    eventfd_write(bell_.get(), 1);
    answered_.wait(stop, kLong);
  }
}

}  // namespace kestrel::runtime
