// Asks servers for their committed state, as any Redis client would.
#pragma once

#include "lab/recording/event_log.h"
#include "lab/workload/layout.h"
#include "os/udp_address.h"

namespace kestrel::lab {

/// A server answers reads only once it has caught up.
bool is_serving(const UdpAddress& server, const Layout& layout);

/// Records each key's whole record as each server has it. Gives a sentence for each that would not say.
std::vector<std::string> record_read_backs(const std::vector<UdpAddress>& servers, const Layout& layout,
                                           const std::vector<std::string>& keys, EventWriter& log);

}  // namespace kestrel::lab
