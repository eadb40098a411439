#include "server/cluster/roll_call.h"

#include <spdlog/spdlog.h>

#include "base/os/clock.h"
#include "server/cluster/member_start.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kComparisonInterval = std::chrono::seconds(4);

ServerSet answering(const MemberStatuses& statuses) {
  ServerSet servers;
  for (std::size_t server = 0; server < statuses.size(); ++server)
    servers[server] = statuses[server].has_value();
  return servers;
}

}  // namespace

void RollCall::take(etcd_log::EtcdClient& leader, Instant began) {
  const auto members = leader.members(kMembershipTimeout).value_or(etcd::MemberListResponse());
  if (const etcd::Member* stray = find_stray(members, settings_)) return remove_stray(leader, *stray);
  // The call carries the list, for a server whose own addresses for the others are all out of date.
  const bool has_suspects = status_.core()->silent_voters().has_suspects();
  const MemberStatuses statuses = links_.ask_all(kAskTimeout, has_suspects);
  ServerSet voters = voters_of({members}, settings_).latest;
  std::vector<ServerSet> heard;
  const auto choose = [&] { return status_.core()->silent_voters().choose(statuses, voters, began); };
  // A site's servers fall silent together, and the feed cannot bear a restart until all of them are removed.
  while (const std::optional<std::size_t> chosen = choose()) {
    if (heard.empty()) heard = heard_by_others(statuses, voters & ~answering(statuses));
    if (std::ranges::any_of(heard, [&](ServerSet each) { return each.test(*chosen); })) {
      status_.core()->silent_voters().pardon(*chosen);
      break;
    }
    // The choice counted on these very voters, and a joiner may have changed them since.
    if (!removal_.dismiss(leader, find_member(members, settings_, *chosen)->id(), voters.count() - 1)) return;
    spdlog::warn("log: {} no longer votes, and will join again when it can", settings_.members[*chosen].name);
    voters.reset(*chosen);
  }
  yield_to_better_linked(leader, members, statuses, began);
}

bool RollCall::keeps_silent_spare(ServerSet voters) {
  if (voters.count() != 3 || majority_of(settings_.members.size()) >= voters.count()) return false;
  return (voters & ~answering(links_.ask_all())).count() == 1;
}

void RollCall::remove_stray(etcd_log::EtcdClient& leader, const etcd::Member& stray) {
  forget();
  status_.core()->silent_voters() = {};
  const auto is_clogged = [](const std::optional<MemberStatus>& each) { return each && each->clogged; };
  if (std::ranges::any_of(links_.ask_all(kAskTimeout, true), is_clogged)) return;
  removal_.dismiss(leader, stray.id(), majority_of(settings_.members.size()));
}

void RollCall::yield_to_better_linked(etcd_log::EtcdClient& leader, const etcd::MemberListResponse& members,
                                      const MemberStatuses& statuses, Instant now) {
  const ServerSet here = answering(statuses);
  if (here.count() == statuses.size() || !compared_at_) compared_at_ = now;
  if (now - *compared_at_ < kComparisonInterval) return;
  compared_at_ = now;
  const std::vector<ServerSet> heard = heard_by_others(statuses, ServerSet().set());
  for (std::size_t server = 0; server < statuses.size(); ++server) {
    const etcd::Member* member = find_member(members, settings_, server);
    if (heard[server].count() <= here.count() || !statuses[server]->writes || statuses[server]->damaged ||
        member == nullptr)
      continue;
    spdlog::warn("log: {} reaches more servers than this one, so it is to lead etcd",
                 settings_.members[server].name);
    if (leader.move_leader(member->id(), kAskTimeout / 2)) return;
  }
}

std::vector<ServerSet> RollCall::heard_by_others(const MemberStatuses& statuses, ServerSet sought) {
  std::vector<std::tuple<std::size_t, std::size_t, std::future<bool>>> answers;
  for (std::size_t server = 0; server < statuses.size(); ++server) {
    for (std::size_t other = 0; other < statuses.size(); ++other) {
      if (server == settings_.self || !statuses[server] || !sought[other]) continue;
      answers.emplace_back(server, other,
                           std::async(std::launch::async, [=, this] { return links_.hears(server, other); }));
    }
  }
  std::vector<ServerSet> heard(statuses.size());
  for (auto& [server, other, answer] : answers) heard[server][other] = answer.get();
  return heard;
}

}  // namespace kestrel::cluster
