// What a server says about itself. docs/formats/status.md describes it.
#pragma once

#include <string>

#include "server/node/node_context.h"
#include "server/resp/resp_server.h"
#include "server/status/feed_health.h"

namespace kestrel::node {

/// `member` is what the supervisor says of its etcd member.
status::Report own_report(NodeContext& node, const std::string& member, const resp::RespCounters& counters);

}  // namespace kestrel::node
