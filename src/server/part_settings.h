// A server's settings, as its front door and its supervisor take them.
#pragma once

#include "cluster/cluster_settings.h"
#include "publish/resp_settings.h"
#include "server_config/server_config.h"

namespace kestrel::server {

ClusterSettings cluster_settings_of(const ServerConfig& config);
RespSettings resp_settings_of(const ServerConfig& config);

}  // namespace kestrel::server
