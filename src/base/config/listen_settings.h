// From a line in a settings file to the socket that listens to it.
#pragma once

#include "base/config/address.h"
#include "base/os/udp_receiver.h"

namespace kestrel::config {

/// Throws InputError if the line's host has no address.
inline os::ListenSettings listen_settings(const Line& line) {
  return {.address = os::UdpAddress::parse(line.address.to_string()),
          .interface = line.interface,
          .sources = line.sources};
}

}  // namespace kestrel::config
