// Finds what would keep a supervisor from running on this machine, without starting one.
#pragma once

#include "server/cluster/cluster_settings.h"

namespace kestrel::cluster {

/// Throws std::runtime_error unless it has etcd, the ports of the log and of the peers, and a disk that could
/// take a log.
void require_fit_machine(const ClusterSettings& settings);

}  // namespace kestrel::cluster
