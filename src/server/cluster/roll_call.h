// The leader's regular look at the other supervisors, which takes silent and former servers off the voters.
#pragma once

#include "server/cluster/silent_voters.h"
#include "server/cluster/supervisor_link.h"

namespace kestrel::cluster {

class RollCall {
 public:
  RollCall(const ClusterSettings& settings, SupervisorLinks& links) : settings_(settings), links_(links) {}

  /// Call often while `leader` leads an open log.
  void take(etcd_log::EtcdClient& leader);
  /// Call when it does not, since a server may come and go unseen meanwhile.
  void forget() { rule_ = {}; }

 private:
  void remove_stray(etcd_log::EtcdClient& leader, const etcd::MemberListResponse& members,
                    const etcd::Member& stray);
  bool is_heard_by_another(std::size_t silent, const MemberStatuses& statuses);

  const ClusterSettings& settings_;
  SupervisorLinks& links_;
  SilentVoters rule_;
};

}  // namespace kestrel::cluster
