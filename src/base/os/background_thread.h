// Runs jobs on a thread of their own.
#pragma once

#include "base/record/basics.h"
#include "base/record/executor.h"

namespace kestrel::os {

/// Its one thread starts with the first job, and ends with the last copy of the executor. `name` is the
/// thread's, and must outlive it. Calls must not overlap.
///
/// A job waits, for up to `patience`, until no other thread wants the core. It then runs at its caller's
/// priority. At a lower one it would starve on a busy core while it held the allocator's lock, and so stall
/// every other thread, and whoever waits for it to end. By default, short jobs take about the share that the
/// lowest priority would give them.
Executor background_thread(const char* name, Duration patience = std::chrono::seconds(10));

}  // namespace kestrel::os
