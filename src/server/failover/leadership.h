// The decisions of one epoch's broadcaster: what to admit, when to replay, and when to hand over to whom.
#pragma once

#include "server/etcd_log/slow_spell.h"
#include "server/failover/failover_types.h"

namespace kestrel::failover {

/// The other servers' names, starting with the one after `name` and wrapping round.
std::vector<std::string> servers_after(std::vector<std::string> servers, const std::string& name);
/// Whether a server whose commits take this long holds the feed back, where `other` would not.
bool much_slower(Duration commit_time, const ServerView& other);

class Leadership {
 public:
  /// The first two must outlive it.
  Leadership(const Settings& settings, LinkHealth& link, Instant now)
      : settings_(settings), link_(link), entry_due_(now) {}

  [[nodiscard]] Instant entry_due() const { return entry_due_; }
  /// Call once the entry is due. It is over if the effects name a successor.
  Effects next_entry(const Observation& seen, Instant now);
  void committed(std::size_t entry_bytes, Duration took);
  /// Its entry has been applied, and lets it send until `lease_end`. Says whether that was its first.
  bool renew(Instant lease_end, Instant now);

 private:
  /// Silence says nothing about the link while this server does not send.
  void excuse_lapse(Instant now);
  [[nodiscard]] std::string refusal(const Observation& seen, Instant now) const;
  /// Empty to carry on.
  [[nodiscard]] std::string successor(const Observation& seen, bool unheard) const;
  /// The next in line of those that are ready, passing over any with a slow log.
  [[nodiscard]] const ServerView* fittest(const Observation& seen) const;
  [[nodiscard]] bool holds_feed_back(const Observation& seen) const;

  const Settings& settings_;
  LinkHealth& link_;
  Instant entry_due_;
  std::optional<Instant> lease_end_;
  etcd_log::SlowSpell slow_spell_;
  Duration commit_time_{};
};

}  // namespace kestrel::failover
