// Draws new lineages. Terminals follow the highest that they have heard, and a disk may have forgotten that.
#pragma once

#include "server/etcd_log/log_layout.h"

namespace kestrel::cluster {

/// A lineage above `known`. The disk may have forgotten later ones, so the clock orders it above those.
Lineage lineage_after(Lineage known, FeedTime now);

/// The lineage of the next generation of a log. The clock orders it above those of the log's earlier
/// generations, but below that of a site which has replaced this one, and always below `heard` if that is
/// higher than the log's.
Lineage lineage_of_next_generation(const etcd_log::LogState& log, Lineage heard, FeedTime now);

/// Has the log go on under `lineage`, with its entries.
void branch(etcd_log::LogState& log, Lineage lineage);

}  // namespace kestrel::cluster
