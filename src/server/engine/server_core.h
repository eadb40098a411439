// Every decision of one server: it catches up, follows the log, takes over, and composes and applies entries.
// It owns no socket, thread or clock.
#pragma once

#include "server/engine/checkpoint_plan.h"
#include "server/engine/effects.h"
#include "server/engine/leader_session.h"
#include "server/failover/failover_core.h"
#include "server/sequencer/log_inbox.h"

namespace kestrel::engine {

/// One thread makes every call, and carries out each call's effects before the next. A call does at most one
/// long piece of work, such as planning or applying a version, and what depends on the time after it waits
/// for the next call.
class ServerCore {
 public:
  /// `node` must outlive it.
  ServerCore(SharedParts& node, Instant now);
  ServerCore(const ServerCore&) = delete;
  ServerCore& operator=(const ServerCore&) = delete;

  /// Call by next_step(). `log_has_news` says that the log has delivered more than hear() has been given.
  /// Throws if the server cannot go on.
  Effects step(const Gauges& gauges, bool log_has_news);
  [[nodiscard]] Instant next_step() const;

  /// Whether hear() may be called now. A step is then due at once.
  [[nodiscard]] bool takes_news() const { return failover_ && !applied_ && !composing(); }
  Effects hear(const sequencer::LogInbox::Event& event, Instant now);

  Effects checkpoint_loaded(bool loaded, Instant now);
  Effects checkpoint_fetched(bool fetched, Instant now);
  Effects marker_written(const std::optional<etcd_log::LogHead>& head, Instant now);
  Effects claim_ended(etcd_log::LogResult result, Instant now);
  Effects append_ended(etcd_log::LogResult result, Instant began, Instant now);

  /// The last call. It stops sending, and answers every batch.
  void stop(Instant now) { part_from_log("the server is stopping", now); }

 private:
  /// An entry on its way through the log and into the state machine.
  struct Passing {
    sequencer::Entry entry;
    std::size_t bytes = 0;
    std::optional<failover::StageTimes> took;  ///< If it is this server's own.
    Instant stage_began;
    std::vector<FlatChanges> decoded;
  };

  [[nodiscard]] bool composing() const { return session_ && session_->composing(); }
  Effects conclude(Instant now);

  /// Goes on from a marker, once the state machine is as near to it as this server's disk allows.
  void join(Instant now);
  [[nodiscard]] FetchCheckpoint sources(Instant now) const;
  void part_from_log(const std::string& reason, Instant now);
  /// Call whenever the state machine may be of another lineage than before.
  void enter_lineage(Instant now);

  void decide(const Gauges& gauges, bool log_has_news);
  /// Only a sender knows when its pages have aired. The others take its word.
  void review_reairing(sequencer::Watermarks watermarks, Instant now);
  failover::Observation observe(std::span<const peers::Heartbeat> heartbeats);
  /// All but a claim or an append.
  void carry_out(const failover::Effects& effects);
  void resign();
  /// Takes up the current signing key, and judges whether terminals would follow this server.
  void review_rank(std::span<const peers::Heartbeat> heartbeats, Instant now);
  void follow_key(std::uint32_t current);
  void open_or_bar_forwarder();

  void handle(const sequencer::LogInbox::Delivered& delivered, Instant now);
  void handle(const etcd_log::LogHead& head, Instant now);
  void handle(sequencer::LogInbox::Trimmed trimmed, Instant now);
  /// It then moves to `applied_`.
  void apply(Passing& passing, Instant alive_at);
  void finish_applying(const Gauges& gauges);

  void claim(const failover::Claim& order, std::span<const peers::Heartbeat> heartbeats, Instant now);
  void append_if_composed(const Gauges& gauges);
  void account(const failover::StageTimes& took);
  void publish_status(Instant now);

  SharedParts& node_;
  Effects effects_;  ///< Of the present call.
  failover::NodeStatus status_;
  sequencer::FeedClock clock_;
  CheckpointPlan checkpoints_;
  sequencer::LoggedWrites logged_writes_;

  std::uint64_t rate_ =
      node_.transmitter.rate_bits_per_second();  ///< By which `failover_` times the reports.
  FeedTime last_reading_;
  /// The sum of the times between entries. The readings may go back, and the stamps stall.
  FeedTime elapsed_;

  Instant join_at_;
  std::optional<etcd_log::LogHead> marker_;  ///< Caught up once this is applied. Later entries are fresh.
  bool left_behind_ = false;                 ///< The log has been trimmed past the state machine.
  std::optional<failover::FailoverCore> failover_;  ///< It exists while the log is followed.
  std::optional<LeaderSession> session_;
  Instant composing_since_;
  Duration last_append_{};
  std::optional<Passing> appending_;
  std::optional<Passing> applied_;  ///< Until the step after it, which knows how long that took.
};

}  // namespace kestrel::engine
