#include "base/os/udp_diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <vector>

namespace kestrel::os {
namespace {

constexpr int kStrictFilter = 1;

int reverse_path_filter(const std::string& interface) {
  int mode = 0;
  std::ifstream("/proc/sys/net/ipv4/conf/" + interface + "/rp_filter") >> mode;
  return mode;
}

/// The kernel takes the higher of the two settings. Even its loose mode drops what comes from a sender to
/// which there is no route, and is strict on an interface without an address.
std::optional<std::string> describe_filter(std::string interface) {
  const int mode = std::max(reverse_path_filter("all"), reverse_path_filter(interface));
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

std::optional<std::string> diagnose_sources(UdpAddress address, const std::vector<UdpAddress>& sources) {
  if (sources.empty()) return std::nullopt;
  return fmt::format("nothing arrives on {}. {}", address.text(), describe_sources(sources));
}

std::optional<std::string> diagnose_silence(UdpAddress address, const std::string& interface, bool routed,
                                            const std::vector<UdpAddress>& sources) {
  std::vector<std::string> causes;
  if (!sources.empty()) causes.push_back(describe_sources(sources));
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
