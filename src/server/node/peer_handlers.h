// How a server answers other servers and the operator's commands.
#pragma once

#include "server/node/node_context.h"

namespace kestrel::node {

/// `status` gives this server's status as JSON, and `recall` answers a restore.
peers::PeerServer::Handlers peer_handlers_of(NodeContext& node, std::function<std::string()> status,
                                             std::function<Bytes()> recall);

}  // namespace kestrel::node
