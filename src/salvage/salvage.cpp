#include "salvage/salvage.h"

#include <fmt/core.h>

#include "cluster/log_folder.h"
#include "codec/change_codec.h"
#include "server/server_state.h"
#include "setup/backup.h"

namespace kestrel {

namespace {

Checkpoint newest_checkpoint(const ServerConfig& server, std::vector<std::string>& problems) {
  for (const CheckpointFile& file : list_checkpoints(server.checkpoint_folder())) {
    try {
      return read_backup(file.path, server.feed);
    } catch (const std::runtime_error& error) {
      problems.push_back(fmt::format("{} cannot be used: {}", file.path.string(), error.what()));
    }
  }
  throw InputError(server.name + " has no sound checkpoint. Try another server, or `kestrel restore`");
}

void apply_log(const StoredLog& log, Checkpoint& state, std::vector<std::string>& problems) {
  if (!log.damage.empty()) problems.push_back("the log is damaged: " + log.damage);
  if (log.position.lineage != state.lineage) {
    problems.emplace_back("the log is of another lineage");
    return;
  }
  Changes changes;
  server::ServerState server_state = server::decode_server_state(state.server_state);
  for (Version next = state.store.version() + 1; next <= log.position.head; ++next) {
    const std::optional<Bytes> bytes = log.entry(next);
    if (!bytes) {
      problems.push_back(fmt::format("the log no longer holds version {}", next));
      break;
    }
    const server::Entry entry = server::decode_entry(*bytes);
    if (entry.schema) state.store.extend_schema(*entry.schema);
    decode_changes(state.store.schema(), entry.commit.changes, changes);
    state.store.apply(changes);
    state.time = entry.commit.time;
    server_state.apply(entry);
  }
  state.server_state = server::encode_server_state(server_state);
}

}  // namespace

Salvage salvage(const ServerConfig& server) {
  const LogFolder folder(server.log_folder());
  std::vector<std::string> problems;
  Checkpoint state = newest_checkpoint(server, problems);
  const std::optional<StoredLog> log = folder.best_log(LogFolder::Accept::kDamagedToo);
  if (log) {
    apply_log(*log, state, problems);
  } else {
    problems.emplace_back("there is no log");
  }
  return {std::move(state), log ? std::optional(log->position) : std::nullopt, std::move(problems)};
}

}  // namespace kestrel
