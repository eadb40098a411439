#include "server/peers/peer_threads.h"

#include <list>

#include "base/os/waits.h"
#include "server/sequencer/timing.h"

namespace kestrel::peers {
namespace {

struct PeerThread {
  settings::ServerAddress address;
  std::jthread thread;
};

void keep_threads(const settings::ServerConfig& config, const PeerCredentials& credentials,
                  const PeerThreads::Task& task, const std::stop_token& stop) {
  std::list<PeerThread> running;
  do {
    const std::vector<settings::ServerAddress> servers = config.current_servers();
    running.remove_if([&](const PeerThread& each) { return std::ranges::count(servers, each.address) == 0; });
    for (const settings::ServerAddress& server : servers) {
      if (server.name == config.name || std::ranges::count(running, server, &PeerThread::address) > 0)
        continue;
      running.push_back({server, std::jthread([&, server](const std::stop_token& gone) {
                           PeerClient peer(config.feed, credentials, server);
                           task(server.name, peer, gone);
                         })});
    }
  } while (!os::stopped_during(sequencer::kHeartbeatInterval, stop));
  for (PeerThread& each : running) each.thread.request_stop();
}

}  // namespace

PeerThreads::PeerThreads(const settings::ServerConfig& config, Task task)
    : keeper_([&config, credentials = credentials_of(config), task = std::move(task)](
                  const std::stop_token& stop) { keep_threads(config, credentials, task, stop); }) {}

PeerClients::PeerClients(const settings::ServerConfig& config)
    : config_(config), credentials_(credentials_of(config)) {}

PeerClient* PeerClients::find(const std::string& name) {
  const std::optional<settings::ServerAddress> server = config::find_server(config_.current_servers(), name);
  if (!server) return nullptr;
  auto& [address, client] = clients_[name];
  if (std::exchange(address, *server) != *server) client.emplace(config_.feed, credentials_, *server);
  return &client.value();
}

}  // namespace kestrel::peers
