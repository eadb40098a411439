// Runs jobs with processor time that nothing else wants.
#pragma once

#include "base/record/executor.h"

namespace kestrel::os {

/// Its one thread starts with the first job, and ends with the last copy of the executor. `name` is the
/// thread's, and must outlive it. Calls must not overlap.
Executor spare_time_executor(const char* name);

}  // namespace kestrel::os
