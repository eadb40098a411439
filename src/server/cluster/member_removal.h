// The one way in which a member leaves etcd's list.
#pragma once

#include <mutex>

#include "server/cluster/supervisor_core.h"
#include "server/etcd_log/etcd_client.h"

namespace kestrel::cluster {

/// etcd cannot make a removal conditional. So only its leader's supervisor asks for one, one at a time, and
/// counts the voters just before. Safe to call from any thread.
class MemberRemoval {
 public:
  /// Refuses to remove a voter unless `voters_to_leave` remain, and never fewer than kFewestVoters.
  bool remove(etcd_log::EtcdClient& leader, etcd_log::MemberId member,
              std::size_t voters_to_leave = kFewestVoters);

 private:
  std::mutex mutex_;
};

}  // namespace kestrel::cluster
