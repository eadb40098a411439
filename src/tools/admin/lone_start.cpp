#include "tools/admin/lone_start.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/os/clock.h"
#include "server/cluster/log_folder.h"
#include "server/cluster/new_lineage.h"
#include "server/sequencer/server_state.h"
#include "server/uplink/highest_air.h"
#include "tools/admin/salvage.h"
#include "tools/admin/unfinished_start.h"

namespace kestrel::admin {
namespace {

/// A generation goes on from its log's last stamp, so only a new log can. It takes the site and the number
/// that the generation would have had, so that it ranks as that would have.
void start_time_afresh(const settings::ServerConfig& server, const etcd_log::LogState& log,
                       checkpoint::Checkpoint records) {
  sequencer::ServerState state = sequencer::decode_server_state(records.server_state);
  const peers::AirRank heard = uplink::read_highest_air(server);
  if (std::exchange(state.starts_lineage, true) || heard.latest > log.head.descent().rank) return;
  records.server_state = sequencer::encode_server_state(state);
  records.lineage = cluster::lineage_of_next_generation(log, {heard.lineage, heard.latest}, os::wall_now());
  start_lineage(server, records, {server.name}, cluster::Predecessor{log.head.origin, log.generation});
  spdlog::info("the last version is stamped ahead of the clock, so feed time starts afresh");
}

}  // namespace

void prepare_disk(const settings::ServerConfig& server) {
  const cluster::LogFolder locked(server.log_folder());
  undo_unfinished_start(server);
  if (server.servers.size() > 1) return;
  const std::optional<cluster::StoredLog> log = locked.best_log();
  if (!log) return;  // The server will not start a log, and says why.
  Salvage found = replay(server, log, true);
  for (const std::string& problem : found.problems) spdlog::warn("{}", problem);
  if (found.state.store.version() != log->position.head) {
    throw InputError(
        fmt::format("the log ends at version {}, and the checkpoint leads to {}: see `kestrel recover`",
                    log->position.head, found.state.store.version()));
  }
  if (found.state.time > os::wall_now() + kMostClockSkew)
    start_time_afresh(server, log->state, std::move(found.state));
}

}  // namespace kestrel::admin
