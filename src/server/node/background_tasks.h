// The server's recurring work: sending heartbeats, knocking at a silent broadcaster, forwarding and answering
// batches, making packets, saving the highest air heard and the models, and keeping the store in huge pages.
#pragma once

#include "server/node/node_context.h"
#include "server/peers/peer_threads.h"

namespace kestrel::node {

/// Works on threads of its own from construction to destruction.
class BackgroundTasks {
 public:
  explicit BackgroundTasks(NodeContext& node);

 private:
  peers::PeerThreads heartbeats_;
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel::node
