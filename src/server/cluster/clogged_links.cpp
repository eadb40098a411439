#include "server/cluster/clogged_links.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <vector>

#include "base/os/descriptor.h"

namespace kestrel::cluster {
namespace {

bool ask_for_sockets(const os::Descriptor& kernel, std::uint8_t family, std::uint16_t port) {
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof request,
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
            {.sdiag_family = family,
             .sdiag_protocol = IPPROTO_TCP,
             .idiag_ext = 1U << (INET_DIAG_SKMEMINFO - 1U),
             // When a cut link comes back, a dead peer's late FIN may arrive while the write stays stuck.
             .idiag_states = (1U << TCP_ESTABLISHED) | (1U << TCP_CLOSE_WAIT),
             .id = {.idiag_sport = htons(port)}}};
  return send(kernel.get(), &request, sizeof request, 0) > 0;
}

bool is_nearly_full(nlmsghdr& socket) {
  auto left = static_cast<int>(socket.nlmsg_len - NLMSG_SPACE(sizeof(inet_diag_msg)));
  auto* item = reinterpret_cast<rtattr*>(static_cast<inet_diag_msg*>(NLMSG_DATA(&socket)) + 1);
  for (; RTA_OK(item, left); item = RTA_NEXT(item, left)) {
    if (item->rta_type != INET_DIAG_SKMEMINFO) continue;
    std::array<std::uint32_t, SK_MEMINFO_WMEM_QUEUED + 1> memory{};
    std::memcpy(memory.data(), RTA_DATA(item), sizeof memory);
    return memory[SK_MEMINFO_WMEM_QUEUED] >= memory[SK_MEMINFO_SNDBUF] / 10 * 9;
  }
  return false;
}

bool lists_clogged_link(std::uint8_t family, std::uint16_t port) {
  const int opened = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (opened < 0) return false;
  const os::Descriptor kernel(opened, "cannot list the member's connections");
  if (!ask_for_sockets(kernel, family, port)) return false;
  std::vector<nlmsghdr> buffer(2048);
  while (true) {
    auto left = recv(kernel.get(), buffer.data(), buffer.size() * sizeof(nlmsghdr), 0);
    if (left <= 0) return false;
    for (nlmsghdr* each = buffer.data(); NLMSG_OK(each, left); each = NLMSG_NEXT(each, left)) {
      if (each->nlmsg_type != SOCK_DIAG_BY_FAMILY) return false;
      if (is_nearly_full(*each)) return true;
    }
  }
}

}  // namespace

bool has_clogged_link(std::uint16_t member_port) {
  // Go listens on every IPv4 address through an IPv6 socket.
  return lists_clogged_link(AF_INET, member_port) || lists_clogged_link(AF_INET6, member_port);
}

bool limit_clogs(pid_t member, std::uint16_t member_port, Duration patience) {
  const auto opened = static_cast<int>(syscall(SYS_pidfd_open, member, 0));
  if (opened < 0) return false;
  const os::Descriptor process(opened, "cannot reach the member");
  bool limited = false;
  std::error_code gone;
  for (std::filesystem::directory_iterator file("/proc/" + std::to_string(member) + "/fd", gone);
       file != std::filesystem::directory_iterator(); file.increment(gone)) {
    // Closing a copy of any other file could release a lock on it.
    if (!file->is_socket(gone)) continue;
    const auto copy =
        static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), std::stoi(file->path().filename()), 0));
    if (copy < 0) continue;
    const os::Descriptor socket(copy, "cannot reach the member's socket");
    sockaddr_in address{};  // An IPv6 address has its port in the same place.
    socklen_t size = sizeof address;
    if (getsockname(copy, reinterpret_cast<sockaddr*>(&address), &size) != 0 ||
        ntohs(address.sin_port) != member_port)
      continue;
    const auto milliseconds = static_cast<int>(patience / std::chrono::milliseconds(1));
    limited =
        setsockopt(copy, IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds, sizeof milliseconds) == 0 || limited;
  }
  return limited;
}

}  // namespace kestrel::cluster
