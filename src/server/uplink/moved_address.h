// Finds out whether a failing destination's name has come to stand for another address.
#pragma once

#include <future>
#include <optional>

#include "base/os/udp_address.h"

namespace kestrel::uplink {

class MovedAddress {
 public:
  /// Call often while `named`, which is now sent to at `in_use`, fails. It never waits for a name server.
  std::optional<os::UdpAddress> look_up(const std::string& named, os::UdpAddress in_use, Instant now);

 private:
  std::future<os::UdpAddress> found_;
  Instant due_;
};

}  // namespace kestrel::uplink
