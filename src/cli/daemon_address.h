// How commands find the daemon that holds their state folder: a file there, locked for as long as it runs.
#pragma once

#include <optional>

#include "config/terminal_config.h"
#include "os/descriptor.h"

namespace kestrel {

/// The address counts while the result lives.
[[nodiscard]] Descriptor announce_daemon(const TerminalConfig& config, const HostPort& address);

std::optional<HostPort> announced_daemon(const TerminalConfig& config);

}  // namespace kestrel
