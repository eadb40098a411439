// How a server answers other servers and the operator's commands.
#pragma once

#include "server/node/node_context.h"

namespace kestrel::node {

/// `status` gives this server's status as JSON.
peers::PeerServer::Handlers peer_handlers_of(NodeContext& node, std::function<std::string()> status);

}  // namespace kestrel::node
