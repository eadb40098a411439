// Lets a polling loop end cleanly on Ctrl-C or SIGTERM, and learn that it was suspended.
#pragma once

namespace kestrel::os {

/// From now on these signals only interrupt waits and make stop_requested() true.
void catch_stop_signals();
bool stop_requested();

/// From now on take_resumption() learns of each SIGCONT.
void catch_resumptions();
/// Whether the process has been continued, as after Ctrl-Z, since the last call.
bool take_resumption();

}  // namespace kestrel::os
