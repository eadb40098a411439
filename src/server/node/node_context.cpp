#include "server/node/node_context.h"

#include <algorithm>

#include "base/os/clock.h"
#include "server/failover/leadership.h"

namespace kestrel::node {
namespace {

constexpr unsigned kMostHelpers = 3;

uplink::Monitor::Listeners listeners_for(NodeContext& node) {
  const auto on_heard = [&node] {
    for (os::Wakeup& wakeup : node.heartbeat_wakeups) wakeup.notify();
    const uplink::Monitor::View air = node.monitor.view();
    node.forwarder.heard(air.lineage, air.watermark);
  };
  return {on_heard, [&node](const wire::Block& block) { node.transmitter.overhear(block); }};
}

}  // namespace

NodeContext::NodeContext(const settings::ServerConfig& settings, etcd_log::ReplicatedLog& replicated_log)
    : config(settings),
      log(replicated_log),
      trimmer(log, trimmed),
      heartbeat_wakeups(config.servers.size()),
      access(config),
      publishers(config.publishers, os::local_now()),
      pool("kestrel-pool", kMostHelpers),
      transmitter(config, warnings),
      state_machine(transmitter, pool.as_for_each()),
      checkpoints(config, warnings, pool.as_for_each()),
      forwarder(config, leader_inbox, warnings),
      highest_air(config, warnings),
      monitor(config, highest_air, listeners_for(*this)) {}

void NodeContext::learn(Lineage lineage, const sequencer::DeliveryWatermark& watermark) {
  monitor.merge(lineage, watermark);
  const uplink::Monitor::View air = monitor.view();
  forwarder.heard(air.lineage, air.watermark);
}

bool NodeContext::catch_up() const {
  constexpr Duration kTimeout = std::chrono::seconds(2);
  if (const failover::NodeStatus now = node_status.get();
      now.role < failover::Role::kStandby || !now.barred.empty())
    return false;
  const std::optional<etcd_log::LogHead> head = log.write_marker(kTimeout);
  return head && node_status.wait_for(kTimeout, [&](const failover::NodeStatus& now) {
    return now.lineage == head->lineage && now.version >= head->version;
  });
}

peers::Heartbeat NodeContext::own_heartbeat() const {
  const uplink::Monitor::View air = monitor.view();
  const failover::NodeStatus status = node_status.get();
  const std::optional<checkpoint::CheckpointFile> held = checkpoints.held();
  const auto [now, wall, wall_error] = os::read_wall_clock();
  return {.name = config.name,
          .lineage = air.lineage,
          .ready = status.may_send(),
          .disk_full = checkpoints.disk_full(),
          .watermark = air.watermark,
          .newest_heard = air.newest,
          .checkpoint = held && held->lineage == air.lineage ? std::optional(held->version) : std::nullopt,
          .key_serial = transmitter.offered_key_serial(),
          .highest_air = highest_air.get(),
          .wall = wall,
          .feed_time = status.feed_time(now),
          .publishers = publishers.ages(now),
          .credentials = access.listed(),
          .broadcasting = status.role == failover::Role::kBroadcaster && log.reachable(),
          .commit_time = log.commit_time(),
          .synchronised = wall_error && *wall_error <= kSynchronisedBound,
          .set_back = status.set_back};
}

std::vector<peers::Heartbeat> NodeContext::heartbeats() const {
  peers::Heartbeat own = own_heartbeat();
  std::vector<peers::Heartbeat> all = peers.live(os::local_now());
  std::erase_if(all, [&](const peers::Heartbeat& heartbeat) { return heartbeat.lineage != own.lineage; });
  all.push_back(std::move(own));
  return all;
}

std::size_t NodeContext::holders_of_key(std::uint32_t serial) const {
  return std::ranges::count_if(
      heartbeats(), [&](const peers::Heartbeat& heartbeat) { return heartbeat.key_serial >= serial; });
}

std::vector<std::string> server_names(const settings::ServerConfig& config) {
  std::vector<std::string> names;
  for (const settings::ServerAddress& server : config.servers) names.push_back(server.name);
  return names;
}

std::vector<std::string> servers_after(const settings::ServerConfig& config, const std::string& name) {
  return failover::servers_after(server_names(config), name);
}

}  // namespace kestrel::node
