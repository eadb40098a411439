#include "server/chores.h"

#include <algorithm>

#include "server/timing.h"

namespace kestrel::server {
namespace {

void send_pulses(Station& station, PeerClient& peer, Bell& news, const std::stop_token& stop) {
  for (; !stop.stop_requested(); news.wait(stop, kPulseInterval)) {
    try {
      peer.ask(Question::kPulse, encode_pulse(station.own_pulse()), kPulseLifetime / 2);
    } catch (const PeerError& error) {
      station.warnings.warn(error.what());
    }
  }
}

Version checkpointed_by_majority(const Station& station) {
  std::vector<Version> claims;
  for (const Pulse& pulse : station.pulses()) claims.push_back(pulse.checkpoint.value_or(0));
  return safely_checkpointed(std::move(claims), station.config.servers.size());
}

/// Trims one round late, so that a server that restarts promptly needs no checkpoint from another.
void trim_log(Station& station, const std::stop_token& stop) {
  Version safe_before = 0;

  for (; !stop.stop_requested(); pause(stop, station.config.checkpoint_interval)) {
    const Version safe = checkpointed_by_majority(station);
    const Version target = std::min(safe, std::exchange(safe_before, safe));
    if (target == station.trimmed || target == 0 || station.standing.role() != Role::kBroadcaster) continue;
    if (station.log.trim(target, std::chrono::seconds(5)) == LogResult::kCommitted) station.trimmed = target;
  }
}

}  // namespace

Chores::Chores(Station& station) {
  const ServerConfig& config = station.config;
  for (std::size_t index = 0; index < config.servers.size(); ++index) {
    if (config.servers[index].name == config.name) continue;
    threads_.emplace_back([&station, index, peer = PeerClient(config, config.servers[index])](
                              const std::stop_token& stop) mutable {
      send_pulses(station, peer, station.pulse_bells[index], stop);
    });
  }
  threads_.emplace_back([&station](const std::stop_token& stop) { trim_log(station, stop); });
  threads_.emplace_back([&station](const std::stop_token& stop) {
    for (; !stop.stop_requested(); pause(stop, kPulseLifetime)) station.highest_air.save();
  });
}

}  // namespace kestrel::server
