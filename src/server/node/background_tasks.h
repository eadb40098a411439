// The server's recurring work: heartbeats to the other servers, trimming the log, and changing the signing
// key.
#pragma once

#include "server/node/node_context.h"

namespace kestrel::node {

/// Works on threads of its own from construction to destruction.
class BackgroundTasks {
 public:
  explicit BackgroundTasks(NodeContext& node);

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel::node
