// This server's time as the broadcaster: one epoch, in which it composes each entry of the log.
#pragma once

#include "server/failover/failover_types.h"
#include "server/node/node_context.h"
#include "server/sequencer/feed_clock.h"
#include "server/sequencer/sequencer.h"

namespace kestrel::node {

/// Used by the engine's thread alone. Sending stops when it is destroyed.
class LeaderSession {
 public:
  LeaderSession(NodeContext& node, Epoch epoch, sequencer::FeedClock& clock);
  ~LeaderSession();
  LeaderSession(const LeaderSession&) = delete;
  LeaderSession& operator=(const LeaderSession&) = delete;

  /// Why no batch is being committed. Empty if they are.
  [[nodiscard]] const std::string& refusing() const { return refusing_; }

  /// The next entry. The session must end unless it commits, and also if it names a successor.
  sequencer::Entry compose(const failover::Append& order);
  /// Starts to send, or goes back, from the report after `version`.
  void send_after(Version version);
  /// Whom the operator wants it to hand over to, if anybody. Empty text leaves the choice open.
  std::optional<std::string> asked_successor();

 private:
  /// The committed controls, with whatever this server would change in them.
  [[nodiscard]] sequencer::Controls wanted_controls() const;
  /// Gives nothing while a heavy proposal is still being made on another thread.
  std::optional<sequencer::Proposal> proposal(const sequencer::Admission& admission);

  NodeContext& node_;
  Epoch epoch_;
  sequencer::FeedClock& clock_;
  std::string refusing_;
  ingest::LeaderInbox::Work work_;
  sequencer::Sequencer sequencer_;
  std::future<sequencer::Proposal> heavy_proposal_;  ///< While valid, `sequencer_` belongs to its thread.
};

}  // namespace kestrel::node
