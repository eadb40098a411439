// The time in recordings: the wall clock as it stood at start-up, carried on by a clock that never steps.
// Processes on one machine agree. Across machines they agree as well as the wall clocks do.
#pragma once

#include <stop_token>

#include "base/os/clock.h"

namespace kestrel::lab::recording {

using Time = std::chrono::sys_time<Duration>;

/// `since_boot` is a reading of CLOCK_BOOTTIME.
Time run_time(Duration since_boot);

inline Time now() { return run_time(os::local_now().time_since_epoch()); }

/// Gives false if it was stopped first.
bool wait_until(Time time, const std::stop_token& stop);

}  // namespace kestrel::lab::recording
