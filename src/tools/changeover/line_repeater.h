// Only one program can have a unicast port, so a terminal passes on what it hears there to another.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/os/udp_sender.h"
#include "kestrel/packet_source.h"

namespace kestrel::changeover {

/// For any thread.
class LineRepeater {
 public:
  /// By the number of a line in the terminal's file.
  using Destinations = std::map<std::uint8_t, os::UdpAddress>;

  /// Replaces the destinations. At first there are none.
  void repeat_to(const Destinations& destinations);
  /// This must outlive the result.
  std::unique_ptr<PacketSource> wrap(std::unique_ptr<PacketSource> sockets);

 private:
  class Source;

  std::mutex mutex_;
  std::map<std::uint8_t, os::UdpSender> senders_;
};

}  // namespace kestrel::changeover
