// Finds out whether a cable is out. The kernel then takes datagrams for it, and drops them without an error.
#pragma once

#include "base/os/udp_address.h"

namespace kestrel::os {

/// The name of the interface that leads to `destination`, if it is up and has no carrier. Otherwise, or if
/// that cannot be found out, it is empty. `interface` is as for find_interface(). The call may wait for
/// whoever is changing the machine's network.
std::string unplugged_interface(UdpAddress destination, const std::string& interface);

/// The index of the interface by which the routes lead there, or zero if none does. Throws InputError.
unsigned index_of_route_to(UdpAddress destination);

}  // namespace kestrel::os
