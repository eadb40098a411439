// The decisions of one epoch's broadcaster: what to admit, when to replay, and when to hand over to whom.
#pragma once

#include <functional>
#include <map>

#include "server/etcd_log/slow_spell.h"
#include "server/failover/failover_types.h"
#include "server/failover/probation.h"
#include "server/failover/uplink_choice.h"

namespace kestrel::failover {

/// The other servers' names, starting with the one after `name` and wrapping round.
std::vector<std::string> servers_after(std::vector<std::string> servers, const std::string& name);
/// Whether a server whose commits take this long holds the feed back, where `other` would not.
bool much_slower(Duration commit_time, const ServerView& other);

/// Lower is better.
std::tuple<bool, std::size_t, int> shortfall(const Observation& seen, const ServerView& server);

/// Tells a log that has just become slow, after a long time without a slow commit, from one that often is.
class Slowdown {
 public:
  void note(Duration commit_time, Instant now) {
    if (commit_time <= etcd_log::kSlowCommit) return;
    if (!last_slow_ || now - *last_slow_ > kCalm) onset_ = now;
    last_slow_ = now;
  }
  [[nodiscard]] bool is_sudden(Instant now) const { return now - onset_ < kSudden; }

 private:
  static constexpr Duration kCalm = std::chrono::seconds(10);
  static constexpr Duration kSudden = std::chrono::seconds(3);

  std::optional<Instant> last_slow_;
  Instant onset_;
};

/// Remembers the servers that were given the air for reaching more destinations, and did not keep it. They
/// may go unheard or be too busy, which no probe shows.
class Offers {
 public:
  void made_to(const std::string& name, Instant now) { last_ = {name, now}; }
  /// Call as the broadcaster. Judges the last offer, if the air has come back since.
  void review(const Observation& seen, Instant now);
  [[nodiscard]] bool may_go_to(const std::string& name, Instant now) const;

 private:
  std::optional<std::pair<std::string, Instant>> last_;
  std::map<std::string, Probation> probations_;
};

class Leadership {
 public:
  /// The first five must outlive it.
  Leadership(const Settings& settings, std::vector<LinkHealth>& links, const Slowdown& slowdown,
             Offers& offers, const UplinkChoice& uplinks, Instant now)
      : settings_(settings),
        links_(links),
        slowdown_(slowdown),
        offers_(offers),
        uplinks_(uplinks),
        began_(now),
        entry_due_(now),
        last_hopeless_(now) {}

  [[nodiscard]] Instant entry_due() const { return entry_due_; }
  void hasten(Instant now) { entry_due_ = std::min(entry_due_, now); }
  [[nodiscard]] bool asks_for_probes() const { return asking_since_.has_value(); }
  /// Call once the entry is due. It is over if the effects name a successor.
  Effects next_entry(const Observation& seen, Instant now);
  void committed(std::size_t entry_bytes, Duration took);
  /// Its entry has been applied, and lets it send until `lease_end`. Says whether that was its first.
  bool renew(Instant lease_end, Instant now);

 private:
  /// Silence says nothing about the link while this server does not send. Each lapse also puts off any
  /// replay, so a server that goes on lapsing, or makes no packets, while its reports are late is itself to
  /// blame.
  void excuse_lapse(Instant now);
  /// A stranded server knows why it is not heard, so it waits for a standby's probes to pass.
  void excuse_stranding(const Observation& seen, Instant now);
  void sending_from(Instant now);
  void ask_for_probes(const Observation& seen, Instant now);
  /// Orders the replays that are due. Gives the server to which this one must hand over for going unheard.
  std::string judge_channels(const Observation& seen, Instant now, Effects& effects);
  /// The monitors get nothing until a witness reads, so they cannot show that a fade beyond them has ended.
  void replay_for_witnesses(const Observation& seen, Instant now, Effects& effects);
  [[nodiscard]] std::string refusal(const Observation& seen, ChannelIndex channel, Instant now) const;
  void refuse(const Observation& seen, Instant now, Append& entry) const;
  [[nodiscard]] bool asked_long_ago(Instant now) const;
  /// One with a slow log waits until the others' probes have had their time.
  [[nodiscard]] bool is_candidate(const Observation& seen, const ServerView& peer, Instant now) const;
  /// A server that is heard, or else one of which nothing can be known. Empty if there is none.
  [[nodiscard]] std::string successor_when_unheard(const Observation& seen, Instant now) const;
  /// One whose uplink would have delivered more, if any.
  [[nodiscard]] const ServerView* better_heard(const Observation& seen, Instant now) const;
  /// For reasons that are not the air's. Empty to carry on.
  [[nodiscard]] std::string successor(const Observation& seen) const;
  /// The next in line of those that `suit`, passing over any with a slow log, a lossy uplink or more failing
  /// destinations.
  [[nodiscard]] const ServerView* fittest(
      const Observation& seen, const std::function<bool(const ServerView&)>& suits = nullptr) const;
  /// Those that could take over, from the one after this server.
  [[nodiscard]] std::vector<const ServerView*> in_line(const Observation& seen) const;
  /// The others may be well and only their heartbeats cut off. A lone server starts a new epoch.
  [[nodiscard]] std::string next_unseen(const Observation& seen) const;
  /// The one that would be heard at more destinations than this server is, if any.
  [[nodiscard]] const ServerView* furthest_reaching(const Observation& seen, Instant now) const;
  void compare_logs(const Observation& seen, Instant now);

  const Settings& settings_;
  std::vector<LinkHealth>& links_;  ///< By channel.
  const Slowdown& slowdown_;
  Offers& offers_;
  const UplinkChoice& uplinks_;
  Instant began_;
  Instant entry_due_;
  Instant last_hopeless_;  ///< When it was last not stranded, or every other server was too.
  std::optional<Instant> lease_end_;
  Instant unbroken_since_;  ///< It has sent without a pause.
  std::optional<Instant> asking_since_;
  Instant last_doubt_;
  ByChannel<Probation> witness_replays_{};  ///< Ever further apart, so that a long one can finish.
  etcd_log::SlowSpell slow_spell_;
  Duration commit_time_{};
  std::optional<Instant> slower_since_;  ///< Than the fittest other server's log, without a break.
  bool holds_feed_back_ = false;
  std::optional<Instant> first_late_lapse_;  ///< Since its reports were last heard in time.
  bool waited_for_log_ = false;  ///< For much of a lease, in its last commit, as a successor might have too.
  bool sender_is_held_up_ = false;
  bool too_busy_to_send_ = false;
};

}  // namespace kestrel::failover
