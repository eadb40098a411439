#include "tools/admin/lineage.h"

#include <spdlog/spdlog.h>

#include "base/os/clock.h"
#include "server/cluster/new_lineage.h"
#include "server/cluster/rival_sites.h"
#include "server/cluster/roster.h"
#include "server/peers/part_settings.h"
#include "server/uplink/highest_air.h"
#include "tools/admin/unfinished_start.h"

namespace kestrel::admin {
namespace {

std::vector<cluster::LogPosition> own_logs(const cluster::LogFolder& locked) {
  std::vector<cluster::LogPosition> logs;
  std::ignore = locked.best_log(cluster::LogFolder::Accept::kSoundOnly,
                                [&](const cluster::StoredLog& log) { logs.push_back(log.position); });
  return logs;
}

/// A bundle may be restored before it is certified. The others then count as servers that did not answer.
bool can_ask_others(const settings::ServerConfig& server) {
  if (server.servers.size() == 1) return false;
  if (!server.tls) return true;
  for (const auto& file : {server.tls->authority, server.tls->certificate, server.tls->key}) {
    if (exists(file)) continue;
    spdlog::warn("{} is missing, so the other servers were not asked. Run `kestrel certify` before the start",
                 file.string());
    return false;
  }
  return true;
}

/// The operator's word covers the logs as they are now, and nothing that they acknowledge from here on.
cluster::Consent look_at_logs(const settings::ServerConfig& server, const cluster::LogFolder& locked) {
  const FeedTime now = os::wall_now();
  if (!can_ask_others(server)) return cluster::consent_to(own_logs(locked), {}, {}, now);
  cluster::Roster roster(peers::cluster_settings_of(server));
  const std::optional<cluster::LogPosition> running = roster.running_log();
  return cluster::consent_to(own_logs(locked), roster.statuses(), running, now);
}

}  // namespace

Lineage begin_lineage(const settings::ServerConfig& server, const cluster::LogFolder& locked,
                      checkpoint::Checkpoint records, sequencer::ServerState state, Lineage above) {
  Lineage known =
      std::max({above, records.lineage, locked.permitted_lineage(), locked.read_promise().founding});
  const peers::AirRank heard = uplink::read_highest_air(server);
  if (heard.key_serial >= state.controls.key_serial) known = std::max(known, heard.lineage);
  for (const checkpoint::CheckpointFile& file : checkpoint::list_checkpoints(server.checkpoint_folder()))
    known = std::max(known, file.lineage);
  const cluster::Consent consent = look_at_logs(server, locked);
  for (const cluster::LogPosition& log : consent.seen) known = std::max(known, log.branch);
  records.lineage = cluster::lineage_after(known, os::wall_now());
  state.starts_lineage = true;
  records.server_state = sequencer::encode_server_state(state);
  start_lineage(server, records, {}, consent);
  return records.lineage;
}

}  // namespace kestrel::admin
