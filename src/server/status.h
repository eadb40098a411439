// What a server says about itself. docs/monitoring.md describes each member.
#pragma once

#include <string>

#include "publish/resp_server.h"
#include "server/station.h"

namespace kestrel::server {

/// One JSON object. `member` is what the supervisor says of its etcd member.
std::string status_json(Station& station, const std::string& member, const RespCounters& front_door);

}  // namespace kestrel::server
