// The machine's clocks.
#pragma once

#include <optional>

#include "base/record/basics.h"

namespace kestrel::os {

/// Never steps, and counts suspend.
Instant local_now();

/// May step either way.
FeedTime wall_now();

/// The processor time that this thread has used.
Duration thread_time();

struct WallClockReading {
  Instant local;
  FeedTime wall;                  ///< At `local`, to within a millisecond.
  std::optional<Duration> error;  ///< The kernel's bound on it, if it says that the clock is synchronised.
};

WallClockReading read_wall_clock();

/// Returns early if a signal arrives.
void sleep_until(Instant deadline);

}  // namespace kestrel::os
