// How waiting callers tell the receiver that they want the air promptly.
#pragma once

#include <atomic>

#include "base/os/clock.h"
#include "base/os/waits.h"

namespace kestrel::runtime {

/// What is awaited, from the least urgent up.
enum class Awaited : std::uint8_t { kNothing, kPages, kVersion };

/// A wish lapses by itself. So a caller who waits again and again wakes the receiver only the first time.
class Demand {
 public:
  /// The wish lasts a little longer than `span`.
  void raise(Awaited awaited, Duration span = {}) {
    const Instant wanted = os::local_now() + span + std::chrono::milliseconds(100);
    std::atomic<Instant>& until = awaited == Awaited::kVersion ? version_until_ : pages_until_;
    Instant before = until;
    while (before < wanted && !until.compare_exchange_weak(before, wanted)) continue;
    if (before <= os::local_now()) raised_.notify();
  }

  [[nodiscard]] Awaited at(Instant now) const {
    if (now < version_until_.load()) return Awaited::kVersion;
    return for_pages(now);
  }
  /// The same, leaving out those who wait for a version.
  [[nodiscard]] Awaited for_pages(Instant now) const {
    return now < pages_until_.load() ? Awaited::kPages : Awaited::kNothing;
  }

  /// For the receiver. It returns early when the demand rises.
  void sleep(Duration span, const std::stop_token& stop) { raised_.wait(stop, span); }

 private:
  std::atomic<Instant> version_until_{};
  std::atomic<Instant> pages_until_{};
  os::Wakeup raised_;
};

}  // namespace kestrel::runtime
