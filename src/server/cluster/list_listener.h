// Takes the calls for a supervisor that has yet to start, to learn where the other servers are.
#pragma once

#include <memory>

#include "server/cluster/cluster_settings.h"

namespace kestrel::cluster {

/// It gives no status, so the server still counts as silent.
class ListListener {
 public:
  /// Throws InputError if the supervisor's port is taken.
  explicit ListListener(const ClusterSettings& settings);
  ListListener(const ListListener&) = delete;
  ListListener& operator=(const ListListener&) = delete;
  ~ListListener();

  /// The latest that a supervisor has called with, or that a restore has found this server in.
  [[nodiscard]] config::ServerList heard() const;

 private:
  class Port;
  std::unique_ptr<Port> port_;
};

}  // namespace kestrel::cluster
