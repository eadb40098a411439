#include "base/os/udp_address.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <memory>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::os {
namespace {

struct Interface {
  std::string name;
  in_addr address;
};

in_addr address_in(const sockaddr* address) {
  return reinterpret_cast<const sockaddr_in*>(address)->sin_addr;
}

std::string dotted(std::uint32_t host) {
  return fmt::format("{}.{}.{}.{}", host >> 24U, (host >> 16U) & 0xFFU, (host >> 8U) & 0xFFU, host & 0xFFU);
}

std::vector<Interface> interfaces() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) throw_errno("cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  std::vector<Interface> found;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    found.push_back({entry->ifa_name, address_in(entry->ifa_addr)});
  }
  return found;
}

std::uint32_t resolve(const std::string& host) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &wanted, &first); error != 0) {
    throw InputError(fmt::format("cannot find an IPv4 address for '{}': {}", host, gai_strerror(error)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(first, freeaddrinfo);
  return ntohl(address_in(first->ai_addr).s_addr);
}

}  // namespace

UdpAddress UdpAddress::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  const std::string_view digits = colon == std::string_view::npos ? "" : text.substr(colon + 1);
  std::uint16_t number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  if (colon == 0 || error != std::errc{} || end != digits.end()) {
    throw InputError(fmt::format("'{}' is not a host and a port, such as 239.255.42.1:7400", text));
  }
  return {.host = resolve(std::string(text.substr(0, colon))), .port = number};
}

std::string UdpAddress::host_text() const { return dotted(host); }

std::string UdpAddress::text() const { return fmt::format("{}:{}", dotted(host), port); }

sockaddr_in UdpAddress::to_socket_address() const {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(host)}};
}

ip_mreqn find_interface(const std::string& name) {
  if (name.empty()) return {};
  for (const Interface& interface : interfaces()) {
    if (name != interface.name && name != dotted(ntohl(interface.address.s_addr))) continue;
    return {.imr_address = interface.address,
            .imr_ifindex = static_cast<int>(if_nametoindex(interface.name.c_str()))};
  }
  // A receive-only satellite interface often has no address.
  if (const unsigned index = if_nametoindex(name.c_str()); index != 0) {
    return {.imr_ifindex = static_cast<int>(index)};
  }
  throw InputError(fmt::format("there is no interface '{}'. This machine has: {}", name, list_interfaces()));
}

std::string list_interfaces() {
  const std::vector<Interface> addressed = interfaces();
  std::vector<std::string> list;
  for (const Interface& interface : addressed)
    list.push_back(fmt::format("{} ({})", interface.name, dotted(ntohl(interface.address.s_addr))));
  for (const unsigned index : interface_indexes()) {
    const std::string name = interface_name(index);
    if (std::ranges::count(addressed, name, &Interface::name) == 0) list.push_back(name);
  }
  return fmt::format("{}", fmt::join(list, ", "));
}

std::vector<unsigned> interface_indexes() {
  using Entry = struct if_nameindex;
  const std::unique_ptr<Entry, decltype(&if_freenameindex)> first(if_nameindex(), if_freenameindex);
  if (!first) throw_errno("cannot list the network interfaces");
  std::vector<unsigned> indexes;
  for (const Entry* entry = first.get(); entry->if_index != 0; ++entry) indexes.push_back(entry->if_index);
  return indexes;
}

std::string interface_name(unsigned index) {
  std::array<char, IF_NAMESIZE> name{};
  return if_indextoname(index, name.data()) == nullptr ? "" : name.data();
}

std::string interface_with(UdpAddress address) {
  for (const Interface& interface : interfaces()) {
    if (ntohl(interface.address.s_addr) == address.host) return interface.name;
  }
  return {};
}

Descriptor open_udp_socket() {
  return {socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot open a UDP socket"};
}

}  // namespace kestrel::os
