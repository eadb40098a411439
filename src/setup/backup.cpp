#include "setup/backup.h"

#include <fmt/core.h>

#include "cluster/log_folder.h"
#include "config/settings_table.h"
#include "os/file.h"
#include "os/scratch_folder.h"
#include "server/peer_calls.h"
#include "server/server_state.h"
#include "setup/create_feed.h"

namespace kestrel {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(5);
constexpr Duration kCheckpointTimeout = std::chrono::minutes(10);

std::filesystem::path fetch_fresh_checkpoint(const ServerConfig& config,
                                             const std::filesystem::path& folder) {
  std::string reasons;
  for (const ServerAddress& address : config.servers) {
    try {
      server::PeerClient client(config, address);
      // A paused server should cost a few seconds, and not the time that a checkpoint may take.
      client.ask(server::Question::kStatus, {}, kAnswerTimeout);
      client.ask(server::Question::kCheckpointNow, {}, kCheckpointTimeout);
      return client.fetch_checkpoint(folder).path;
    } catch (const server::PeerError& error) {
      reasons += fmt::format("\n  {}", error.what());
    }
  }
  throw InputError("no server could give a backup:" + reasons);
}

}  // namespace

Checkpoint take_backup(const ServerConfig& config, const std::filesystem::path& file) {
  const std::filesystem::path folder = absolute(file).parent_path();
  const ScratchFolder scratch(folder);
  const std::filesystem::path fetched = fetch_fresh_checkpoint(config, scratch.path());
  Checkpoint backup = read_backup(fetched, config.feed);
  permissions(fetched, static_cast<std::filesystem::perms>(kPrivateFile));
  rename(fetched, file);
  sync_folder(folder);
  return backup;
}

Checkpoint read_backup(const std::filesystem::path& file, FeedId feed) {
  Checkpoint backup = read_checkpoint(file);
  if (backup.feed != feed) {
    throw InputError(fmt::format("{} belongs to feed {}, and this is feed {}", file.string(),
                                 feed_id_text(backup.feed), feed_id_text(feed)));
  }
  return backup;
}

Lineage restore(const ServerConfig& server, Checkpoint backup, Lineage least_lineage) {
  const LogFolder locked(server.log_folder());
  Lineage known = std::max(backup.lineage, locked.permitted_lineage());
  for (const CheckpointFile& file : list_checkpoints(server.checkpoint_folder()))
    known = std::max(known, file.lineage);
  backup.lineage = std::max(known + 1, least_lineage);
  server::ServerState state = server::decode_server_state(backup.server_state);
  state.starts_lineage = true;
  // Receipts from the old history must not answer retries in the new one.
  state.retries = {};
  backup.server_state = server::encode_server_state(state);
  start_lineage(server, backup);
  return backup.lineage;
}

}  // namespace kestrel
