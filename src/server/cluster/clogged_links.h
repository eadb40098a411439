// Tells whether a member may be stuck writing to a peer that has vanished or stopped reading.
// To remove that peer, etcd waits up to 5 s for the write to time out, and sends nothing to anybody
// meanwhile.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/record/basics.h"

namespace kestrel::cluster {

/// Whether a connection that was accepted on that port has a send buffer that is full, or nearly so. One that
/// merely goes unanswered holds up no write. False if the kernel does not say.
bool has_clogged_link(std::uint16_t member_port);

/// Has the kernel drop that child's connections on that port, present and future, once what they carry has
/// gone unanswered for `patience`. Says whether the system let it reach the child's sockets. Otherwise they
/// last for etcd's own 5 s after they have filled.
bool limit_clogs(pid_t member, std::uint16_t member_port, Duration patience);

/// How many of those connections have more to send than the network takes.
std::size_t count_backlogs(std::uint16_t member_port);
/// Otherwise the others would go on hearing that child's heartbeats after its end.
void drop_backlogs_at_end(pid_t member, std::uint16_t member_port);

/// Among this machine's connections to that port, each at its quickest. So load does not pass for distance.
Duration longest_round_trip(std::uint16_t far_port);

/// Four other members need under half as many.
inline constexpr std::size_t kMostMemberLinks = 100;
/// Ends all but so many of that child's connections on that port. Those that were sent most stay, since
/// nobody is sent more than a handshake without a certificate.
void thin_crowd(pid_t member, std::uint16_t member_port);
/// Closes every connection to that port, since etcd checks a certificate only in the handshake. Members
/// connect again at once.
void end_links(pid_t member, std::uint16_t member_port);

}  // namespace kestrel::cluster
