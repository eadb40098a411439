// From the core's types to the library's public ones.
#pragma once

#include "kestrel/status.h"
#include "terminal/terminal_types.h"

namespace kestrel::client {

inline BootTime to_boot_time(Instant instant) { return BootTime(instant.time_since_epoch()); }
inline Instant to_instant(BootTime time) { return Instant(time.time_since_epoch()); }

Query to_query(const Request& request, std::optional<PinId> pin);
Answer to_answer(CoreAnswer&& answer);
FeedInfo to_feed_info(const Schema& schema);
TerminalStatus to_status(const CoreStatus& status);

/// Throws Aborted or Refused if the condition is final.
Progress to_progress(const Pending& pending);

}  // namespace kestrel::client
