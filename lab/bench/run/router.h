// Carries the packets between hosts in different sites, each after its pair's delay. It needs no queueing
// discipline from the kernel, which many machines lack.
#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "base/os/descriptor.h"
#include "lab/bench/run/sites.h"

namespace kestrel::lab::bench {

/// Makes a TUN device in the caller's network namespace.
os::Descriptor open_tunnel(std::string_view name);

class Router {
 public:
  /// Host N has the tunnel N, and an IPv4 address whose last byte is N + 1. Runs on a thread of its own.
  Router(Sites sites, std::vector<os::Descriptor> tunnels);

  /// Packets in this one direction vanish, or pass again.
  void set_blocked(std::size_t from, std::size_t to, bool blocked) {
    blocked_.at(from * tunnels_.size() + to) = blocked;
  }

 private:
  void carry(const std::stop_token& stop);
  void take_from(std::size_t host);

  Sites sites_;
  std::vector<os::Descriptor> tunnels_;
  std::vector<std::atomic<bool>> blocked_;
  std::string received_;
  std::multimap<Instant, std::pair<std::size_t, std::string>> in_flight_;  ///< By when they arrive.
  std::jthread thread_;
};

}  // namespace kestrel::lab::bench
