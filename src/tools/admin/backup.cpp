#include "tools/admin/backup.h"

#include <fmt/core.h>

#include "base/config/settings_table.h"
#include "base/os/file.h"
#include "base/os/scratch_folder.h"
#include "server/peers/peer_calls.h"
#include "server/sequencer/server_state.h"
#include "tools/admin/seat_changes.h"
#include "tools/importer/row_lots.h"

namespace kestrel::admin {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(5);
constexpr Duration kCheckpointTimeout = std::chrono::minutes(10);

std::filesystem::path fetch_fresh_checkpoint(const settings::ServerConfig& config,
                                             const std::filesystem::path& folder,
                                             const std::stop_token& stop) {
  std::string reasons;
  for (const settings::ServerAddress& address : config.servers) {
    try {
      peers::PeerClient client(config, address);
      // A paused server should cost a few seconds, and not the time that a checkpoint may take.
      client.ask(peers::PeerRequest::kStatus, {}, kAnswerTimeout, stop);
      client.ask(peers::PeerRequest::kCheckpointNow, {}, kCheckpointTimeout, stop);
      return client.fetch_checkpoint(folder, stop).path;
    } catch (const peers::PeerError& error) {
      if (stop.stop_requested()) throw std::runtime_error("interrupted, so nothing was saved");
      reasons += fmt::format("\n  {}", error.what());
    }
  }
  throw InputError("no server could give a backup:" + reasons);
}

/// Rewrites the file if it has any, and gives what it then holds.
checkpoint::Checkpoint without_secrets(const std::filesystem::path& file, FeedId feed) {
  {
    checkpoint::Checkpoint whole = read_backup(file, feed);
    sequencer::ServerState state = sequencer::decode_server_state(whole.server_state);
    if (!state.seats.exists()) return whole;
    forget_secrets(state.seats);
    whole.server_state = sequencer::encode_server_state(state);
    checkpoint::write_checkpoint(file, whole, importer::on_all_cores());
  }
  return read_backup(file, feed);
}

}  // namespace

checkpoint::Checkpoint take_backup(const settings::ServerConfig& config, const std::filesystem::path& file,
                                   const std::stop_token& stop) {
  const std::filesystem::path folder = absolute(file).parent_path();
  const os::ScratchFolder scratch(folder);
  const std::filesystem::path fetched = fetch_fresh_checkpoint(config, scratch.path(), stop);
  checkpoint::Checkpoint backup = without_secrets(fetched, config.feed);
  permissions(fetched, static_cast<std::filesystem::perms>(os::kPrivateFile));
  rename(fetched, file);
  os::sync_folder(folder);
  return backup;
}

checkpoint::Checkpoint live_state(const settings::ServerConfig& config) {
  const os::ScratchFolder scratch;
  return read_backup(fetch_fresh_checkpoint(config, scratch.path(), {}), config.feed);
}

checkpoint::Checkpoint read_backup(const std::filesystem::path& file, FeedId feed) {
  checkpoint::Checkpoint backup = checkpoint::read_checkpoint(file);
  if (backup.feed != feed) {
    throw InputError(fmt::format("{} belongs to feed {}, and this is feed {}", file.string(),
                                 config::feed_id_text(backup.feed), config::feed_id_text(feed)));
  }
  return backup;
}

checkpoint::Checkpoint read_backup_for_rehearsal(const std::filesystem::path& file, FeedId feed) {
  checkpoint::Checkpoint backup = checkpoint::read_checkpoint(file);
  if (std::exchange(backup.feed, feed) == feed) {
    throw InputError(
        "a rehearsal under the backup's own feed id would take its terminals over: use a feed that `kestrel "
        "create` has made for it");
  }
  sequencer::ServerState state = sequencer::decode_server_state(backup.server_state);
  state.controls.key_serial = 0;
  state.controls.publishers = {};
  state.silent_publishers = {};
  backup.servers = {};
  backup.revoked.clear();
  backup.server_state = sequencer::encode_server_state(state);
  return backup;
}

}  // namespace kestrel::admin
