// How a server answers other servers and the operator's commands.
#pragma once

#include "server/node/node_context.h"

namespace kestrel::node {

/// `status` gives this server's status as JSON, `recall` answers a restore, and `own_settings` a rebuild.
peers::PeerServer::Handlers peer_handlers_of(NodeContext& node, std::function<std::string()> status,
                                             std::function<Bytes()> recall,
                                             std::function<Bytes()> own_settings);

}  // namespace kestrel::node
