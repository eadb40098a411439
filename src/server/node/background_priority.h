// For the threads of a server that no update waits for.
#pragma once

#include <unistd.h>

namespace kestrel::node {

/// Where processors are short, the calling thread then gets a third of what the server's others do. Further
/// calls change nothing.
inline void give_way_to_updates() {
  constexpr int kAddedNiceness = 5;
  [[maybe_unused]] thread_local const int niceness = nice(kAddedNiceness);
}

}  // namespace kestrel::node
