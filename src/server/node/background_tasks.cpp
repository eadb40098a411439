#include "server/node/background_tasks.h"

#include <algorithm>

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

Version checkpointed_by_majority(const NodeContext& node) {
  std::vector<Version> claims;
  for (const peers::Heartbeat& heartbeat : node.heartbeats())
    claims.push_back(heartbeat.checkpoint.value_or(0));
  return peers::safely_checkpointed(std::move(claims), node.config.servers.size());
}

/// Trims one round late, so that a server that restarts promptly needs no checkpoint from another.
void trim_log(NodeContext& node, const std::stop_token& stop) {
  Version safe_before = 0;

  for (; !stop.stop_requested(); os::pause(stop, node.config.checkpoint_interval)) {
    const Version safe = checkpointed_by_majority(node);
    const Version target = std::min(safe, std::exchange(safe_before, safe));
    if (target == node.trimmed || target == 0 || node.node_status.role() != failover::Role::kBroadcaster)
      continue;
    if (node.log.trim(target, std::chrono::seconds(5)) == etcd_log::LogResult::kCommitted)
      node.trimmed = target;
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
  threads_.emplace_back([&node](const std::stop_token& stop) { trim_log(node, stop); });
  threads_.emplace_back([&node](const std::stop_token& stop) {
    for (; !stop.stop_requested(); os::pause(stop, sequencer::kHeartbeatLifetime)) node.highest_air.save();
  });
}

}  // namespace kestrel::node
