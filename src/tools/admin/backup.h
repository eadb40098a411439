// Takes a backup of a running feed, and reads one. A backup is a checkpoint file.
#pragma once

#include <stop_token>

#include "server/checkpoint/checkpoint.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

/// Writes a checked copy of all that was committed before the call, from the first server that can give it.
/// It leaves out the seats' secrets.
checkpoint::Checkpoint take_backup(const settings::ServerConfig& config, const std::filesystem::path& file,
                                   const std::stop_token& stop);

/// What such a backup would hold, and those secrets. It passes through a scratch folder.
checkpoint::Checkpoint live_state(const settings::ServerConfig& config);

/// Reads a backup or a checkpoint whole. Throws InputError if it is damaged or belongs to another feed.
checkpoint::Checkpoint read_backup(const std::filesystem::path& file, FeedId feed);

/// Reads a backup of another feed as if it were of `feed`, whose keys it then goes by.
/// Throws InputError if it is of that very feed.
checkpoint::Checkpoint read_backup_for_rehearsal(const std::filesystem::path& file, FeedId feed);

}  // namespace kestrel::admin
