// Which voter etcd's leader takes off the voters, without I/O. A voter that does nothing still counts in
// every quorum, so one more restart would stop the feed. model/voters.pml checks that any removal is safe.
#pragma once

#include <algorithm>
#include <array>

#include "server/cluster/member_status.h"

namespace kestrel::cluster {

class SilentVoters {
 public:
  /// Longer than a stall or a quick restart, since a server that has been removed must copy the log again.
  static constexpr Duration kPatience = std::chrono::seconds(3);
  /// For one of three voters that may only be paused or cut off. The two that are left could bear no failure
  /// until it had joined again, while a voter is of use as soon as it is back.
  static constexpr Duration kLastSparePatience = std::chrono::seconds(30);
  /// For one of three servers that is known not to work. Its member never votes again, and until it has been
  /// removed the feed bears no restart.
  static constexpr Duration kHaltedPatience = std::chrono::milliseconds(200);

  /// `statuses` were asked for at `now`, and hold the leader's own. `halted` are silent, and known not to
  /// work.
  std::optional<std::size_t> choose(const MemberStatuses& statuses, ServerSet voters, Instant now,
                                    ServerSet halted = {});
  /// Until it has, the next choice is nobody, and needs no word of clogged links.
  [[nodiscard]] bool has_suspects() const {
    return std::ranges::any_of(idle_since_, &std::optional<Instant>::has_value);
  }
  /// Another server hears this one, so only the link between it and the leader is cut.
  void pardon(std::size_t server) { idle_since_.at(server).reset(); }

 private:
  std::array<std::optional<Instant>, ServerSet().size()> idle_since_;
};

}  // namespace kestrel::cluster
