// Asks servers for their committed state, as any Redis client would.
#pragma once

#include "base/os/udp_address.h"
#include "lab/bench/recording/event_log.h"
#include "lab/workload/layout.h"

namespace kestrel::lab::publisher {

/// A server answers reads only once it has caught up.
bool is_serving(const os::UdpAddress& server, const workload::Layout& layout);

/// Records each key's whole record as each of the numbered servers has it. Gives a sentence for each that
/// would not say.
std::vector<std::string> record_read_backs(const std::map<std::size_t, os::UdpAddress>& servers,
                                           const workload::Layout& layout,
                                           const std::vector<std::string>& keys, recording::EventWriter& log);

}  // namespace kestrel::lab::publisher
