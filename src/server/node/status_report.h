// What a server says about itself. docs/monitoring.md describes each member.
#pragma once

#include <string>

#include "server/node/node_context.h"
#include "server/resp/resp_server.h"

namespace kestrel::node {

/// One JSON object. `member` is what the supervisor says of its etcd member.
std::string status_json(NodeContext& node, const std::string& member, const resp::RespCounters& counters);

}  // namespace kestrel::node
