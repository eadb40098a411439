// The server's recurring work: pulses to the other servers, trimming the log, and changing the signing key.
#pragma once

#include "server/station.h"

namespace kestrel::server {

/// Works on threads of its own from construction to destruction.
class Chores {
 public:
  explicit Chores(Station& station);

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace kestrel::server
