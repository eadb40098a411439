#include "server/cluster/member_removal.h"

#include "server/cluster/member_start.h"

namespace kestrel::cluster {

bool MemberRemoval::remove(etcd_log::EtcdClient& leader, etcd_log::MemberId member,
                           std::size_t voters_to_leave) {
  const std::scoped_lock lock(mutex_);
  // Once this write is applied, so is any earlier removal whose call timed out.
  if (!leader.probe(kMembershipTimeout)) return false;
  const auto status = leader.status(kMembershipTimeout);
  if (!status || status->leader() != status->header().member_id()) return false;
  const auto members = leader.members(kMembershipTimeout).value_or(etcd::MemberListResponse());
  const auto found = std::ranges::find(members.members(), member, &etcd::Member::id);
  if (found == members.members().end()) return false;
  const bool is_needed = count_voters(members) <= std::max(voters_to_leave, kFewestVoters);
  if ((is_needed && !found->is_learner()) || !leader.remove(member, kMembershipTimeout)) return false;
  // A disk learns that a removal is committed only along with the next entry.
  leader.probe(kMembershipTimeout / 4);
  return true;
}

}  // namespace kestrel::cluster
