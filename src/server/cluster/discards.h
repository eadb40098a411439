// What a server keeps of a history that a restore takes the place of. Nothing here is ever deleted.
#pragma once

#include "server/cluster/cluster_settings.h"
#include "server/cluster/log_folder.h"

namespace kestrel::cluster {

/// Call before the log with that head opens. Links the logs and checkpoints of other sites into a folder that
/// is laid out as a server's data is. Does nothing if there are none.
void keep_discards(const ClusterSettings& settings, const LogFolder& folder,
                   const std::filesystem::path& own_member, const etcd_log::LogHead& head);

}  // namespace kestrel::cluster
