// This server's folder of checkpoints: writing them off the write path, and finding one to start from.
#pragma once

#include <future>

#include "server/engine/effects.h"
#include "server/engine/gauges.h"
#include "server/engine/state_machine.h"
#include "server/peers/folded_log.h"
#include "server/peers/peer_calls.h"

namespace kestrel::node {

/// The const functions are safe to call from any thread. The rest are for the one that runs the server's
/// core.
class Checkpointer {
 public:
  Checkpointer(const settings::ServerConfig& config, peers::FoldedLog& warnings, ForEach for_each);

  /// Installs the newest whole checkpoint on disk that the errand takes. Says whether there was one.
  bool load(engine::StateMachine& state_machine, const engine::LoadCheckpoint& errand);
  /// Installs a copy of the newest that the first of `servers` to give one holds.
  bool fetch(engine::StateMachine& state_machine, std::span<const std::string> servers,
             const std::stop_token& stop, const std::optional<etcd_log::LogHead>& log = {});
  /// Returns at once, unless the one before is still being written.
  void start_writing(checkpoint::Snapshot snapshot);

  /// The newest that this process has written or read back whole. What was on disk before it counts for
  /// nothing.
  [[nodiscard]] std::optional<checkpoint::CheckpointFile> held() const;
  /// How many could not be written.
  [[nodiscard]] std::uint64_t failures() const { return failures_; }
  /// Fills in what concerns the disk. It counts as full without the space for the next checkpoint and the
  /// log.
  void describe(engine::Gauges& gauges) const;

 private:
  bool install(engine::StateMachine& state_machine, const checkpoint::CheckpointFile& file,
               const std::optional<etcd_log::LogHead>& log);
  void write(checkpoint::Snapshot snapshot);
  /// Makes room for one more. Those of a later lineage than both `current` and the held one stay too.
  void keep_only_held(Lineage current = 0) const;
  void hold(const checkpoint::CheckpointFile& file);

  const settings::ServerConfig& config_;
  peers::FoldedLog& warnings_;
  ForEach for_each_;
  std::atomic<bool> busy_ = false;  ///< With writing one.
  std::atomic<std::uint64_t> failures_ = 0;

  mutable std::mutex mutex_;
  std::optional<checkpoint::CheckpointFile> held_;
  std::uintmax_t held_bytes_ = 0;

  std::future<void> writing_;
};

}  // namespace kestrel::node
