// The leader's regular look at the other supervisors, which takes silent and former servers off the voters.
#pragma once

#include "server/cluster/member_removal.h"

namespace kestrel::cluster {

class RollCall {
 public:
  RollCall(const ClusterSettings& settings, SupervisorLinks& links, OwnStatus& status, MemberRemoval& removal)
      : settings_(settings), links_(links), status_(status), removal_(removal) {}

  /// Call often while `leader` leads an open log. Silence counts from `began`, when its last write did.
  void take(etcd_log::EtcdClient& leader, Instant began);
  /// Whether one of those voters is silent, and keeps its vote for long unless another server is stopping.
  bool keeps_silent_spare(ServerSet voters);
  /// Call when this member does not lead.
  void forget() { compared_at_.reset(); }

 private:
  void remove_stray(etcd_log::EtcdClient& leader, const etcd::Member& stray);
  /// For each server, which of `sought` it hears.
  std::vector<ServerSet> heard_by_others(const MemberStatuses& statuses, ServerSet sought);
  /// A server that cannot reach the leader holds nothing, so a voter that hears more of them should lead.
  void yield_to_better_linked(etcd_log::EtcdClient& leader, const etcd::MemberListResponse& members,
                              const MemberStatuses& statuses, Instant now);

  const ClusterSettings& settings_;
  SupervisorLinks& links_;
  OwnStatus& status_;
  MemberRemoval& removal_;
  std::optional<Instant> compared_at_;  ///< When it last heard everybody, or asked whom the others hear.
};

}  // namespace kestrel::cluster
