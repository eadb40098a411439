// Lets the programs and browsers on one machine share a terminal, over HTTP and JSON.
#pragma once

#include "gateway/http_server.h"
#include "gateway/routes.h"

namespace kestrel {

/// Its destructor cancels the calls and watches under way.
class Gateway {
 public:
  /// Starts serving. Port 0 takes any free port. The terminal outlives it.
  /// Throws InputError if the address is not loopback or is in use.
  Gateway(Terminal& terminal, FeedId feed, const HostPort& address);

  [[nodiscard]] HostPort address() const { return server_.address(); }

 private:
  gateway::Routes routes_;
  gateway::HttpServer server_;
};

}  // namespace kestrel
