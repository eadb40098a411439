// Takes a backup of a running feed, and starts a feed again from one. A backup is a checkpoint file.
#pragma once

#include "checkpoint/checkpoint.h"
#include "server_config/server_config.h"

namespace kestrel {

/// Writes a checked copy of all that was committed before the call, from the first server that can give it.
Checkpoint take_backup(const ServerConfig& config, const std::filesystem::path& file);

/// Reads a backup or a checkpoint whole. Throws InputError if it is damaged or belongs to another feed.
Checkpoint read_backup(const std::filesystem::path& file, FeedId feed);

/// The disks may remember no earlier restore, so the clock orders a new lineage above them.
inline Lineage lineage_at(FeedTime time) {
  return std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
}

/// Gives a stopped server the backup, under a lineage above any that its disk knows, and `least_lineage` at
/// least. Gives that lineage. Throws InputError if the server is running.
Lineage restore(const ServerConfig& server, Checkpoint backup, Lineage least_lineage);

}  // namespace kestrel
