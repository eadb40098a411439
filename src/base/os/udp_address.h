// Where datagrams go, and through which interface. The air is IPv4.
#pragma once

#include <netinet/in.h>

#include <string>
#include <vector>

#include "base/os/descriptor.h"
#include "base/record/bytes.h"

namespace kestrel::os {

struct UdpAddress {
  std::uint32_t host = 0;  ///< In host byte order.
  std::uint16_t port = 0;

  /// Reads "host:port", where the host is a name, an address or a multicast group. Throws InputError.
  static UdpAddress parse(std::string_view text);

  [[nodiscard]] bool is_multicast() const { return IN_MULTICAST(host); }
  /// Where a group's reports go: the same group, and a port 1,000 higher, or lower if there is none so high.
  [[nodiscard]] UdpAddress for_reports() const {
    constexpr int kStep = 1000;
    return {host, static_cast<std::uint16_t>(port + kStep <= UINT16_MAX ? port + kStep : port - kStep)};
  }
  [[nodiscard]] std::string host_text() const;
  [[nodiscard]] std::string text() const;
  [[nodiscard]] sockaddr_in to_socket_address() const;
  bool operator==(const UdpAddress&) const = default;
};

/// Whether a datagram goes to a group's port for reports.
using IsReport = bool (*)(ByteView datagram);

/// Takes an interface's name or IPv4 address. Empty text leaves the choice to the routing table.
/// Throws an InputError that lists the real interfaces.
ip_mreqn find_interface(const std::string& name);
/// Such as "lo (127.0.0.1), eth0 (10.0.0.2), sat0".
std::string list_interfaces();
std::vector<unsigned> interface_indexes();
/// Empty if there is no such interface.
std::string interface_name(unsigned index);
/// The name of the interface that has this address, or empty.
std::string interface_with(UdpAddress address);

/// Non-blocking.
Descriptor open_udp_socket();

template <typename Option>
void set_option(const Descriptor& socket, int level, int name, const Option& value, const char* what) {
  if (setsockopt(socket.get(), level, name, &value, sizeof value) != 0) {
    throw_errno(std::string("cannot set a socket's ") + what);
  }
}

}  // namespace kestrel::os
