// Network addresses as settings spell them.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/record/channel_set.h"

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

/// Steps the third byte of a group's address.
inline constexpr std::uint32_t kUsualChannelStep = 256;

/// One source of the air.
struct Line {
  HostPort address;       ///< A multicast group, or a local address to which the air is sent as unicast.
  std::string interface;  ///< By name. Empty lets the routing table choose.
  std::vector<std::string> sources;  ///< For a source-specific join: the senders. Empty hears any.
  std::uint32_t channel_step = kUsualChannelStep;  ///< From one channel's group to the next one's.

  bool operator==(const Line&) const = default;
};

/// Where a line carries a channel. Its own address is that of channel 0, and on unicast of every channel.
Line channel_line(Line line, ChannelIndex channel);

}  // namespace kestrel::config
