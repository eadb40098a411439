#include "base/os/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>

#include <fstream>
#include <limits>

#include "base/os/descriptor.h"

namespace kestrel::os {

std::optional<uid_t> socket_owner(const sockaddr_in& client, const sockaddr_in& server) try {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header = {
      .nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.body = {.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP, .idiag_states = ~0U};
  request.body.id = {.idiag_sport = client.sin_port,
                     .idiag_dport = server.sin_port,
                     .idiag_src = {client.sin_addr.s_addr},
                     .idiag_dst = {server.sin_addr.s_addr},
                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const Descriptor kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG),
                          "cannot ask about sockets");
  if (send(kernel.get(), &request, sizeof request, 0) < 0 ||
      recv(kernel.get(), &reply, sizeof reply, MSG_DONTWAIT) != sizeof reply)
    return {};
  // A closed socket is said to be root's, and for one that has gone the kernel may give a listener on its
  // port.
  const bool is_open = reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && reply.body.idiag_inode != 0 &&
                       reply.body.id.idiag_dport == server.sin_port;
  return is_open ? std::optional(reply.body.idiag_uid) : std::nullopt;
} catch (const std::system_error&) {
  return {};
}

std::optional<uid_t> server_owner(const sockaddr_in& client, const sockaddr_in& server) {
  const std::optional<uid_t> listener = socket_owner(server, {});
  const std::optional<uid_t> accepted = socket_owner(server, client);  // NOLINT(*-suspicious-call-argument)
  return accepted ? accepted : listener;
}

bool may_be_anybody(uid_t user) {
  uid_t overflow = 65534;
  std::ifstream("/proc/sys/kernel/overflowuid") >> overflow;
  if (user != overflow) return false;
  uid_t inside = 0;
  uid_t outside = 0;
  uid_t mapped = 0;
  std::ifstream("/proc/self/uid_map") >> inside >> outside >> mapped;
  return mapped != std::numeric_limits<uid_t>::max();
}

}  // namespace kestrel::os
