// How a server's threads share processors that are short.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

namespace kestrel::node {

/// Counts from the process's niceness, whichever thread started the caller. An unprivileged server may be
/// refused a lower one, and runs on.
inline int set_thread_niceness(int added) {
  const int base = getpriority(PRIO_PROCESS, static_cast<id_t>(getpid()));
  return setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), base + added);
}

/// For a thread that no update waits for. It then gets a third of what the server's others do. Further calls
/// change nothing.
inline void give_way_to_updates() {
  constexpr int kAddedNiceness = 5;
  [[maybe_unused]] thread_local const int result = set_thread_niceness(kAddedNiceness);
}

/// For a thread that every version waits for. Further calls change nothing.
inline void put_before_other_work() {
  constexpr int kAddedNiceness = -5;
  [[maybe_unused]] thread_local const int result = set_thread_niceness(kAddedNiceness);
}

}  // namespace kestrel::node
