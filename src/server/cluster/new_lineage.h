// Draws new lineages. Terminals follow the highest that they have heard, and a disk may have forgotten that.
#pragma once

#include "server/cluster/member_status.h"
#include "server/etcd_log/log_layout.h"

namespace kestrel::cluster {

/// A lineage above `known`. The disk may have forgotten later ones, so the clock orders it above those.
Lineage lineage_after(Lineage known, FeedTime now);

/// The lineage of the next generation of a log. The clock orders it above those of the log's earlier
/// generations. It is above all that has been `heard`, unless a later site has. `last_reading` is the feed
/// clock's at the log's last entry.
Lineage lineage_of_next_generation(const etcd_log::LogState& log, const HeardLineages& heard, FeedTime now,
                                   std::optional<FeedTime> last_reading = {});

/// The time for that, which no minority of wrong clocks decides. Of two in the middle it is the earlier,
/// since a number that is too high outlasts the fault.
FeedTime middle_clock(const MemberStatuses& statuses);

/// Has the log go on under `lineage` and a new name, with its entries.
void branch(etcd_log::LogState& log, Lineage lineage);

}  // namespace kestrel::cluster
