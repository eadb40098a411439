// For a thread that loses air whenever it waits for a processor, and whose work the link's rate bounds.
#pragma once

#include <pthread.h>

namespace kestrel::os {

/// Asks for the lowest real-time priority for this thread. An unprivileged process may be refused, and runs
/// on.
inline bool ask_for_real_time() {
  const sched_param lowest{.sched_priority = 1};
  return pthread_setschedparam(pthread_self(), SCHED_FIFO, &lowest) == 0;
}

}  // namespace kestrel::os
