#include "tools/admin/lone_start.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/os/clock.h"
#include "server/uplink/listening_thread.h"
#include "tools/admin/lineage.h"
#include "tools/admin/salvage.h"
#include "tools/admin/unfinished_start.h"

namespace kestrel::admin {
namespace {

/// The highest air that the server has ever heard, once it has listened for another site.
peers::AirRank listen_first(const settings::ServerConfig& config, Instant started) {
  os::sleep_until(started + config.air.link_delay);  // Its own last packets may still be on their way.
  peers::FoldedLog warnings;
  uplink::HighestAir highest(uplink::read_highest_air(config), [&](peers::AirRank rank) {
    return uplink::write_highest_air(config, rank, warnings);
  });
  uplink::Monitor monitor(config, highest, {});
  uplink::AwaitedReport none;
  const uplink::ListeningThread listening(config.air.monitor, monitor, none);
  while (!monitor.view().has_listened) os::sleep_until(os::local_now() + std::chrono::milliseconds(10));
  return highest.get();
}

/// Leaves the one from which the new lineage comes, so that a run of restarts cannot fill the disk.
void drop_spare_checkpoints(const settings::ServerConfig& server, const std::filesystem::path& source,
                            Lineage lineage) {
  for (const checkpoint::CheckpointFile& file : checkpoint::list_checkpoints(server.checkpoint_folder())) {
    if (file.lineage != lineage && file.path != source) remove(file.path);
  }
}

}  // namespace

void renew_lone_lineage(const settings::ServerConfig& server) {
  const Instant started = os::local_now();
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
  sequencer::ServerState state = sequencer::decode_server_state(found.state.server_state);
  if (peers::supersedes(listen_first(server, started), {state.controls.key_serial, found.state.lineage}))
    return;
  const Lineage lineage = begin_lineage(server, locked, std::move(found.state), std::move(state), 0);
  drop_spare_checkpoints(server, found.source, lineage);
  spdlog::info("going on from version {} as lineage {}", log->position.head, lineage);
}

}  // namespace kestrel::admin
