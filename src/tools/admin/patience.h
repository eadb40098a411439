// The waits of a command, each of which ends and says what it is for.
#pragma once

#include <spdlog/spdlog.h>

#include <functional>

#include "base/os/clock.h"

namespace kestrel::admin {

/// Says whether `done` came to hold in time. Every few seconds it logs `what` it is waiting for, which `done`
/// may keep up to date.
inline bool holds_within(Duration patience, const std::string& what, const std::function<bool()>& done) {
  constexpr Duration kBetweenWords = std::chrono::seconds(5);
  const Instant began = os::local_now();
  for (Instant spoke = began; !done(); os::sleep_until(os::local_now() + std::chrono::milliseconds(50))) {
    const Instant now = os::local_now();
    if (now - began > patience) return false;
    if (now - spoke < kBetweenWords) continue;
    spoke = now;
    spdlog::warn("waiting up to {:.0f} s more for {}", seconds(began + patience - now), what);
  }
  return true;
}

}  // namespace kestrel::admin
