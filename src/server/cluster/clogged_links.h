// Tells whether a member may be stuck writing to a peer that vanished without closing its connections.
// To remove that peer, etcd waits for the write to time out, and sends nothing to anybody meanwhile.
#pragma once

#include <cstdint>
#include <istream>

namespace kestrel::cluster {

/// `table` is in the format of /proc/net/tcp.
bool lists_clogged_link(std::istream& table, std::uint16_t member_port);
bool has_clogged_link(std::uint16_t member_port);

}  // namespace kestrel::cluster
