#include "server/uplink/uplink_watch.h"

#include "server/sequencer/timing.h"

namespace kestrel::uplink {

UplinkWatch::UplinkWatch(const settings::ServerConfig& config, Transmitter& transmitter)
    : config_(config),
      transmitter_(transmitter),
      id_(wire::uplink_id(config.feed, config.name)),
      prober_(id_),
      others_prober_(id_, false) {}

std::optional<Bytes> UplinkWatch::take_probe(Instant now) {
  const std::optional<wire::Probe> probe = prober_.take(pace(), is_asked(now), now);
  const bool needs_room =
      others_prober_.take(pace(), is_asked(now) || now < others_asked_until_.load(), now).has_value();
  if (config_.servers.size() == 1) return std::nullopt;
  if (probe || needs_room)
    transmitter_.leave_room(config_.current_servers().size() *
                            (wire::kProbeBytes + wire::kIpAndUdpHeaderBytes));
  if (!probe || config_.air.uplink != settings::Uplink::kProbing) return std::nullopt;
  return wire::write_probe(*probe);
}

void UplinkWatch::take(const failover::Survey& other, Instant now) {
  if (other.asks) ask(now);
  if (other.asked) prolong(others_asked_until_, now);
}

void UplinkWatch::prolong(std::atomic<Instant>& until, Instant now) {
  if (until.exchange(now + sequencer::kHeartbeatFreshness) <= now) transmitter_.sending_wakeup().notify();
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
