// The leader's regular look at the other supervisors, which takes silent and former servers off the voters.
#pragma once

#include "server/cluster/silent_voters.h"
#include "server/cluster/supervisor_link.h"

namespace kestrel::cluster {

class RollCall {
 public:
  RollCall(const ClusterSettings& settings, SupervisorLinks& links) : settings_(settings), links_(links) {}

  /// Call often while `leader` leads an open log. Silence counts from `began`, when its last write did.
  void take(etcd_log::EtcdClient& leader, Instant began);
  /// Call when it does not, since a server may come and go unseen meanwhile.
  void forget() { rule_ = {}; }

 private:
  void remove_stray(etcd_log::EtcdClient& leader, const etcd::MemberListResponse& members,
                    const etcd::Member& stray);
  /// Of the voters that are silent here.
  ServerSet heard_by_others(ServerSet voters, const MemberStatuses& statuses);

  const ClusterSettings& settings_;
  SupervisorLinks& links_;
  SilentVoters rule_;
};

}  // namespace kestrel::cluster
