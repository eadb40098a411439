// What a server's core asks of its host.
#pragma once

#include <variant>

#include "server/checkpoint/checkpoint.h"
#include "server/etcd_log/replicated_log.h"
#include "server/failover/failover_types.h"

namespace kestrel::engine {

/// Install the newest whole checkpoint on disk in the state machine. Answer with checkpoint_loaded().
struct LoadCheckpoint {
  std::optional<etcd_log::LogHead> log;  ///< One that this continues. Any will do, without this.

  [[nodiscard]] bool takes(Lineage lineage, Version version) const {
    return !log || log->continues(lineage, version);
  }
};

/// Install a copy of the checkpoint of the first of these servers that gives one. Answer with
/// checkpoint_fetched().
struct FetchCheckpoint {
  std::vector<std::string> servers;
  std::optional<etcd_log::LogHead> log;  ///< One that this disowns is passed over.
};

/// Answer with marker_written().
struct WriteMarker {};

/// Answer with append_ended().
struct AppendEntry {
  Epoch epoch = 0;
  Version version = 0;
  Bytes bytes;
};

/// Work that takes time, and must be answered before the core's next step.
using Errand = std::variant<LoadCheckpoint, FetchCheckpoint, WriteMarker, failover::Claim, AppendEntry>;

/// To be carried out in this order.
struct Effects {
  std::vector<std::string> warnings;
  bool stop_following = false;    ///< Drop what the log has delivered, and take no more.
  std::optional<Version> follow;  ///< Follow the log after this version.
  std::optional<Version> trim;
  std::optional<checkpoint::Snapshot> checkpoint;  ///< Write this, in the background.
  std::optional<Errand> errand;
};

/// How long a host waits for the log before it answers that the outcome is unknown.
inline constexpr Duration kLogTimeout = std::chrono::seconds(2);
inline constexpr Duration kMarkerTimeout = std::chrono::milliseconds(500);

}  // namespace kestrel::engine
