#include "base/os/udp_membership.h"

#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>

#include "base/record/basics.h"

namespace kestrel::os {
namespace {

sockaddr_storage stored(UdpAddress address) {
  const sockaddr_in narrow = address.to_socket_address();
  sockaddr_storage wide{};
  std::memcpy(&wide, &narrow, sizeof narrow);
  return wide;
}

UdpAddress find_source(const std::string& host) {
  const UdpAddress source = UdpAddress::parse(host + ":0");
  if (source.is_multicast() || source.host == INADDR_ANY)
    throw InputError(fmt::format("a source must be one sender's address, and {} is not", host));
  return source;
}

}  // namespace

GroupMembership::GroupMembership(const Descriptor& socket, UdpAddress group, std::string interface,
                                 const std::vector<std::string>& sources)
    : socket_(socket.get()), group_(group), interface_(std::move(interface)) {
  for (const std::string& host : sources) {
    if (const UdpAddress source = find_source(host); std::ranges::count(sources_, source) == 0)
      sources_.push_back(source);
  }
  join(find_interface(interface_).imr_ifindex);
  if (interface_.empty()) first_routed_ = interface_name(index_);
}

void GroupMembership::renew() {
  const unsigned index =
      interface_.empty() ? if_nametoindex(first_routed_.c_str()) : find_interface(interface_).imr_ifindex;
  leave();
  join(index);
}

void GroupMembership::leave() const {
  std::ignore = request(MCAST_LEAVE_GROUP, index_);  // It fails only if the socket is no member.
}

void GroupMembership::join(unsigned index) {
  int error = sources_.empty() ? request(MCAST_JOIN_GROUP, index) : 0;
  for (const UdpAddress& source : sources_) {
    if (error == 0) error = request(MCAST_JOIN_SOURCE_GROUP, index, source);
  }
  if (error == ENODEV && index == 0) {
    throw InputError(fmt::format(
        "cannot join {}: no interface is named, and no route leads to the group, not even a default one. "
        "Name the interface on which the air arrives. This machine has: {}",
        group_.text(), list_interfaces()));
  }
  index_ = index != 0 ? index : find_joined_index();
  if (error == 0) return;
  throw InputError(
      fmt::format("cannot join {}: {}{}", group_.text(), std::generic_category().message(error),
                  error == ENOBUFS ? ". Name fewer sources, or raise net.ipv4.igmp_max_msf" : ""));
}

int GroupMembership::request(int option, unsigned index, UdpAddress source) const {
  // A request without a source is the same structure, cut short.
  static_assert(offsetof(group_source_req, gsr_source) == sizeof(group_req));
  const group_source_req wanted{index, stored(group_), stored(source)};
  const socklen_t length = option == MCAST_JOIN_SOURCE_GROUP ? sizeof wanted : sizeof(group_req);
  return setsockopt(socket_, IPPROTO_IP, option, &wanted, length) == 0 ? 0 : errno;
}

unsigned GroupMembership::find_joined_index() const {
  // The kernel does not say which one the routes chose, but it gives a source filter only for that one.
  for (const unsigned index : interface_indexes()) {
    group_filter filter{.gf_interface = index, .gf_group = stored(group_)};
    socklen_t length = sizeof filter;
    if (getsockopt(socket_, IPPROTO_IP, MCAST_MSFILTER, &filter, &length) == 0) return index;
  }
  return 0;
}

}  // namespace kestrel::os
