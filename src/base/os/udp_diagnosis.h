// Finds what on this machine may keep a listener from hearing anything.
#pragma once

#include <optional>

#include "base/os/udp_address.h"

namespace kestrel::os {

/// Gives the likely causes and their cures, or nothing if no setting stands in the way. `interface` is a
/// name, or empty for all of them. `routed` says that the routing table chose it. `sources` are the only
/// senders that it hears, if any.
std::optional<std::string> diagnose_silence(UdpAddress address, const std::string& interface, bool routed,
                                            const std::vector<UdpAddress>& sources = {});
/// The same for a listener that has heard `sender` on this interface. Silence is then most likely a fade, so
/// it names the filter only if that would now drop this sender. Throws InputError.
std::optional<std::string> diagnose_stop(UdpAddress address, const std::string& interface, UdpAddress sender,
                                         const std::vector<UdpAddress>& sources);

}  // namespace kestrel::os
