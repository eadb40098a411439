#include "server/cluster/roll_call.h"

#include <spdlog/spdlog.h>

#include "base/os/clock.h"
#include "server/cluster/member_start.h"

namespace kestrel::cluster {

void RollCall::take(etcd_log::EtcdClient& leader, Instant began) {
  const auto voters_now = [&] {
    return leader.members(kMembershipTimeout).value_or(etcd::MemberListResponse());
  };
  const etcd::MemberListResponse members = voters_now();
  if (const etcd::Member* stray = find_stray(members, settings_))
    return remove_stray(leader, members, *stray);
  if (count_voters(members) <= majority_of(settings_.members.size())) {
    // The call carries the list, for a server whose own addresses for the others are all out of date.
    if (settings_.revision > 0) links_.ask_all();
    return forget();
  }
  const MemberStatuses statuses = links_.ask_all(kAskTimeout, rule_.has_suspects());
  ServerSet voters = voters_of({members}, settings_).latest;
  std::optional<ServerSet> heard;
  // A site's servers fall silent together, and the feed cannot bear a restart until all of them are removed.
  while (const std::optional<std::size_t> chosen = rule_.choose(statuses, voters, began)) {
    if (!heard) heard = heard_by_others(voters, statuses);
    if ((*heard)[*chosen]) return rule_.pardon(*chosen);
    // The choice counted on these very voters, and a joiner may have changed them since.
    if (!leader.probe(kMembershipTimeout) || count_voters(voters_now()) != voters.count()) return;
    if (!remove_and_settle(leader, find_member(members, settings_, *chosen)->id())) return;
    spdlog::warn("log: {} no longer votes, and will join again when it can", settings_.members[*chosen].name);
    voters.reset(*chosen);
  }
}

void RollCall::remove_stray(etcd_log::EtcdClient& leader, const etcd::MemberListResponse& members,
                            const etcd::Member& stray) {
  forget();
  const auto is_clogged = [](const std::optional<MemberStatus>& each) { return each && each->clogged; };
  if (std::ranges::any_of(links_.ask_all(kAskTimeout, true), is_clogged)) return;
  // One voter must never be left to commit alone.
  if (stray.is_learner() || count_voters(members) > majority_of(settings_.members.size()))
    remove_and_settle(leader, stray.id());
}

ServerSet RollCall::heard_by_others(ServerSet voters, const MemberStatuses& statuses) {
  std::vector<std::pair<std::size_t, std::future<bool>>> answers;
  for (std::size_t silent = 0; silent < statuses.size(); ++silent) {
    if (!voters[silent] || statuses[silent]) continue;
    for (std::size_t server = 0; server < statuses.size(); ++server) {
      if (server == settings_.self || !statuses[server]) continue;
      answers.emplace_back(
          silent, std::async(std::launch::async, [=, this] { return links_.hears(server, silent); }));
    }
  }
  ServerSet heard;
  for (auto& [silent, answer] : answers) heard[silent] = answer.get() || heard[silent];
  return heard;
}

}  // namespace kestrel::cluster
