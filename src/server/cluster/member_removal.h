// The one way in which a member leaves etcd's list.
#pragma once

#include <mutex>

#include "server/cluster/list_keeper.h"

namespace kestrel::cluster {

/// etcd cannot make a removal conditional. So only its leader's supervisor asks for one, one at a time, and
/// counts the voters just before. Safe to call from any thread.
class MemberRemoval {
 public:
  MemberRemoval(OwnStatus& status, ListKeeper& others) : status_(status), others_(others) {}

  /// For a learner, or a member whose own server asks. It never leaves fewer than kFewestVoters.
  bool remove(etcd_log::EtcdClient& leader, etcd_log::MemberId member) { return remove(leader, member, {}); }
  /// For one whose server may not know. It first warns a quorum of the voters, of whom so many must remain.
  bool dismiss(etcd_log::EtcdClient& leader, etcd_log::MemberId member, std::size_t voters_to_leave) {
    return remove(leader, member, voters_to_leave);
  }

 private:
  bool remove(etcd_log::EtcdClient& leader, etcd_log::MemberId member,
              std::optional<std::size_t> voters_to_leave);
  bool warn_enough(const etcd::MemberListResponse& members, const Warning& warning);

  OwnStatus& status_;
  ListKeeper& others_;
  std::mutex mutex_;
};

}  // namespace kestrel::cluster
