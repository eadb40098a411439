#include "tools/admin/salvage.h"

#include <fmt/core.h>

#include "server/cluster/log_folder.h"
#include "server/sequencer/committed_state.h"
#include "tools/admin/backup.h"

namespace kestrel::admin {

namespace {

Salvage newest_checkpoint(const settings::ServerConfig& server, std::optional<Lineage> lineage) {
  std::vector<std::string> problems;
  for (const checkpoint::CheckpointFile& file : checkpoint::list_checkpoints(server.checkpoint_folder())) {
    if (file.lineage != lineage.value_or(file.lineage)) continue;
    try {
      return {.state = read_backup(file.path, server.feed), .source = file.path, .problems = problems};
    } catch (const std::runtime_error& error) {
      problems.push_back(fmt::format("{} cannot be used: {}", file.path.string(), error.what()));
    }
  }
  throw InputError(server.name + " has no sound checkpoint. Try another server, or `kestrel restore`");
}

void apply_log(const cluster::StoredLog& log, checkpoint::Checkpoint& state,
               std::vector<std::string>& problems) {
  if (!log.damage.empty()) problems.push_back("the log is damaged: " + log.damage);
  if (log.position.lineage != state.lineage) {
    problems.emplace_back("the log is of another lineage");
    return;
  }
  sequencer::CommittedState committed(std::move(state));
  for (Version next = committed.store().version() + 1; next <= log.position.head; ++next) {
    const std::optional<Bytes> bytes = log.entry(next);
    if (!bytes) {
      problems.push_back(fmt::format("the log no longer holds version {}", next));
      break;
    }
    committed.apply(sequencer::decode_entry(*bytes));
  }
  state = committed.copy();
}

}  // namespace

Salvage salvage(const settings::ServerConfig& server) {
  const cluster::LogFolder folder(server.log_folder());
  return replay(server, folder.best_log(cluster::LogFolder::Accept::kDamagedToo), std::nullopt);
}

Salvage replay(const settings::ServerConfig& server, const std::optional<cluster::StoredLog>& log,
               std::optional<Lineage> lineage) {
  Salvage found = newest_checkpoint(server, lineage);
  if (log) {
    found.log = log->position;
    apply_log(*log, found.state, found.problems);
  } else {
    found.problems.emplace_back("there is no log");
  }
  return found;
}

}  // namespace kestrel::admin
