// Tells a server that is stalled from one that has ended, or whose machine is off or out of reach.
#pragma once

#include "base/config/address.h"
#include "base/os/descriptor.h"

namespace kestrel::peers {

/// A connection on which nothing is said. The kernel takes it for a process that gets no turn, and resets it
/// when that process ends.
class Knock {
 public:
  /// Waits only for the host's name to be resolved. One that cannot be made is never answered.
  explicit Knock(const config::HostPort& address);

  /// Whether the connection has been taken, and is still open. It does not wait.
  [[nodiscard]] bool is_answered() const;

 private:
  os::Descriptor socket_;
};

}  // namespace kestrel::peers
