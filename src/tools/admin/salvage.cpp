#include "tools/admin/salvage.h"

#include <fmt/core.h>

#include <algorithm>

#include "server/cluster/log_folder.h"
#include "server/sequencer/committed_state.h"
#include "tools/admin/backup.h"
#include "tools/admin/unfinished_start.h"

namespace kestrel::admin {

namespace {

/// The newest first, but those of a branch that a sound log has left behind come last.
std::vector<checkpoint::CheckpointFile> checkpoints_by_worth(const settings::ServerConfig& server,
                                                             const std::optional<cluster::StoredLog>& log) {
  std::vector<checkpoint::CheckpointFile> files = checkpoint::list_checkpoints(server.checkpoint_folder());
  if (!log || !log->damage.empty()) return files;
  std::ranges::stable_partition(files, [&](const checkpoint::CheckpointFile& file) {
    return file.lineage > log->position.branch || log->state.head.continues(file.lineage, file.version);
  });
  return files;
}

Salvage newest_checkpoint(const settings::ServerConfig& server, const std::optional<cluster::StoredLog>& log,
                          bool continued_only) {
  std::vector<std::string> problems;
  const std::optional<Lineage> unfinished = unfinished_lineage(server);
  for (const checkpoint::CheckpointFile& file : checkpoints_by_worth(server, log)) {
    const bool continued = log && log->state.head.continues(file.lineage, file.version);
    if (file.lineage == unfinished || (continued_only && !continued)) continue;
    try {
      checkpoint::Checkpoint state = read_backup(file.path, server.feed);
      if (log && log->damage.empty() && log->state.head.disowns(state.lineage, state.name))
        throw FormatError("it is of another history that has the same lineage");
      // Releases up to 0.3.0 left no note of a restore that they did not finish.
      if (log && log->damage.empty() && file.lineage > log->position.branch &&
          sequencer::decode_server_state(state.server_state).starts_lineage)
        continue;
      return {.state = std::move(state), .source = file.path, .problems = problems};
    } catch (const std::runtime_error& error) {
      problems.push_back(fmt::format("{} cannot be used: {}", file.path.string(), error.what()));
    }
  }
  throw InputError(server.name + " has no sound checkpoint. Try another server, or `kestrel restore`");
}

std::optional<Bytes> sound_entry(const cluster::StoredLog& log, Version version) {
  try {
    return log.entry(version);
  } catch (const FormatError&) {
    return std::nullopt;
  }
}

/// Each entry has a checksum and names its lineage, so they can be followed whatever else is damaged.
void apply_log(const cluster::StoredLog& log, checkpoint::Checkpoint& state,
               std::vector<std::string>& problems) {
  if (!log.damage.empty()) problems.push_back("the log is damaged: " + log.damage);
  const etcd_log::LogHead& head = log.state.head;
  bool continued = head.continues(state.lineage, state.store.version());
  sequencer::CommittedState committed(std::move(state));
  while (const std::optional<Bytes> bytes = sound_entry(log, committed.store().version() + 1)) {
    const sequencer::Entry entry = sequencer::decode_entry(*bytes);
    continued = continued || entry.lineage == committed.lineage();
    if (!continued) break;
    committed.apply(entry);
    committed.continue_as(std::max(committed.lineage(), entry.lineage));
  }
  if (!continued) {
    problems.emplace_back("the log is of another lineage");
  } else if (committed.store().version() < head.version) {
    problems.push_back(fmt::format("the log no longer holds version {}", committed.store().version() + 1));
  } else if (log.damage.empty()) {
    committed.continue_as(head.lineage);
  }
  state = committed.copy();
}

}  // namespace

Salvage salvage(const settings::ServerConfig& server) {
  const cluster::LogFolder folder(server.log_folder());
  return replay(server, folder.best_log(cluster::LogFolder::Accept::kDamagedToo));
}

Salvage replay(const settings::ServerConfig& server, const std::optional<cluster::StoredLog>& log,
               bool continued_only) {
  Salvage found = newest_checkpoint(server, log, continued_only);
  if (log) {
    found.log = log->position;
    found.log_is_sound = log->damage.empty();
    apply_log(*log, found.state, found.problems);
  } else {
    found.problems.emplace_back("there is no log");
  }
  return found;
}

}  // namespace kestrel::admin
