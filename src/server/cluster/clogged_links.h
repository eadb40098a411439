// Tells whether a member may be stuck writing to a peer that has vanished or stopped reading.
// To remove that peer, etcd waits up to 5 s for the write to time out, and sends nothing to anybody
// meanwhile.
#pragma once

#include <cstdint>

namespace kestrel::cluster {

/// Whether a connection that was accepted on that port has a send buffer that is full, or nearly so. One that
/// merely goes unanswered holds up no write. False if the kernel does not say.
bool has_clogged_link(std::uint16_t member_port);

}  // namespace kestrel::cluster
