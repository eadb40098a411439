// Begins a new lineage on a stopped server's disk.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/cluster/log_folder.h"
#include "server/sequencer/server_state.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Has the server go on from `records` and `state`, under a lineage above `above` and any that its disk
/// or the other servers' logs know. Gives that lineage.
Lineage begin_lineage(const settings::ServerConfig& server, const cluster::LogFolder& locked,
                      checkpoint::Checkpoint records, sequencer::ServerState state, Lineage above);

}  // namespace kestrel::admin
