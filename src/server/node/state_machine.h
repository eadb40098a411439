// This server's copy of the committed state. Every server applies the same entries to it.
#pragma once

#include <shared_mutex>

#include "server/checkpoint/checkpoint.h"
#include "server/sequencer/server_state.h"
#include "server/uplink/transmitter.h"

namespace kestrel::node {

/// One thread changes it and may use all of it. Other threads may call read() and schema() alone.
class StateMachine {
 public:
  StateMachine(uplink::Transmitter& transmitter, ForEach for_each)
      : transmitter_(transmitter), for_each_(std::move(for_each)) {}
  ~StateMachine() { clear(); }
  StateMachine(const StateMachine&) = delete;
  StateMachine& operator=(const StateMachine&) = delete;

  void clear();
  /// Throws FormatError if the checkpoint's server state cannot be read.
  void install(checkpoint::Checkpoint checkpoint);
  /// The Broadcaster falls silent kTakeoverTimeout after `alive_at`, unless another entry follows.
  void apply(const sequencer::Entry& entry, Instant alive_at);
  [[nodiscard]] checkpoint::Checkpoint snapshot() const;

  [[nodiscard]] bool loaded() const { return state_ != nullptr; }
  [[nodiscard]] Lineage lineage() const { return state_->lineage; }
  [[nodiscard]] Version version() const { return state_->store.version(); }
  [[nodiscard]] FeedTime time() const { return state_->time; }
  /// Whether it is still at the checkpoint from which its lineage begins.
  [[nodiscard]] bool starts_lineage() const { return server_state_.starts_lineage; }
  /// What the next stamp must pass. A new lineage starts time afresh, whatever the old one's last stamp was.
  [[nodiscard]] FeedTime time_floor() const { return starts_lineage() ? FeedTime() : time(); }
  /// The version of the checkpoint that was installed. Its report and earlier ones cannot be replayed.
  [[nodiscard]] Version base() const { return base_; }
  [[nodiscard]] const store::Store& store() const { return state_->store; }
  [[nodiscard]] const sequencer::RetryTable& retries() const { return server_state_.retries; }
  [[nodiscard]] const sequencer::Controls& controls() const { return server_state_.controls; }
  [[nodiscard]] const std::vector<std::string>& silent_publishers() const {
    return server_state_.silent_publishers;
  }

  /// Gives null if nothing is loaded.
  void read(const std::function<void(const store::Store*)>& reader) const;
  [[nodiscard]] std::shared_ptr<const Schema> schema() const;

 private:
  void publish_schema();

  uplink::Transmitter& transmitter_;
  ForEach for_each_;
  mutable std::shared_mutex store_mutex_;
  std::unique_ptr<checkpoint::Checkpoint> state_;
  Version base_ = 0;
  sequencer::ServerState server_state_;
  Changes changes_;

  mutable std::mutex schema_mutex_;
  std::shared_ptr<const Schema> schema_;
};

}  // namespace kestrel::node
