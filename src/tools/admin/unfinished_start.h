// A lineage begins with two files: its checkpoint, and then the permit for its log. A note that is written
// before both tells a checkpoint that was left without its permit from a real one.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/cluster/permit.h"
#include "server/cluster/restore_order.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Writes the checkpoint, and permits a log that continues it. If this is cut short, it has done both or
/// neither. The server must be stopped for all of these.
void start_lineage(const settings::ServerConfig& server, const checkpoint::Checkpoint& checkpoint,
                   const std::vector<std::string>& recipients, const cluster::Predecessor& predecessor = {});
/// The same with the checkpoint that a restore has staged.
void start_staged_lineage(const settings::ServerConfig& server, const cluster::RestoreOrder& order);
/// Call before either, so that the new log never begins with an earlier list of servers, or fewer
/// revocations.
void keep_membership(const settings::ServerConfig& server, const config::ServerList& list,
                     const std::set<std::string>& revoked);

/// The lineage whose start was cut short before it took effect, if any.
std::optional<Lineage> unfinished_lineage(const settings::ServerConfig& server);

/// Removes what such a start has left. Call before the server runs, since it spends the permit.
void undo_unfinished_start(const settings::ServerConfig& server);

}  // namespace kestrel::admin
