// The thread that changes the state machine. It catches up, follows the log, and does what the failover core
// decides.
#pragma once

#include "server/failover/failover_core.h"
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
  failover::Observation observe();
  /// All but a claim or an append.
  void carry_out(const failover::Effects& effects);
  void resign();
  /// Takes up the current signing key, and judges whether terminals would follow this server.
  void review_rank();
  void follow_key(std::uint32_t current);
  void open_or_bar_forwarder();

  void handle(const sequencer::LogInbox::Delivered& delivered);
  void handle(const etcd_log::LogHead& head);
  void handle(sequencer::LogInbox::Trimmed trimmed);
  void apply(sequencer::Entry entry, std::size_t entry_bytes, Instant alive_at);

  bool clock_runs();
  void claim(const failover::Claim& order);
  void append(const failover::Append& order);
  void account(const failover::StageTimes& took);
  void publish_status();

  NodeContext& node_;
  std::atomic<bool> leaving_ = false;
  failover::NodeStatus status_;
  sequencer::FeedClock clock_;

  FeedTime last_reading_;
  FeedTime
      elapsed_;  ///< The sum of the times between entries. The readings may go back, and the stamps stall.

  Version marker_ = 0;                          ///< Caught up once this is applied. Later entries are fresh.
  bool left_behind_ = false;                    ///< The log has been trimmed past the state machine.
  std::optional<failover::FailoverCore> core_;  ///< It and `inbox_` exist while the log is followed.
  std::optional<sequencer::LogInbox> inbox_;
  std::optional<LeaderSession> session_;

  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace kestrel::node
