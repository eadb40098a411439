// Lets a polling loop end cleanly on Ctrl-C or SIGTERM.
#pragma once

namespace kestrel::os {

/// From now on these signals only interrupt waits and make stop_requested() true.
void catch_stop_signals();
bool stop_requested();

}  // namespace kestrel::os
