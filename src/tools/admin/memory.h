// What one backup or disk knows of who may sign, publish and read.
#pragma once

#include "server/checkpoint/checkpoint.h"
#include "server/sequencer/server_state.h"
#include "server/settings/server_config.h"

namespace kestrel::admin {

struct Memory {
  Lineage lineage = 0;
  Version version = 0;
  sequencer::ServerState state;
  ChannelTable channels;
  /// It is the running feed's, so it has missed nothing of its own history. It knows nothing of what a
  /// rebuild or a restore has begun elsewhere.
  bool is_live = false;
  bool is_last = false;  ///< It is of the feed that is being restored, and no rebuild can have followed it.

  [[nodiscard]] bool began_with(const Memory& other) const {
    return state.first_stamp == other.state.first_stamp;
  }
};

Memory memory_of(const checkpoint::Checkpoint& state);

/// The newest state on a server's disk, if any can be read. The server may be running.
std::optional<checkpoint::Checkpoint> disk_state(const settings::ServerConfig& server);

/// A server's answer to `recall_from`.
Bytes answer_recall(const settings::ServerConfig& server);
/// What a running server's disk holds, if anything. This needs no quorum. Throws InputError if the server
/// does not say.
std::optional<Memory> recall_from(const settings::ServerConfig& config,
                                  const settings::ServerAddress& server);

/// How far the operators' changes have come on a running server.
struct Progress {
  std::uint64_t publishers = 0;
  std::uint64_t seats = 0;
  std::uint64_t routes = 0;
  std::uint64_t held_key_serial = 0;

  [[nodiscard]] bool is_within(const Memory& memory) const;
  bool operator==(const Progress&) const = default;
};
/// The server confirms no further change for `hold`. Gives nothing if it does not answer.
std::optional<Progress> hold_changes(const settings::ServerConfig& config,
                                     const settings::ServerAddress& server, std::chrono::seconds hold);

}  // namespace kestrel::admin
