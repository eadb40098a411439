// Answers the other supervisors and the operator's commands.
#pragma once

#include "server/cluster/cluster_settings.h"
#include "server/cluster/own_status.h"
#include "server/cluster/restore_staging.h"
#include "server/cluster/rpc_server.h"
#include "server/cluster/supervisor_link.h"

namespace kestrel::cluster {

class SupervisorEndpoint {
 public:
  /// Whether the server of that name answers this one.
  using Hears = std::function<bool(const std::string& name, Duration timeout)>;

  /// Throws InputError if it cannot listen.
  SupervisorEndpoint(const ClusterSettings& settings, OwnStatus& status, RestoreStaging& staging,
                     Hears hears);

 private:
  std::unique_ptr<grpc::Service> service_;
  std::optional<RpcServer> server_;
};

}  // namespace kestrel::cluster
