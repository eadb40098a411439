// Decides takeovers, handovers, admission and trimming. It owns no socket, thread or clock.
#pragma once

#include "server/etcd_log/replicated_log.h"
#include "server/failover/leadership.h"
#include "server/failover/lease_length.h"
#include "server/failover/trim_planner.h"

namespace kestrel::failover {

/// Lives for as long as its server follows the log without a break. Carry out each call's effects before the
/// next call.
class FailoverCore {
 public:
  /// The entries after `applied` are to come. `head` is the log's, as of `now`.
  FailoverCore(Settings settings, Base base, Version applied, const etcd_log::LogHead& head, Instant now);
  FailoverCore(const FailoverCore&) = delete;
  FailoverCore& operator=(const FailoverCore&) = delete;

  /// Call by next_step(), and after any news from the log.
  Effects step(const Observation& seen, Instant now);
  [[nodiscard]] Instant next_step() const { return next_step_; }
  void set_servers(std::vector<std::string> servers) { settings_.servers = std::move(servers); }
  /// A broadcaster's next entry is due at once.
  void hasten(Instant now) {
    if (leadership_) leadership_->hasten(now);
  }

  /// The log told of its epoch, or of a piece of a large entry.
  Effects head_seen(const etcd_log::LogHead& head, Instant now);
  Effects claim_ended(etcd_log::LogResult result, Instant now);
  Effects append_ended(etcd_log::LogResult result, std::size_t entry_bytes, Instant began, Instant now);
  /// For the entry that has just committed. The sender must fall silent kTakeoverTimeout after this time.
  [[nodiscard]] Instant lease_start() const { return lease_start_; }
  /// Call for every entry, in order.
  Effects applied(const AppliedEntry& entry, Instant now);
  /// As LinkHealth::slowed.
  void link_slowed(double factor) {
    for (LinkHealth& link : links_) link.slowed(factor);
  }
  /// Call when this server must not send, and before applying another server's entry.
  Effects resign();

  [[nodiscard]] ByChannel<Duration> unheard_for(Instant now) const;
  [[nodiscard]] bool asks_for_probes() const { return leadership_ && leadership_->asks_for_probes(); }
  [[nodiscard]] Duration takeover_timeout() const { return lease_of_last_; }

 private:
  /// Only committed versions are aired. So whatever its member of the log says, this server must not append.
  [[nodiscard]] bool behind_the_air() const { return sequencer::furthest_heard(watermarks_) > version_; }
  void watch_air(const Observation& seen, Instant now);
  std::optional<Version> plan_trim(const Observation& seen, Instant now);
  Effects step_as_broadcaster(const Observation& seen, Instant now);
  Effects step_as_standby(const Observation& seen, Instant now);
  [[nodiscard]] Instant claim_due(const Observation& seen) const;
  [[nodiscard]] std::optional<sequencer::Watermarks> beyond_replay() const;
  Effects lead(Instant now);

  Settings settings_;
  Base base_;
  Version version_;
  FeedTime stamp_;  ///< Of the last entry.
  Epoch applied_epoch_ = 0;
  Epoch epoch_;  ///< The latest known.
  std::string holder_;
  bool named_ = false;  ///< The last entry made this server its successor.
  Epoch claimed_ = 0;   ///< By a claim whose outcome may be unknown.
  bool ready_ = false;
  sequencer::Watermarks watermarks_;

  Instant last_sign_of_life_;
  Instant claim_not_before_;
  Instant newcomer_until_;
  Instant last_step_;
  Instant next_step_;
  Instant lease_start_;
  LeaseLength lease_;
  Duration lease_of_last_;         ///< The most that the last entry gave its broadcaster.
  std::vector<LinkHealth> links_;  ///< By channel.
  Slowdown slowdown_;
  Offers offers_;
  UplinkChoice uplinks_;
  TrimPlanner trims_;
  std::optional<Leadership> leadership_;
};

}  // namespace kestrel::failover
