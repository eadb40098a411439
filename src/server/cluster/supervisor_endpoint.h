// Answers the other supervisors and the operator's commands.
#pragma once

#include "server/cluster/cluster_settings.h"
#include "server/cluster/member_removal.h"
#include "server/cluster/own_status.h"
#include "server/cluster/restore_staging.h"
#include "server/cluster/rpc_server.h"
#include "server/cluster/supervisor_link.h"

namespace kestrel::cluster {

class SupervisorEndpoint {
 public:
  /// Throws InputError if it cannot listen.
  SupervisorEndpoint(const ClusterSettings& settings, OwnStatus& status, RestoreStaging& staging,
                     ListKeeper& others, MemberRemoval& removal);

 private:
  std::unique_ptr<grpc::Service> service_;
  std::optional<RpcServer> server_;
};

}  // namespace kestrel::cluster
