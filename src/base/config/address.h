// Network addresses as settings spell them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace kestrel::config {

struct HostPort {
  std::string host;
  std::uint16_t port = 0;

  /// Reads "host:port". Throws InputError.
  static HostPort parse(std::string_view text);
  [[nodiscard]] std::string to_string() const { return host + ":" + std::to_string(port); }

  bool operator==(const HostPort&) const = default;
};

/// Whether it could be one machine's IPv4 address or name.
bool is_plain_host(std::string_view host);
bool is_loopback(std::string_view host);
bool is_multicast(std::string_view host);

/// One source of the air.
struct Line {
  HostPort address;       ///< A multicast group, or a local address to which the air is sent as unicast.
  std::string interface;  ///< By name. Empty lets the routing table choose.
  std::vector<std::string> sources;  ///< For a source-specific join: the senders. Empty hears any.

  bool operator==(const Line&) const = default;
};

}  // namespace kestrel::config
