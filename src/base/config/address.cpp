#include "base/config/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/os/channel_group.h"
#include "base/record/basics.h"

namespace kestrel::config {

HostPort HostPort::parse(std::string_view text) {
  if (std::ranges::count(text, ':') > 1)
    throw InputError(fmt::format("only IPv4 works, and \"{}\" looks like an IPv6 address", text));
  const std::size_t colon = text.rfind(':');
  if (colon != std::string_view::npos && colon > 0) {
    HostPort parsed{std::string(text.substr(0, colon))};
    const char* end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, parsed.port);
    if (error == std::errc() && stop == end && parsed.port != 0) return parsed;
  }
  throw InputError(fmt::format("wanted host:port with a port from 1 to 65535, found \"{}\"", text));
}

bool is_plain_host(std::string_view host) {
  const auto allowed = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '.';
  };
  return !host.empty() && host != "0.0.0.0" && std::ranges::all_of(host, allowed);
}

bool is_loopback(std::string_view host) {
  in_addr address{};
  if (inet_pton(AF_INET, std::string(host).c_str(), &address) != 1) return host == "localhost";
  return ntohl(address.s_addr) >> 24U == IN_LOOPBACKNET;
}

bool is_multicast(std::string_view host) {
  in_addr address{};
  return inet_pton(AF_INET, std::string(host).c_str(), &address) == 1 && IN_MULTICAST(ntohl(address.s_addr));
}

Line channel_line(Line line, ChannelIndex channel) {
  if (!is_multicast(line.address.host)) return line;
  const os::UdpAddress first = os::UdpAddress::parse(line.address.to_string());
  line.address = HostPort::parse(os::channel_group(first, channel, line.channel_step).text());
  return line;
}

}  // namespace kestrel::config
