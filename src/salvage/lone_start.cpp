#include "salvage/lone_start.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "os/clock.h"
#include "salvage/salvage.h"
#include "server/monitor.h"
#include "setup/lineage.h"

namespace kestrel {
namespace {

/// The highest air that the server has ever heard, once it has listened for another site.
server::AirRank listen_first(const ServerConfig& config, Instant started) {
  sleep_until(started + config.air.link_delay);  // Its own last packets may still be on their way.
  server::FoldedLog warnings;
  server::HighestAir highest(config, warnings);
  const server::Monitor monitor(config, highest, {});
  while (!monitor.view().has_listened) sleep_until(local_now() + std::chrono::milliseconds(10));
  return highest.get();
}

/// Leaves the one from which the new lineage comes, so that a run of restarts cannot fill the disk.
void drop_spare_checkpoints(const ServerConfig& server, const std::filesystem::path& source,
                            Lineage lineage) {
  for (const CheckpointFile& file : list_checkpoints(server.checkpoint_folder())) {
    if (file.lineage != lineage && file.path != source) remove(file.path);
  }
}

}  // namespace

void renew_lone_lineage(const ServerConfig& server) {
  if (server.servers.size() > 1) return;
  const Instant started = local_now();
  const LogFolder locked(server.log_folder());
  const std::optional<StoredLog> log = locked.best_log();
  if (!log) return;  // The server will not start a log, and says why.
  Salvage found = replay(server, log, log->position.lineage);
  for (const std::string& problem : found.problems) spdlog::warn("{}", problem);
  if (found.state.store.version() != log->position.head) {
    throw InputError(
        fmt::format("the log ends at version {}, and the checkpoint leads to {}: see `kestrel recover`",
                    log->position.head, found.state.store.version()));
  }
  server::ServerState state = server::decode_server_state(found.state.server_state);
  if (supersedes(listen_first(server, started), {state.controls.key_serial, found.state.lineage})) return;
  const Lineage lineage = begin_lineage(server, locked, std::move(found.state), std::move(state), 0);
  drop_spare_checkpoints(server, found.source, lineage);
  spdlog::info("going on from version {} as lineage {}", log->position.head, lineage);
}

}  // namespace kestrel
