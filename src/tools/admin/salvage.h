// The newest state that one stopped server's disk can give, when the other disks are gone.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/cluster/stored_log.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

struct Salvage {
  checkpoint::Checkpoint state;
  std::filesystem::path source;             ///< The checkpoint that it started from.
  std::optional<cluster::LogPosition> log;  ///< Empty if the disk holds none.
  bool log_is_sound = false;
  std::vector<std::string> problems;  ///< What kept it from going further.
};

/// Applies the log, as far as it is sound, to the newest sound checkpoint. Changes nothing.
/// Throws InputError if the server is running, or has no sound checkpoint.
Salvage salvage(const settings::ServerConfig& server);
/// The same for a log that the caller has locked and read. With `continued_only`, checkpoints that the log
/// does not continue are passed over.
Salvage replay(const settings::ServerConfig& server, const std::optional<cluster::StoredLog>& log,
               bool continued_only = false);

}  // namespace kestrel::admin
