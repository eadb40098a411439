#include "server/node/background_tasks.h"

#include "server/sequencer/timing.h"

namespace kestrel::node {
namespace {

void send_heartbeats(NodeContext& node, peers::PeerClient& peer, os::Wakeup& news,
                     const std::stop_token& stop) {
  for (; !stop.stop_requested(); news.wait(stop, sequencer::kHeartbeatInterval)) {
    try {
      peer.ask(peers::PeerRequest::kHeartbeat, peers::encode_heartbeat(node.own_heartbeat()),
               sequencer::kHeartbeatLifetime / 2);
    } catch (const peers::PeerError& error) {
      node.warnings.warn(error.what());
    }
  }
}

}  // namespace

BackgroundTasks::BackgroundTasks(NodeContext& node) {
  const settings::ServerConfig& config = node.config;
  for (std::size_t index = 0; index < config.servers.size(); ++index) {
    if (config.servers[index].name == config.name) continue;
    threads_.emplace_back([&node, index, peer = peers::PeerClient(config, config.servers[index])](
                              const std::stop_token& stop) mutable {
      send_heartbeats(node, peer, node.heartbeat_wakeups[index], stop);
    });
  }
  threads_.emplace_back([&node](const std::stop_token& stop) {
    for (; !stop.stop_requested(); os::pause(stop, sequencer::kHeartbeatLifetime)) node.highest_air.save();
  });
}

}  // namespace kestrel::node
