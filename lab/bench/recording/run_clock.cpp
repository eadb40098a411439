#include "lab/bench/recording/run_clock.h"

#include <algorithm>
#include <condition_variable>

namespace kestrel::lab::recording {
namespace {

/// A pause between the two readings can only make it later, so the earliest of several is the best.
Time boot_time() {
  Time earliest = Time::max();
  for (int attempt = 0; attempt < 16; ++attempt) {
    const Duration since_boot = os::local_now().time_since_epoch();
    earliest = std::min(earliest, os::wall_now() - since_boot);
  }
  return earliest;
}

}  // namespace

Time run_time(Duration since_boot) {
  static const Time boot = boot_time();
  return boot + since_boot;
}

bool wait_until(Time time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (now() < time && !stop.stop_requested())
    never.wait_for(lock, stop, time - now(), [] { return false; });
  return !stop.stop_requested();
}

}  // namespace kestrel::lab::recording
