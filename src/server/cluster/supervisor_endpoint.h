// Answers the other supervisors and the operator's commands.
#pragma once

#include "server/cluster/cluster_settings.h"
#include "server/cluster/own_status.h"

namespace kestrel::cluster {

class SupervisorEndpoint {
 public:
  /// Throws InputError if it cannot listen.
  SupervisorEndpoint(const ClusterSettings& settings, OwnStatus& status);
  SupervisorEndpoint(const SupervisorEndpoint&) = delete;
  SupervisorEndpoint& operator=(const SupervisorEndpoint&) = delete;
  ~SupervisorEndpoint();

 private:
  std::unique_ptr<grpc::Service> service_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace kestrel::cluster
