// Stands in for servers that are infinitely quick, to show what the publishers can offer. It reads every
// command, acknowledges every batch and keeps nothing.
#pragma once

#include <atomic>
#include <thread>

#include "base/os/udp_address.h"

namespace kestrel::lab::publisher {

class Sink {
 public:
  /// Listens on a free port of the loopback interface.
  Sink();

  [[nodiscard]] os::UdpAddress address() const { return address_; }
  /// The commands inside the batches that it has acknowledged.
  [[nodiscard]] std::uint64_t updates() const { return updates_; }

 private:
  void serve(const os::Descriptor& socket, const std::stop_token& stop);

  os::Descriptor listener_;
  os::UdpAddress address_{INADDR_LOOPBACK};
  std::atomic<std::uint64_t> updates_ = 0;
  std::jthread thread_;
};

}  // namespace kestrel::lab::publisher
