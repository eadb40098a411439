// The machine's clocks.
#pragma once

#include "record/basics.h"

namespace kestrel {

/// Never steps, and counts suspend.
Instant local_now();

/// May step either way.
FeedTime wall_now();

/// Returns early if a signal arrives.
void sleep_until(Instant deadline);

}  // namespace kestrel
