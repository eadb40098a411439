// Decides when a server writes a checkpoint.
#pragma once

#include "server/engine/gauges.h"
#include "server/engine/state_machine.h"

namespace kestrel::engine {

class CheckpointPlan {
 public:
  /// A lineage's first checkpoint comes after `first_share` of the usual time, or of the usual bytes. Each
  /// server has another share, so that they take turns from then on.
  CheckpointPlan(Duration interval, double first_share, Instant now)
      : interval_(interval), first_share_(first_share), last_started_(now) {}

  /// Call before the state machine is replaced, since two stores at once would double the memory.
  void drop_snapshot() { unheard_.reset(); }
  void installed(const StateMachine& state_machine) {
    last_stamp_ = state_machine.time_floor();
    share_ = last_stamp_ == FeedTime() ? first_share_ : 1;
  }
  /// Call after each entry, with what it says was heard. Takes a snapshot when one is due, and gives it once
  /// its version is heard, because a server that starts from a checkpoint cannot replay the reports before
  /// it. While `wanted` is set, the next one is given without that wait.
  std::optional<checkpoint::Snapshot> applied(StateMachine& state_machine, std::size_t entry_bytes,
                                              Version heard, std::atomic<bool>& wanted, const Gauges& gauges);

 private:
  Duration interval_;
  double first_share_;
  double share_ = 1;  ///< For the next one.
  Instant last_started_;
  FeedTime last_stamp_;  ///< Of the last checkpoint begun or installed, if its lineage had one.
  std::size_t bytes_since_ = 0;
  std::optional<checkpoint::Snapshot> unheard_;
};

}  // namespace kestrel::engine
