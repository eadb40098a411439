// How commands find the daemon that holds their state folder: a file there, locked for as long as it runs.
#pragma once

#include <optional>

#include "base/config/terminal_config.h"
#include "base/os/descriptor.h"

namespace kestrel::cli {

/// The address counts while the result lives.
[[nodiscard]] os::Descriptor announce_daemon(const config::TerminalConfig& config,
                                             const config::HostPort& address);

/// Whether the state folder is there without a locked file, as after it has been deleted or replaced.
bool lacks_announcement(const config::TerminalConfig& config);

std::optional<config::HostPort> announced_daemon(const config::TerminalConfig& config);

/// The packaged daemon also posts its address where every user can read it, since it keeps what they save for
/// sheets. Any other daemon gets nothing. Throws std::system_error.
[[nodiscard]] os::Descriptor announce_service(const config::TerminalConfig& config,
                                              const config::HostPort& address);
std::optional<config::HostPort> announced_service(const config::TerminalConfig& config);

}  // namespace kestrel::cli
