// This server's time as the broadcaster: one epoch, in which it composes each entry of the log.
#pragma once

#include "server/failover/link_health.h"
#include "server/node/node_context.h"
#include "server/sequencer/feed_clock.h"
#include "server/sequencer/sequencer.h"

namespace kestrel::node {

/// Used by the engine's thread alone. Sending stops when it is destroyed.
class LeaderSession {
 public:
  LeaderSession(NodeContext& node, Epoch epoch, sequencer::FeedClock& clock,
                failover::LinkHealth& link_health);
  ~LeaderSession();
  LeaderSession(const LeaderSession&) = delete;
  LeaderSession& operator=(const LeaderSession&) = delete;

  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] Instant next_entry_due() const { return due_; }
  /// Why no batch is being committed. Empty if they are.
  [[nodiscard]] const std::string& refusing() const { return refusing_; }

  /// The next entry. The session must end unless it commits, and also if it names a successor.
  sequencer::Entry compose(bool leaving);
  /// Call once that entry has been applied. `began` is when its append started.
  void committed(Instant began);

 private:
  /// The committed controls, with whatever this server would change in them.
  [[nodiscard]] sequencer::Controls wanted_controls() const;
  /// Gives nothing while a heavy proposal is still being made on another thread.
  std::optional<sequencer::Proposal> proposal(const sequencer::Admission& admission);
  [[nodiscard]] std::string reason_to_refuse(const std::vector<peers::Heartbeat>& heartbeats) const;
  /// Empty to carry on.
  std::string successor(const std::vector<peers::Heartbeat>& heartbeats, bool leaving);
  [[nodiscard]] bool unheard_too_long(const std::vector<peers::Heartbeat>& heartbeats) const;
  void give_up_old_reports(FeedTime time);

  NodeContext& node_;
  Epoch epoch_;
  sequencer::FeedClock& clock_;
  failover::LinkHealth& link_health_;
  Instant due_;
  Duration interval_{};
  std::optional<Instant> last_began_;
  Version first_version_;
  std::string refusing_;
  ingest::LeaderInbox::Work work_;
  sequencer::Sequencer sequencer_;
  std::future<sequencer::Proposal> heavy_proposal_;  ///< While valid, `sequencer_` belongs to its thread.
};

/// The wall clock of each server that is in touch.
std::vector<FeedTime> walls_of(const std::vector<peers::Heartbeat>& heartbeats);

}  // namespace kestrel::node
