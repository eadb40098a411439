#include "server/uplink/uplink_watch.h"

#include "server/sequencer/timing.h"

namespace kestrel::uplink {

UplinkWatch::UplinkWatch(const settings::ServerConfig& config, Transmitter& transmitter)
    : config_(config),
      transmitter_(transmitter),
      id_(wire::uplink_id(config.feed, config.name)),
      prober_(id_) {}

std::optional<Bytes> UplinkWatch::take_probe(Instant now) {
  const std::optional<wire::Probe> probe = prober_.take(pace(), is_asked(now), now);
  if (!probe || config_.servers.size() == 1) return std::nullopt;
  Bytes datagram = wire::write_probe(*probe);
  transmitter_.leave_room(config_.current_servers().size() * wire::air_bytes(datagram));
  if (config_.air.uplink != settings::Uplink::kProbing) return std::nullopt;
  return datagram;
}

void UplinkWatch::ask(Instant now) {
  if (asked_until_.exchange(now + sequencer::kHeartbeatFreshness) <= now)
    transmitter_.sending_wakeup().notify();
}

failover::Survey UplinkWatch::survey(bool asks, Instant now) const {
  failover::Survey survey = surveyor_.survey();
  survey.id = id_;
  survey.has_uplink = config_.air.uplink != settings::Uplink::kNone;
  survey.may_probe = config_.air.uplink == settings::Uplink::kProbing;
  survey.asks = asks;
  survey.asked = is_asked(now);
  return survey;
}

}  // namespace kestrel::uplink
