// A server's settings, as its RESP server and its supervisor take them.
#pragma once

#include "server/cluster/cluster_settings.h"
#include "server/resp/resp_settings.h"
#include "server/settings/server_config.h"

namespace kestrel::peers {

cluster::ClusterSettings cluster_settings_of(const settings::ServerConfig& config);
resp::RespSettings resp_settings_of(const settings::ServerConfig& config);

}  // namespace kestrel::peers
