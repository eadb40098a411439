// A terminal of the program's own, which gives its state folder up when a daemon of its release claims it,
// and then attaches.
#pragma once

#include "terminal/sharing/attachment.h"

namespace kestrel::sharing {

/// Calls and watches go on through the change, and so do snapshots whose version is still open or is named by
/// its time, if they have given no answer. Other snapshots abort.
std::shared_ptr<Terminal::Inner> run_yielding_terminal(const config::TerminalConfig& config,
                                                       const TerminalOptions& options,
                                                       std::shared_ptr<Attachment> attachment);

}  // namespace kestrel::sharing
