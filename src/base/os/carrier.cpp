#include "base/os/carrier.h"

#include <linux/if.h>
#include <linux/rtnetlink.h>

#include <array>
#include <cstring>

namespace kestrel::os {
namespace {

/// The body of the kernel's reply, which is empty if it refuses.
template <typename Body>
Bytes ask_about_network(std::uint16_t question, const Body& body) {
  const struct {
    nlmsghdr header;
    Body body;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = question, .nlmsg_flags = NLM_F_REQUEST}, body};
  struct {
    nlmsghdr header;
    std::array<std::uint8_t, 1024> body;
  } reply{};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_ROUTE),
                          "cannot ask about the network");
  if (send(kernel.get(), &request, sizeof request, 0) < 0) return {};
  const ssize_t size = recv(kernel.get(), &reply, sizeof reply, MSG_DONTWAIT) - ssize_t{sizeof reply.header};
  if (size < 0 || reply.header.nlmsg_type == NLMSG_ERROR) return {};
  return {reply.body.begin(), reply.body.begin() + size};
}

/// Zeros, where the reply is too short.
template <typename Part>
Part part_of_reply(const Bytes& reply, std::size_t offset) {
  Part part{};
  if (offset + sizeof part <= reply.size()) std::memcpy(&part, &reply[offset], sizeof part);
  return part;
}

}  // namespace

unsigned index_of_route_to(UdpAddress destination) {
  const struct {
    rtmsg route{.rtm_family = AF_INET, .rtm_dst_len = 32};
    rtattr heading{.rta_len = RTA_LENGTH(sizeof(in_addr)), .rta_type = RTA_DST};
    in_addr host{};
  } question{.host = destination.to_socket_address().sin_addr};
  const Bytes reply = ask_about_network(RTM_GETROUTE, question);
  for (std::size_t offset = sizeof(rtmsg);;) {
    const auto heading = part_of_reply<rtattr>(reply, offset);
    if (heading.rta_len == 0) return 0;
    if (heading.rta_type == RTA_OIF) return part_of_reply<unsigned>(reply, offset + sizeof heading);
    offset += RTA_ALIGN(heading.rta_len);
  }
}

std::string unplugged_interface(UdpAddress destination, const std::string& interface) try {
  const int index = interface.empty() ? static_cast<int>(index_of_route_to(destination))
                                      : find_interface(interface).imr_ifindex;
  const Bytes reply = ask_about_network(RTM_GETLINK, ifinfomsg{.ifi_index = index});
  const unsigned flags = part_of_reply<ifinfomsg>(reply, 0).ifi_flags;
  const bool unplugged = (flags & IFF_UP) != 0 && (flags & IFF_LOWER_UP) == 0;
  return unplugged ? interface_name(static_cast<unsigned>(index)) : "";
} catch (const std::runtime_error&) {
  return {};
}

}  // namespace kestrel::os
