#include "lab/simulate/server_cluster.h"

#include "format/wire/packet.h"

namespace kestrel::lab::simulate {
namespace {

/// A deposed sender may still empty its queue, which holds no more than this and a few packets.
constexpr Duration kMostQueued = 15ms;
constexpr std::size_t kPacketsQueued = 3;

}  // namespace

ServerCluster::ServerCluster(Dice dice, const ClusterSettings& settings, const broadcast::AirSettings& air,
                             const checkpoint::Checkpoint& first, std::function<void(ByteView)> on_commit)
    : ServerRoom(dice.fork(), settings.servers, std::move(on_commit)),
      dice_(dice),
      settings_(settings),
      first_version_(first.store.version()) {
  overlap = settings.overlap;
  settings::ServerConfig config{.feed = kFeed,
                                .root_key = wire::public_key_of(kRootSeed),
                                .checkpoint_interval = settings.checkpoint_interval,
                                .air = {.settings = air}};
  if (!settings.may_probe) config.air.uplink = settings::Uplink::kSilent;
  for (std::size_t index = 0; index < settings.servers; ++index)
    config.servers.push_back({server_name(index)});
  for (std::size_t index = 0; index < settings.servers; ++index) {
    config.name = server_name(index);
    disks.push_back({config, signing_key(1), {first}});
  }
  servers.resize(settings.servers);
  log.begin_lineage(first.lineage, first_version_);
}

void ServerCluster::start_and_stop(Time now) {
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (now < machines[index].dead_until) {
      servers[index].reset();
    } else if (!servers[index]) {
      servers[index] = std::make_unique<SimulatedServer>(dice_.fork(), *this, index, now);
    }
  }
}

std::vector<Bytes> ServerCluster::transmit(Time now) {
  start_and_stop(now);
  log.step(now);
  epochs_begun_.resize(log.head().epoch + 1, now);
  epochs_held_.at(broadcaster()) = log.head().epoch;
  std::vector<Bytes> air;
  const std::size_t first = dice_.below(servers.size());
  for (std::size_t turn = 0; turn < servers.size(); ++turn) {
    const std::size_t index = (first + turn) % servers.size();
    if (machines[index].runs(now))
      servers[index]->work(now, [&](std::vector<Bytes> due) { send(index, std::move(due), now, air); });
  }
  check_trimming();
  return air;
}

void ServerCluster::send(std::size_t sender, std::vector<Bytes> datagrams, Time now,
                         std::vector<Bytes>& air) {
  Troubles& troubles = machines[sender];
  if (midway_pause_ > 0s && !wire::read_probe(datagrams.front()))
    troubles.paused_until = now + std::exchange(midway_pause_, {});
  for (Bytes& datagram : datagrams) {
    check_one_sender(sender, datagram, now);
    if (troubles.cut_channels.has(wire::channel_of(datagram).value())) continue;
    if (now < troubles.cut_from_air_until) {
      to_monitors_.push_back(
          {now + settings_.monitor_delay, sender, std::make_shared<Bytes>(std::move(datagram))});
    } else if (now < troubles.paused_until) {
      held_.emplace(troubles.paused_until, std::move(datagram));
    } else if (!dice_.chance(
                   std::max(troubles.uplink_loss, wire::read_probe(datagram) ? 0 : troubles.queue_loss))) {
      air.push_back(std::move(datagram));
    }
  }
}

std::vector<Bytes> ServerCluster::release_held(Time now) {
  std::vector<Bytes> air;
  while (!held_.empty() && held_.begin()->first <= now)
    air.push_back(std::move(held_.extract(held_.begin()).mapped()));
  return air;
}

void ServerCluster::listen(const std::vector<Bytes>& air, Time now) {
  const Time arrival = now + settings_.monitor_delay + machines[broadcaster()].queue_delay;
  for (const Bytes& datagram : air)
    to_monitors_.push_back({arrival, std::nullopt, std::make_shared<Bytes>(datagram)});
  const double loss = now < storm_until_ ? storm_loss_ : settings_.monitor_loss;
  for (; !to_monitors_.empty() && to_monitors_.front().arrival <= now; to_monitors_.pop_front()) {
    const InFlight& packet = to_monitors_.front();
    for (std::size_t index = 0; index < servers.size(); ++index) {
      if (servers[index] && index == packet.only_to.value_or(index) && !dice_.chance(loss))
        servers[index]->receive(packet.datagram, packet.arrival);
    }
  }
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (servers[index] && machines[index].runs(now)) servers[index]->listen(now);
  }
}

std::size_t ServerCluster::troubled_servers(Time now) const {
  std::size_t count = 0;
  for (std::size_t index = 0; index < machines.size(); ++index) {
    const Troubles& troubles = machines[index];
    if (!log.serves(index) ||
        now < std::max(troubles.cut_from_air_until, std::ranges::max(troubles.unheard_by_until)) ||
        troubles.uplink_loss > 0 || troubles.queue_loss > 0 || !troubles.cut_channels.empty() ||
        troubles.disk > Troubles().disk || troubles.work > 1ms)
      ++count;
  }
  return count;
}

void ServerCluster::storm(double loss, Time until) {
  storm_loss_ = loss;
  storm_until_ = until;
}

void ServerCluster::restore(checkpoint::Checkpoint backup, Time back_at) {
  sequencer::ServerState state = sequencer::decode_server_state(backup.server_state);
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].reset();
    machines[index].dead_until = back_at;
    state.controls.key_serial = std::max(state.controls.key_serial, disks[index].highest_air.key_serial);
  }
  state.retries = {};
  state.starts_lineage = true;
  backup.server_state = sequencer::encode_server_state(state);
  first_version_ = backup.store.version();
  epoch_on_air_ = 0;
  log.begin_lineage(backup.lineage, first_version_);
  disks[dice_.below(disks.size())].checkpoints = {std::move(backup)};
}

void ServerCluster::restart_all(Copy from, Lineage lineage, Time back_at) {
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].reset();
    machines[index].dead_until = back_at;
  }
  disks = std::move(from.disks);
  epoch_on_air_ = 0;
  log.seed(std::move(from.log), lineage);
}

void ServerCluster::reconfigure(const std::function<void(ServerDisk&)>& change) {
  for (std::size_t index = 0; index < servers.size(); ++index) {
    change(disks[index]);
    if (servers[index]) servers[index]->reload();
  }
}

void ServerCluster::heal() {
  for (Troubles& troubles : machines) troubles = {.wall_error = troubles.wall_error};
  log.stall({});
  storm_until_ = {};
  midway_pause_ = {};
}

void ServerCluster::check_one_sender(std::size_t sender, const Bytes& datagram, Time now) {
  const std::optional<wire::AirPacket> packet = wire::peek_packet(datagram);
  if (!packet || packet->channel == wire::kProbeChannel) return;
  if (packet->id.flow == wire::Flow::kSeals || packet->id.flow == wire::Flow::kManifests)
    epochs_by_tag_[packet->id.sender] = wire::read_seal(kFeed, *packet).value().label.epoch;
  // Its first seals may have grown too old in the queue.
  const Epoch epoch = epochs_by_tag_.try_emplace(packet->id.sender, epochs_held_.at(sender)).first->second;
  // Its lease had ended by then, and its queue drops what is older than this.
  require(epoch + 1 >= epochs_begun_.size() || now - epochs_begun_[epoch + 1] <= kTakeoverTimeout,
          "epoch {} sends long after the next one was claimed", epoch);
  if (epoch > epoch_on_air_) stale_bytes_ = 0;
  epoch_on_air_ = std::max(epoch_on_air_, epoch);
  if (epoch == epoch_on_air_) return;
  stale_bytes_ += datagram.size();
  const broadcast::AirSettings& air = disks.front().config.air.settings;
  const double queued = seconds(kMostQueued) * static_cast<double>(air.rate_bits_per_second) / 8;
  require(stale_bytes_ <= static_cast<std::size_t>(queued) + kPacketsQueued * air.max_packet_bytes,
          "epoch {} goes on sending beside epoch {}", epoch, epoch_on_air_);
}

void ServerCluster::check_trimming() const {
  if (log.trimmed() == first_version_) return;
  // A disk that has been emptied since may have been one of that majority.
  const auto continues = [&](const ServerDisk& disk) {
    return disk.checkpoints.empty() ||
           (log.head().continues(disk.checkpoints.back().lineage, disk.checkpoints.back().store.version()) &&
            disk.checkpoints.back().store.version() >= log.trimmed());
  };
  require(std::ranges::count_if(disks, continues) > std::ssize(disks) / 2,
          "P1: the log is trimmed to version {}, past what a majority has checkpointed", log.trimmed());
}

}  // namespace kestrel::lab::simulate
