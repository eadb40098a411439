#include "server/cluster/member_removal.h"

#include "server/cluster/member_start.h"

namespace kestrel::cluster {

bool MemberRemoval::remove(etcd_log::EtcdClient& leader, etcd_log::MemberId member,
                           std::optional<std::size_t> voters_to_leave) {
  const std::scoped_lock lock(mutex_);
  // Once this write is applied, so is any earlier removal whose call timed out.
  if (!leader.probe(kMembershipTimeout)) return false;
  const auto status = leader.status(kMembershipTimeout);
  if (!status || status->leader() != status->header().member_id()) return false;
  const auto members = leader.members(kMembershipTimeout).value_or(etcd::MemberListResponse());
  const auto found = std::ranges::find(members.members(), member, &etcd::Member::id);
  if (found == members.members().end()) return false;
  if (!found->is_learner()) {
    if (count_voters(members) <= std::max(voters_to_leave.value_or(0), kFewestVoters)) return false;
    const Generation generation = status_.core()->memory().generation;
    const Warning warning{generation, {status->header().term(), status->applied_index()}, member};
    if (voters_to_leave && !warn_enough(members, warning)) return false;
  }
  if (!leader.remove(member, kMembershipTimeout)) return false;
  // A disk learns that a removal is committed only along with the next entry.
  leader.probe(kMembershipTimeout / 4);
  return true;
}

bool MemberRemoval::warn_enough(const etcd::MemberListResponse& members, const Warning& warning) {
  std::vector<std::future<std::optional<MemberStatus>>> answers;
  for (const etcd::Member& member : members.members()) {
    if (member.is_learner() || member.id() == warning.member) continue;
    answers.push_back(
        std::async(std::launch::async, [&] { return others_.ask(member.name(), kAskTimeout / 2, warning); }));
  }
  std::size_t warned = 0;
  for (auto& answer : answers)
    warned += answer.get().value_or(MemberStatus()).phase == Phase::kVoting ? 1 : 0;
  // A former server's own vote may be needed for its removal. Half of the voters meet every majority of a
  // list that had it.
  const config::ServerList list = status_.get().list;
  const etcd::Member* stray = find_stray(members, {.members = list.servers, .revision = list.revision});
  const bool has_left = stray != nullptr && stray->id() == warning.member;
  return 2 * warned >= count_voters(members) + (has_left ? 0 : 1);
}

}  // namespace kestrel::cluster
