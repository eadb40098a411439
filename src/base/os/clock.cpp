#include "base/os/clock.h"

#include <sys/timex.h>

#include <ctime>

namespace kestrel::os {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::optional<Duration> synchronised_error() {
  timex state{};  // With no mode set, this only reads.
  const int result = adjtimex(&state);
  if (result < 0 || result == TIME_ERROR) return std::nullopt;
  return std::chrono::microseconds(state.maxerror);
}

}  // namespace

[[gnu::hot]] Instant local_now() { return Instant(read_clock(CLOCK_BOOTTIME)); }

FeedTime wall_now() { return FeedTime(read_clock(CLOCK_REALTIME)); }

Duration thread_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

WallClockReading read_wall_clock() {
  // Asked first: a daemon sets the time before it calls the clock synchronised.
  const std::optional<Duration> error = synchronised_error();
  for (;;) {
    const WallClockReading reading{local_now(), wall_now(), error};
    // A thread that lost the processor between the two would see a step.
    if (local_now() - reading.local < std::chrono::milliseconds(1)) return reading;
  }
}

void sleep_until(Instant deadline) {
  const auto whole = std::chrono::floor<std::chrono::seconds>(deadline.time_since_epoch());
  const timespec time{.tv_sec = whole.count(), .tv_nsec = (deadline.time_since_epoch() - whole).count()};
  clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &time, nullptr);
}

}  // namespace kestrel::os
