// Begins a new lineage on a stopped server's disk.
#pragma once

#include "checkpoint/checkpoint.h"
#include "cluster/log_folder.h"
#include "server/server_state.h"
#include "server_config/server_config.h"

namespace kestrel {

/// A lineage above `known`. The disk may have forgotten later ones, so the clock orders it above those.
Lineage lineage_after(Lineage known, FeedTime now);

/// Has the server go on from `records` and `state`, under a lineage above `above` and any that its disk
/// knows. Gives that lineage.
Lineage begin_lineage(const ServerConfig& server, const LogFolder& locked, Checkpoint records,
                      server::ServerState state, Lineage above);

}  // namespace kestrel
