#include "base/os/udp_diagnosis.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <vector>

#include "base/os/carrier.h"

namespace kestrel::os {
namespace {

constexpr int kStrictFilter = 1;

/// The kernel takes the higher of an interface's setting and the one for all.
int setting_on(const std::string& interface, std::string_view name) {
  int highest = 0;
  for (const std::string& scope : {std::string("all"), interface}) {
    int value = 0;
    std::ifstream(fmt::format("/proc/sys/net/ipv4/conf/{}/{}", scope, name)) >> value;
    highest = std::max(highest, value);
  }
  return highest;
}

int filter_on(const std::string& interface) { return setting_on(interface, "rp_filter"); }

/// Nothing, if the kernel refuses.
std::optional<ifreq> ask_interface(const std::string& interface, unsigned question) {
  ifreq request{};
  interface.copy(std::data(request.ifr_name), IFNAMSIZ - 1);
  if (ioctl(open_udp_socket().get(), question, &request) != 0) return std::nullopt;
  return request;
}

/// Even the loose mode drops what comes from a sender to which there is no route, and is strict on an
/// interface without an address.
bool filter_drops(UdpAddress sender, const std::string& interface) {
  const int mode = filter_on(interface);
  if (mode == 0 || !interface_with(sender).empty()) return false;
  const unsigned back = index_of_route_to(sender);
  if (interface_name(back) == interface) return false;
  return back == 0 || mode == kStrictFilter || !ask_interface(interface, SIOCGIFADDR);
}

std::optional<std::string> describe_state(const std::string& interface) {
  if (interface.empty()) return std::nullopt;
  const std::optional<ifreq> state = ask_interface(interface, SIOCGIFFLAGS);
  if (state && (state->ifr_flags & IFF_UP) == 0) return interface + " is down";
  if (!unplugged_interface({}, interface).empty()) return interface + " has no carrier, so check its cable";
  return std::nullopt;
}

std::optional<std::string> describe_filter(std::string interface) {
  const int mode = filter_on(interface);
  if (mode == 0) return std::nullopt;
  const std::string condition = mode == kStrictFilter
                                    ? "the route back to the sender leaves by " + interface
                                    : interface + " has an address and some route leads back to the sender";
  std::ranges::replace(interface, '.', '/');
  return fmt::format(
      "rp_filter is {}, so the kernel drops the air unless {}. On a receive-only link, run "
      "'sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.{}.rp_filter=0'",
      mode, condition, interface);
}

UdpAddress host_in(const sockaddr& address) {
  return {.host = ntohl(reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr)};
}

/// The kernel drops what seems to come from this machine itself. A sender may have one of its addresses if
/// that is among the `sources`, or in the interface's own network.
std::optional<std::string> describe_clash(std::string interface, const std::vector<UdpAddress>& sources) {
  ifaddrs* first = nullptr;
  if (setting_on(interface, "accept_local") != 0 || getifaddrs(&first) != 0) return std::nullopt;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  const std::optional<ifreq> own = ask_interface(interface, SIOCGIFADDR);
  const std::optional<ifreq> mask = ask_interface(interface, SIOCGIFNETMASK);
  for (const ifaddrs* other = first; other != nullptr; other = other->ifa_next) {
    if (other->ifa_addr == nullptr || other->ifa_addr->sa_family != AF_INET || other->ifa_name == interface)
      continue;
    const UdpAddress address = host_in(*other->ifa_addr);
    const bool is_near =
        own && mask && ((address.host ^ host_in(own->ifr_addr).host) & host_in(mask->ifr_netmask).host) == 0;
    if (!is_near && std::ranges::count(sources, address.host, &UdpAddress::host) == 0) continue;
    std::ranges::replace(interface, '.', '/');
    return fmt::format(
        "This machine has {} on {}. If the sender has that address too, the kernel drops the air until you "
        "run "
        "'sysctl -w net.ipv4.conf.{}.accept_local=1'",
        address.host_text(), other->ifa_name, interface);
  }
  return std::nullopt;
}

std::string describe_sources(const std::vector<UdpAddress>& sources) {
  std::vector<std::string> hosts;
  std::ranges::transform(sources, std::back_inserter(hosts), &UdpAddress::host_text);
  return fmt::format("Its `sources` let only {} through. If the sender has another address, add that one",
                     fmt::join(hosts, ", "));
}

}  // namespace

std::optional<std::string> diagnose_stop(UdpAddress address, const std::string& interface, UdpAddress sender,
                                         const std::vector<UdpAddress>& sources) {
  std::vector<std::string> causes;
  if (!sources.empty()) causes.push_back(describe_sources(sources));
  if (const auto state = describe_state(interface)) {
    causes.push_back(*state);
  } else if (const auto filter = describe_filter(interface); filter && filter_drops(sender, interface)) {
    causes.push_back(*filter);
  }
  if (causes.empty()) return std::nullopt;
  return fmt::format("nothing arrives on {}. {}", address.text(), fmt::join(causes, ". "));
}

std::optional<std::string> diagnose_silence(UdpAddress address, const std::string& interface, bool routed,
                                            const std::vector<UdpAddress>& sources) {
  std::vector<std::string> causes;
  if (!sources.empty()) causes.push_back(describe_sources(sources));
  if (const auto state = describe_state(interface)) causes.push_back(*state);
  if (routed) {
    causes.push_back(fmt::format(
        "The routing table chose {} for the group. If the air arrives on another interface, name that one",
        interface));
  }
  for (const unsigned index : interface_indexes()) {
    const std::string name = interface_name(index);
    // Nothing that this machine sends to itself is filtered.
    if (name == "lo" || (!interface.empty() && name != interface)) continue;
    if (const auto filter = describe_filter(name)) causes.push_back(*filter);
    if (const auto clash = describe_clash(name, sources)) causes.push_back(*clash);
  }
  if (causes.empty()) return std::nullopt;
  return fmt::format("nothing has arrived on {}. {}", address.text(), fmt::join(causes, ". "));
}

}  // namespace kestrel::os
