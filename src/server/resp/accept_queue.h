// Bounds the time of a handshake, which the kernel dates only to a tick.
#pragma once

#include <poll.h>

#include <atomic>

#include "base/os/clock.h"

namespace kestrel::resp {

/// When a connection's handshake ended.
struct Acceptance {
  Instant after = Instant::min();
  Instant by = os::local_now();  ///< When it left the queue.
};

/// A listener's connections that have yet to be accepted. Safe to call from any thread.
class AcceptQueue {
 public:
  void follow(int listener) { listener_ = listener; }
  void look() {
    const Instant now = os::local_now();
    pollfd watched{.fd = listener_, .events = POLLIN};
    if (watched.fd < 0 || poll(&watched, 1, 0) != 0) return;
    Instant known = empty_at_;
    while (known < now && !empty_at_.compare_exchange_weak(known, now)) {
    }
  }
  /// A connection that is accepted after this call ended its handshake later than this.
  [[nodiscard]] Instant empty_at() const { return empty_at_; }

 private:
  std::atomic<int> listener_ = -1;
  std::atomic<Instant> empty_at_ = Instant::min();
};

}  // namespace kestrel::resp
