#include "base/os/udp_diagnosis.h"

#include <fmt/format.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "base/os/carrier.h"

namespace kestrel::os {
namespace {

constexpr int kStrictFilter = 1;

int reverse_path_filter(const std::string& interface) {
  int mode = 0;
  std::ifstream("/proc/sys/net/ipv4/conf/" + interface + "/rp_filter") >> mode;
  return mode;
}

/// The kernel takes the higher of the two settings.
int filter_on(const std::string& interface) {
  return std::max(reverse_path_filter("all"), reverse_path_filter(interface));
}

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
  }
  if (causes.empty()) return std::nullopt;
  return fmt::format("nothing has arrived on {}. {}", address.text(), fmt::join(causes, ". "));
}

}  // namespace kestrel::os
