#include "server/cluster/clogged_links.h"

#include <netinet/tcp.h>

#include <fstream>
#include <sstream>

namespace kestrel::cluster {

namespace {

/// Less than this cannot fill a socket's buffer, though the kernel charges a small write many times its size.
constexpr std::uint64_t kCloggedBytes = 1000;

}  // namespace

bool lists_clogged_link(std::istream& table, std::uint16_t member_port) {
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields(line);
    std::string skipped;
    unsigned port = 0;
    unsigned state = 0;
    std::uint64_t unacknowledged = 0;
    unsigned timeouts = 0;
    // slot: address:port address:port state unacknowledged:unread timer:expiry timeouts
    std::getline(fields >> skipped, skipped, ':');
    fields >> std::hex >> port >> skipped >> state >> unacknowledged >> skipped >> skipped >> timeouts;
    // When a cut link comes back, a dead peer's late FIN clears the count, but the write stays stuck.
    const bool stuck = state == TCP_CLOSE_WAIT || (state == TCP_ESTABLISHED && timeouts > 0);
    if (port == member_port && stuck && unacknowledged >= kCloggedBytes) return true;
  }
  return false;
}

bool has_clogged_link(std::uint16_t member_port) {
  std::ifstream ipv4("/proc/net/tcp");
  std::ifstream ipv6("/proc/net/tcp6");
  return lists_clogged_link(ipv4, member_port) || lists_clogged_link(ipv6, member_port);
}

}  // namespace kestrel::cluster
