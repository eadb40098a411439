// A file in a state folder which says that a daemon has served the folder's programs, and may come back.
//
// A program that finds the file and no terminal runs only a stand-in, which ends when the daemon returns. A
// daemon locks the file in its own folder before it takes that folder, and so asks a stand-in to leave.
#pragma once

#include <optional>

#include "base/config/terminal_config.h"
#include "base/os/forks.h"

namespace kestrel::sharing {

/// Makes the file, and the folder, if it can.
void expect_daemon(const config::TerminalConfig& config);
bool is_daemon_expected(const config::TerminalConfig& config);

/// The claim lasts as long as the result. Gives nothing if another daemon has it, or the file cannot be made.
std::optional<os::UninheritedDescriptor> claim_for_daemon(const config::TerminalConfig& config);
bool is_claimed_by_daemon(const config::TerminalConfig& config);
/// Whether that daemon is one that this program can speak to.
bool is_claimed_by_this_release(const config::TerminalConfig& config);

}  // namespace kestrel::sharing
