#include "server/cluster/clogged_links.h"

#include <linux/bpf.h>  // For the states of TCP. The C library has them too, but with an older tcp_info.
#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <functional>
#include <set>
#include <vector>

#include "base/os/descriptor.h"

namespace kestrel::cluster {
namespace {

/// A connection that a member has accepted.
struct AcceptedLink {
  ino_t inode = 0;
  bool nearly_full = false;
  tcp_info traffic{};
};

bool ask_for_sockets(const os::Descriptor& kernel, std::uint8_t family, std::uint16_t port) {
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof request,
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
            {.sdiag_family = family,
             .sdiag_protocol = IPPROTO_TCP,
             .idiag_ext = (1U << (INET_DIAG_SKMEMINFO - 1U)) | (1U << (INET_DIAG_INFO - 1U)),
             // When a cut link comes back, a dead peer's late FIN may arrive while the write stays stuck.
             .idiag_states = (1U << BPF_TCP_ESTABLISHED) | (1U << BPF_TCP_CLOSE_WAIT),
             .id = {.idiag_sport = htons(port)}}};
  return send(kernel.get(), &request, sizeof request, 0) > 0;
}

AcceptedLink read_link(nlmsghdr& socket) {
  auto* const heading = static_cast<inet_diag_msg*>(NLMSG_DATA(&socket));
  AcceptedLink link{heading->idiag_inode};
  auto left = static_cast<int>(socket.nlmsg_len - NLMSG_SPACE(sizeof(inet_diag_msg)));
  for (auto* item = reinterpret_cast<rtattr*>(heading + 1); RTA_OK(item, left); item = RTA_NEXT(item, left)) {
    if (item->rta_type == INET_DIAG_INFO)
      std::memcpy(&link.traffic, RTA_DATA(item),
                  std::min<std::size_t>(sizeof link.traffic, RTA_PAYLOAD(item)));
    if (item->rta_type != INET_DIAG_SKMEMINFO) continue;
    std::array<std::uint32_t, SK_MEMINFO_WMEM_QUEUED + 1> memory{};
    std::memcpy(memory.data(), RTA_DATA(item), sizeof memory);
    link.nearly_full = memory[SK_MEMINFO_WMEM_QUEUED] >= memory[SK_MEMINFO_SNDBUF] / 10 * 9;
  }
  return link;
}

void list_links(std::uint8_t family, std::uint16_t port, std::vector<AcceptedLink>& links) {
  const int opened = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (opened < 0) return;
  const os::Descriptor kernel(opened, "cannot list the member's connections");
  if (!ask_for_sockets(kernel, family, port)) return;
  std::vector<nlmsghdr> buffer(2048);
  while (true) {
    auto left = recv(kernel.get(), buffer.data(), buffer.size() * sizeof(nlmsghdr), 0);
    if (left <= 0) return;
    for (nlmsghdr* each = buffer.data(); NLMSG_OK(each, left); each = NLMSG_NEXT(each, left)) {
      if (each->nlmsg_type != SOCK_DIAG_BY_FAMILY) return;
      links.push_back(read_link(*each));
    }
  }
}

std::vector<AcceptedLink> links_on(std::uint16_t port) {
  std::vector<AcceptedLink> links;
  list_links(AF_INET, port, links);
  list_links(AF_INET6, port, links);  // Go listens on every IPv4 address through an IPv6 socket.
  return links;
}

/// Is given a copy of each of that child's sockets on that port.
void visit_sockets(pid_t member, std::uint16_t port, const std::function<void(int)>& visit) {
  const auto opened = static_cast<int>(syscall(SYS_pidfd_open, member, 0));
  if (opened < 0) return;
  const os::Descriptor process(opened, "cannot reach the member");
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
    if (getsockname(copy, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
        ntohs(address.sin_port) == port)
      visit(copy);
  }
}

}  // namespace

bool has_clogged_link(std::uint16_t member_port) {
  return std::ranges::any_of(links_on(member_port), &AcceptedLink::nearly_full);
}

std::size_t count_backlogs(std::uint16_t member_port) {
  return std::ranges::count_if(links_on(member_port), [](const AcceptedLink& link) {
    return link.traffic.tcpi_notsent_bytes > link.traffic.tcpi_snd_mss;
  });
}

bool limit_clogs(pid_t member, std::uint16_t member_port, Duration patience) {
  const auto milliseconds = static_cast<int>(patience / std::chrono::milliseconds(1));
  bool limited = false;
  visit_sockets(member, member_port, [&](int socket) {
    limited =
        setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds, sizeof milliseconds) == 0 || limited;
  });
  return limited;
}

void thin_crowd(pid_t member, std::uint16_t member_port) {
  std::vector<AcceptedLink> links = links_on(member_port);
  if (links.size() <= kMostMemberLinks) return;
  std::ranges::sort(links, {}, [](const AcceptedLink& link) { return link.traffic.tcpi_bytes_acked; });
  links.resize(links.size() - kMostMemberLinks);
  std::set<ino_t> unwanted;
  for (const AcceptedLink& link : links) unwanted.insert(link.inode);
  visit_sockets(member, member_port, [&](int socket) {
    struct stat status {};
    if (fstat(socket, &status) == 0 && unwanted.contains(status.st_ino)) shutdown(socket, SHUT_RDWR);
  });
}

}  // namespace kestrel::cluster
