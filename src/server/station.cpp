#include "server/station.h"

#include <algorithm>

#include "os/clock.h"

namespace kestrel::server {
namespace {

constexpr unsigned kMostHelpers = 3;

Monitor::Listeners listeners_for(Station& station) {
  const auto on_heard = [&station] {
    for (Bell& bell : station.pulse_bells) bell.ring();
    const Monitor::View air = station.monitor.view();
    station.desk.heard(air.lineage, air.hearing);
  };
  return {on_heard, [&station](const Block& block) { station.transmitter.overhear(block); }};
}

}  // namespace

Station::Station(const ServerConfig& settings, ReplicatedLog& replicated_log)
    : config(settings),
      log(replicated_log),
      pulse_bells(config.servers.size()),
      access(config),
      publishers(config.publishers, local_now()),
      crew("kestrel-crew", kMostHelpers),
      transmitter(config, warnings),
      replica(transmitter, crew.as_for_each()),
      checkpoints(config, warnings, crew.as_for_each()),
      desk(config, intake, warnings),
      highest_air(config, warnings),
      monitor(config, highest_air, listeners_for(*this)) {}

void Station::learn(Lineage lineage, const Hearing& hearing) {
  monitor.merge(lineage, hearing);
  const Monitor::View air = monitor.view();
  desk.heard(air.lineage, air.hearing);
}

bool Station::catch_up() const {
  constexpr Duration kTimeout = std::chrono::seconds(2);
  if (const Standing now = standing.get(); now.role < Role::kStandby || !now.barred.empty()) return false;
  const std::optional<LogHead> head = log.write_marker(kTimeout);
  return head && standing.wait_for(kTimeout, [&](const Standing& now) {
    return now.lineage == head->lineage && now.version >= head->version;
  });
}

Pulse Station::own_pulse() const {
  const Monitor::View air = monitor.view();
  const Standing now_standing = standing.get();
  const std::optional<CheckpointFile> held = checkpoints.held();
  const Instant now = local_now();
  return {.name = config.name,
          .lineage = air.lineage,
          .ready = now_standing.may_send(),
          .disk_full = checkpoints.disk_full(),
          .hearing = air.hearing,
          .newest_heard = air.newest,
          .checkpoint = held && held->lineage == air.lineage ? std::optional(held->version) : std::nullopt,
          .key_serial = transmitter.offered_key_serial(),
          .highest_air = highest_air.get(),
          .wall = wall_now(),
          .feed_time = now_standing.feed_time(now),
          .publishers = publishers.ages(now),
          .credentials = access.listed()};
}

std::vector<Pulse> Station::pulses() const {
  Pulse own = own_pulse();
  std::vector<Pulse> all = peers.live(local_now());
  std::erase_if(all, [&](const Pulse& pulse) { return pulse.lineage != own.lineage; });
  all.push_back(std::move(own));
  return all;
}

std::size_t Station::holders_of_key(std::uint32_t serial) const {
  return std::ranges::count_if(pulses(), [&](const Pulse& pulse) { return pulse.key_serial >= serial; });
}

std::vector<std::string> servers_after(const ServerConfig& config, const std::string& name) {
  std::vector<std::string> names;
  for (const ServerAddress& server : config.servers) names.push_back(server.name);
  std::ranges::rotate(names, std::ranges::find(names, name));
  std::erase(names, name);
  return names;
}

}  // namespace kestrel::server
