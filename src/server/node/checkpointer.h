// This server's folder of checkpoints: writing them off the write path, and finding one to start from.
#pragma once

#include <future>

#include "server/node/state_machine.h"
#include "server/peers/folded_log.h"
#include "server/peers/heartbeat.h"
#include "server/peers/peer_calls.h"

namespace kestrel::node {

/// The thread that changes the state machine makes the calls that take it. The rest are safe from any thread.
class Checkpointer {
 public:
  Checkpointer(const settings::ServerConfig& config, peers::FoldedLog& warnings, ForEach for_each);

  /// Installs the newest whole checkpoint on disk, of `lineage` if one is given. Says whether there was one.
  bool load(StateMachine& state_machine, std::optional<Lineage> lineage);
  /// Installs a copy of the newest that a peer holds, if that is of `lineage` and ahead of the state machine.
  bool fetch(StateMachine& state_machine, Lineage lineage, std::vector<peers::Heartbeat> peers,
             const std::stop_token& stop);
  /// Call after each entry, with what it says was heard. Takes a snapshot when one is due, and writes it once
  /// its version is heard, because a server that starts from a checkpoint cannot replay the reports before
  /// it.
  void applied(const StateMachine& state_machine, std::size_t entry_bytes, Version heard);

  /// Has one written at the next entry, heard or not.
  void request() { requested_ = true; }

  /// The newest that this process has written or read back whole. What was on disk before it counts for
  /// nothing.
  [[nodiscard]] std::optional<checkpoint::CheckpointFile> held() const;
  /// Whether too little space is left for the next checkpoint and the log.
  [[nodiscard]] bool disk_full() const;

 private:
  bool install(StateMachine& state_machine, const checkpoint::CheckpointFile& file);
  /// Bounds the replay at a restart, however fast the publishers are. It grows with the checkpoint, so that
  /// what is written to the log's disk stays in proportion to what is published.
  [[nodiscard]] std::uintmax_t log_worth_a_checkpoint() const;
  void write(checkpoint::Checkpoint checkpoint);
  void hold(const checkpoint::CheckpointFile& file);

  const settings::ServerConfig& config_;
  peers::FoldedLog& warnings_;
  ForEach for_each_;
  Instant last_started_;
  FeedTime last_stamp_;  ///< Of the last checkpoint begun or installed, if its lineage had one.
  std::size_t bytes_since_ = 0;
  std::optional<checkpoint::Checkpoint> unheard_;
  std::atomic<bool> requested_ = false;

  mutable std::mutex mutex_;
  std::optional<checkpoint::CheckpointFile> held_;
  std::uintmax_t held_bytes_ = 0;

  std::future<void> writing_;
};

}  // namespace kestrel::node
