// The thread that changes the replica: it catches up, follows the log, takes over, and appends as
// broadcaster.
#pragma once

#include "server/log_inbox.h"
#include "server/term.h"

namespace kestrel::server {

class Engine {
 public:
  explicit Engine(Station& station);

  /// Hands over if another server is ready, and takes over no more. Safe to call from any thread.
  void leave() { leaving_ = true; }
  /// Throws whatever has stopped the thread, if anything has. The process must then end.
  void check() const;

 private:
  void run(const std::stop_token& stop);
  /// Gets a state from which the log can be followed. It may take several calls.
  void join(const std::stop_token& stop);
  void part_from_log(const std::string& reason);
  /// Call whenever the replica may be of another lineage than before.
  void enter_lineage();
  void step();
  /// Takes up the current signing key, and judges whether terminals would follow this server.
  void review_rank();
  void follow_key(std::uint32_t current);
  void open_or_bar_desk();

  void handle(const LogInbox::Delivered& delivered);
  void handle(const LogHead& head);
  void handle(LogInbox::Trimmed trimmed);
  void apply(Entry entry, std::size_t entry_bytes, Instant alive_at);

  [[nodiscard]] Instant takeover_due() const;
  bool clock_runs();
  void try_takeover();
  void begin_term(Epoch epoch);
  void append_entry();
  void account(const StageTimes& took);
  void publish_standing();

  Station& station_;
  std::atomic<bool> leaving_ = false;
  Standing standing_;
  FeedClock clock_;
  Audibility audibility_;

  LogHead head_;              ///< The latest epoch known, and its holder.
  Version marker_ = 0;        ///< Caught up once this is applied. Later entries are fresh.
  bool left_behind_ = false;  ///< The log has been trimmed past the replica.
  Instant last_sign_of_life_;
  StallGauge stalls_;      ///< By how much entries have been later than the report interval.
  std::string successor_;  ///< Named by the last entry.
  Epoch claimed_ = 0;      ///< The epoch of a takeover by this process whose outcome is unknown.
  std::optional<LogInbox> inbox_;
  std::optional<Term> term_;

  std::atomic<bool> failed_ = false;
  std::exception_ptr failure_;
  std::jthread thread_;
};

}  // namespace kestrel::server
