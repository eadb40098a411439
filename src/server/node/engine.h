// The thread that changes the state machine: it catches up, follows the log, takes over and appends.
#pragma once

#include "server/node/leader_session.h"
#include "server/sequencer/log_inbox.h"

namespace kestrel::node {

class Engine {
 public:
  explicit Engine(NodeContext& node);

  /// Hands over if another server is ready, and takes over no more. Safe to call from any thread.
  void leave() { leaving_ = true; }
  /// Throws whatever has stopped the thread, if anything has. The process must then end.
  void check() const;

 private:
  void run(const std::stop_token& stop);
  /// Gets a state from which the log can be followed. It may take several calls.
  void join(const std::stop_token& stop);
  void part_from_log(const std::string& reason);
  /// Call whenever the state machine may be of another lineage than before.
  void enter_lineage();
  void step();
  /// Takes up the current signing key, and judges whether terminals would follow this server.
  void review_rank();
  void follow_key(std::uint32_t current);
  void open_or_bar_forwarder();

  void handle(const sequencer::LogInbox::Delivered& delivered);
  void handle(const etcd_log::LogHead& head);
  void handle(sequencer::LogInbox::Trimmed trimmed);
  void apply(sequencer::Entry entry, std::size_t entry_bytes, Instant alive_at);

  [[nodiscard]] Instant takeover_due() const;
  bool clock_runs();
  void try_takeover();
  void begin_session(Epoch epoch);
  void append_entry();
  void account(const failover::StageTimes& took);
  void publish_status();

  NodeContext& node_;
  std::atomic<bool> leaving_ = false;
  failover::NodeStatus status_;
  sequencer::FeedClock clock_;
  failover::LinkHealth link_health_;

  etcd_log::LogHead head_;    ///< The latest epoch known, and its holder.
  Version marker_ = 0;        ///< Caught up once this is applied. Later entries are fresh.
  bool left_behind_ = false;  ///< The log has been trimmed past the state machine.
  Instant last_sign_of_life_;
  failover::StallGauge stalls_;  ///< By how much entries have been later than the report interval.
  std::string successor_;        ///< Named by the last entry.
  Epoch claimed_ = 0;            ///< The epoch of a takeover by this process whose outcome is unknown.
  std::optional<sequencer::LogInbox> inbox_;
  std::optional<LeaderSession> session_;

  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace kestrel::node
