#include "os/clock.h"

#include <ctime>

namespace kestrel {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Instant local_now() { return Instant(read_clock(CLOCK_BOOTTIME)); }

FeedTime wall_now() { return FeedTime(read_clock(CLOCK_REALTIME)); }

void sleep_until(Instant deadline) {
  const auto whole = std::chrono::floor<std::chrono::seconds>(deadline.time_since_epoch());
  const timespec time{.tv_sec = whole.count(), .tv_nsec = (deadline.time_since_epoch() - whole).count()};
  clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &time, nullptr);
}

}  // namespace kestrel
