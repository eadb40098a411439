#include "server/cluster/silent_voters.h"

namespace kestrel::cluster {

std::optional<std::size_t> SilentVoters::choose(const MemberStatuses& statuses, ServerSet voters,
                                                Instant now) {
  const bool one_is_stopping =
      std::ranges::any_of(statuses, [](const auto& each) { return each && each->stopping; });
  const Duration for_last_spare = one_is_stopping ? kStoppingPatience : kLastSparePatience;
  std::optional<std::size_t> chosen;
  std::size_t writers = 0;
  bool clogged = false;
  for (std::size_t server = 0; server < statuses.size(); ++server) {
    const std::optional<MemberStatus>& status = statuses[server];
    writers += voters[server] && status && status->writes ? 1 : 0;
    clogged = clogged || (status && status->clogged);
    // A member that runs and cannot write is replaced by its own supervisor.
    const bool idle = voters[server] && (!status || status->phase < Phase::kStarting);
    std::optional<Instant>& since = idle_since_.at(server);
    since = idle ? std::optional(since.value_or(now)) : std::nullopt;
    const Duration patience = voters.count() == 3 && !status ? for_last_spare : kPatience;
    if (since && now - *since >= patience && !chosen) chosen = server;
  }
  // A silent server's member may be running, and may be what gives the log its quorum.
  const bool spare = voters.count() > majority_of(statuses.size()) && writers >= majority_of(voters.count());
  return spare && !clogged ? chosen : std::nullopt;
}

}  // namespace kestrel::cluster
