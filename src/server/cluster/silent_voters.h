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
  /// For one of three voters that is silent. The two that are left could bear no failure until it had joined
  /// again, while a voter is of use as soon as it is back from a pause, a cut or a crash.
  static constexpr Duration kLastSparePatience = std::chrono::seconds(30);
  /// For that one while another is stopping, which may be for a reboot.
  static constexpr Duration kStoppingPatience = std::chrono::milliseconds(200);

  /// `statuses` were asked for at `now`, and hold the leader's own.
  std::optional<std::size_t> choose(const MemberStatuses& statuses, ServerSet voters, Instant now);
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
