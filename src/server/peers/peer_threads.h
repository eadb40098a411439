// One thread for each of the other servers, however those change.
#pragma once

#include <map>
#include <thread>

#include "server/peers/peer_calls.h"

namespace kestrel::peers {

class PeerThreads {
 public:
  /// It is stopped when its server is removed or moves, and then runs again for the new address.
  using Task = std::function<void(const std::string& name, PeerClient& peer, const std::stop_token& stop)>;

  /// `config` outlives it.
  PeerThreads(const settings::ServerConfig& config, Task task);

 private:
  std::jthread keeper_;
};

/// Connections to the other servers, wherever those are. For one thread.
class PeerClients {
 public:
  /// `config` outlives it.
  explicit PeerClients(const settings::ServerConfig& config);

  /// Null if the feed has no such server.
  PeerClient* find(const std::string& name);

 private:
  const settings::ServerConfig& config_;
  PeerCredentials credentials_;
  std::map<std::string, std::pair<settings::ServerAddress, std::optional<PeerClient>>> clients_;
};

}  // namespace kestrel::peers
