#include "server/cluster/clogged_links.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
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

/// The kernel's tcp_info, of which the C library has only the start. Their headers cannot be mixed.
struct TcpTraffic {
  std::array<std::byte, offsetof(tcp_info, tcpi_total_retrans) + sizeof(std::uint32_t)> start;
  std::array<std::uint64_t, 2> pacing_rates;
  std::uint64_t bytes_acked;
  std::uint64_t bytes_received;
  std::array<std::uint32_t, 2> segments;
  std::uint32_t unsent_bytes;
  std::uint32_t least_round_trip_us;  ///< The highest value, until it has been measured.
};

struct TcpLink {
  ino_t inode = 0;
  bool nearly_full = false;
  TcpTraffic traffic{};
};

bool ask_for_sockets(const os::Descriptor& kernel, std::uint8_t family, const inet_diag_sockid& ports) {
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
             .idiag_states = (1U << TCP_ESTABLISHED) | (1U << TCP_CLOSE_WAIT),
             .id = ports}};
  return send(kernel.get(), &request, sizeof request, 0) > 0;
}

TcpLink read_link(nlmsghdr& socket) {
  auto* const heading = static_cast<inet_diag_msg*>(NLMSG_DATA(&socket));
  TcpLink link{heading->idiag_inode};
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

void list_links(std::uint8_t family, const inet_diag_sockid& ports, std::vector<TcpLink>& links) {
  const int opened = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (opened < 0) return;
  const os::Descriptor kernel(opened, "cannot list the member's connections");
  if (!ask_for_sockets(kernel, family, ports)) return;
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

/// A port of zero stands for any.
std::vector<TcpLink> links_on(std::uint16_t own_port, std::uint16_t far_port = 0) {
  const inet_diag_sockid ports{.idiag_sport = htons(own_port), .idiag_dport = htons(far_port)};
  std::vector<TcpLink> links;
  list_links(AF_INET, ports, links);
  list_links(AF_INET6, ports, links);  // Go listens on every IPv4 address through an IPv6 socket.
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

void shut_down(pid_t member, std::uint16_t member_port, const std::vector<TcpLink>& links) {
  std::set<ino_t> unwanted;
  for (const TcpLink& link : links) unwanted.insert(link.inode);
  visit_sockets(member, member_port, [&](int socket) {
    struct stat status {};
    if (fstat(socket, &status) == 0 && unwanted.contains(status.st_ino)) shutdown(socket, SHUT_RDWR);
  });
}

}  // namespace

bool has_clogged_link(std::uint16_t member_port) {
  return std::ranges::any_of(links_on(member_port), &TcpLink::nearly_full);
}

std::size_t count_backlogs(std::uint16_t member_port) {
  constexpr std::uint32_t kFullSegmentBytes = 1448;
  return std::ranges::count_if(links_on(member_port), [](const TcpLink& link) {
    return link.traffic.unsent_bytes > kFullSegmentBytes;
  });
}

Duration longest_round_trip(std::uint16_t far_port) {
  std::uint32_t longest = 0;
  for (const TcpLink& link : links_on(0, far_port)) {
    if (link.traffic.least_round_trip_us != UINT32_MAX)
      longest = std::max(longest, link.traffic.least_round_trip_us);
  }
  return std::chrono::microseconds(longest);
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

void drop_backlogs_at_end(pid_t member, std::uint16_t member_port) {
  const linger at_once{.l_onoff = 1};
  visit_sockets(member, member_port,
                [&](int socket) { setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once); });
}

void thin_crowd(pid_t member, std::uint16_t member_port) {
  std::vector<TcpLink> links = links_on(member_port);
  if (links.size() <= kMostMemberLinks) return;
  std::ranges::sort(links, {}, [](const TcpLink& link) { return link.traffic.bytes_acked; });
  links.resize(links.size() - kMostMemberLinks);
  shut_down(member, member_port, links);
}

void end_links(pid_t member, std::uint16_t member_port) {
  shut_down(member, member_port, links_on(member_port));
}

}  // namespace kestrel::cluster
