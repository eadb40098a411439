#include "server/uplink/destinations.h"

#include <fmt/format.h>

#include "base/os/carrier.h"
#include "format/wire/packet.h"
#include "format/wire/relay_answer.h"

namespace kestrel::uplink {
namespace {

std::pair<DestinationHealth::Error, std::string> explain_bounce(int code) {
  using enum DestinationHealth::Error;
  if (code == ECONNREFUSED) return {kBounced, "nothing listens on that port, or a firewall rejects it"};
  if (code != EHOSTUNREACH) return {kUnreachable, std::generic_category().message(code)};
  return {kUnreachable,
          "the host is unreachable, as when no ARP reply comes. Over a one-way link, add a permanent "
          "neighbour with `ip neighbour`"};
}

}  // namespace

Destinations::Destinations(const settings::AirConfig& air, std::span<const std::string> answered, Warn warn)
    : warn_(std::move(warn)), relays_(air.destinations.size()) {
  for (const config::HostPort& relay : air.destinations) add(relay.to_string(), true, air);
  if (air.multicast) add(air.multicast->address.to_string(), air.terminals_on_group, air);
  for (Destination& destination : destinations_) {
    turns_.emplace_back(destination);
    if (std::ranges::count(answered, destination.address) > 0) destination.health.recall_answers();
  }
}

void Destinations::add(const std::string& address, bool serves_terminals, const settings::AirConfig& air) {
  const os::UdpAddress parsed = os::UdpAddress::parse(address);
  const os::SenderSettings settings{
      .destinations = {parsed},
      .interface = air.multicast && parsed.is_multicast() ? air.multicast->interface : "",
      .hops = air.ttl,
      .dscp = air.dscp,
      .is_report = wire::is_for_second_port,
      .channel_of = wire::channel_of,
      .channel_step = air.line_of(kRestChannel).channel_step};
  destinations_.push_back({address, serves_terminals, parsed, settings.interface, os::UdpSender(settings)});
}

const Destinations::Turns& Destinations::in_turn() {
  std::ranges::sort(std::span(turns_).first(relays_), {},
                    [](const Destination& each) { return each.last_bounce; });
  return turns_;
}

void Destinations::send_to(Destination& destination, std::span<const Bytes> datagrams, Instant now) {
  if (destination.health.rests(now)) return;
  const os::SenderCounters& counters = destination.sender.counters();
  if (!destination.unplugged.empty()) {
    destination.cause = destination.unplugged + " has no carrier";
    destination.health.failed(DestinationHealth::Error::kRefused, now);
    warn_(fmt::format("cannot reach {}: {}", destination.address, destination.cause));
  } else if (destination.sender.send(datagrams)) {
    destination.health.accepted();
  } else {
    destination.cause = std::generic_category().message(counters.last_code);
    destination.health.failed(DestinationHealth::Error::kRefused, now);
    warn_(counters.last_error);
  }
  if (const int code = destination.sender.take_bounce(); code != 0) {
    auto [error, cause] = explain_bounce(code);
    // One more is allowed for, which may be a relay whose turn has yet to come.
    const auto is_rival = [&](const Destination& other) {
      return &other != &destination && other.health.loses(now);
    };
    destination.health.failed(error, now,
                              relays_ > 1 ? std::ranges::count_if(destinations_, is_rival) + 1 : 0);
    destination.last_bounce = now;
    destination.cause = std::move(cause);
    warn_(fmt::format("cannot reach {}: {}", destination.address, destination.cause));
  }
}

void Destinations::for_each_served(Instant now, const std::function<void(Destination&)>& send) {
  bool towards_terminals = false;
  for (Destination& destination : in_turn()) {
    if (!destination.serves_terminals && !towards_terminals) continue;
    send(destination);
    towards_terminals = towards_terminals || !destination.health.loses(now);
  }
}

void Destinations::send(std::span<const Bytes> datagrams, Instant now) {
  std::uint64_t bytes = 0;
  for (const Bytes& datagram : datagrams) bytes += datagram.size();
  for_each_served(now, [&](Destination& destination) {
    const os::SenderCounters& counters = destination.sender.counters();
    const std::uint64_t failed_before = counters.failed;
    send_to(destination, datagrams, now);
    const std::uint64_t refused = counters.failed - failed_before;
    if (refused == 0) destination.health.sent_bytes(bytes);
    destination.health.carried_air(datagrams.size() - refused, refused, now);
  });
}

void Destinations::send_probe(const Bytes& probe, Instant now) {
  for_each_served(now, [&](Destination& destination) { send_to(destination, {&probe, 1}, now); });
}

void Destinations::take_answers(std::span<const std::string> answering, std::span<const std::string> lossy,
                                std::span<const std::string> unwitnessed, Instant now) {
  for (Destination& destination : destinations_) {
    if (destination.parsed.is_multicast()) continue;
    destination.health.set_unwitnessed(std::ranges::count(unwitnessed, destination.address) > 0, now);
    destination.health.set_lossy_for_others(std::ranges::count(lossy, destination.address) > 0);
    destination.health.review(std::ranges::count(answering, destination.address) > 0);
    if (const auto repeated = wire::read_relay_answer(destination.sender.take_reply()))
      destination.health.answered(*repeated, now);
  }
}

void Destinations::probe(const failover::Reach& broadcaster, Instant now) {
  const Bytes nothing;
  const auto bounces = [&](const Destination& each) { return each.health.bounces(now); };
  for (Destination& destination : in_turn()) {
    const bool awaited = std::exchange(destination.probed, false);
    const bool is_in_doubt = destination.health.loses(now) || broadcaster.lacks(destination.address);
    if (!is_in_doubt && !destination.health.answers().expected()) continue;
    // A handover would let writes be acknowledged again, so it must not rest on an error's being late.
    if (!awaited && broadcaster.stranded && !destination.parsed.is_multicast())
      destination.health.await_routers(now);
    if (!awaited && std::ranges::any_of(destinations_, bounces)) destination.health.await_turn(now);
    if (awaited && !destination.sender.holds_packets()) destination.health.probe_left(now);
    send_to(destination, {&nothing, 1}, now);
    destination.probed = true;
  }
}

std::vector<std::string> Destinations::find_unplugged() const {
  std::vector<std::string> interfaces;
  for (const Destination& destination : destinations_)
    interfaces.push_back(os::unplugged_interface(destination.parsed, destination.interface));
  return interfaces;
}

void Destinations::set_unplugged(std::span<const std::string> interfaces) {
  for (std::size_t index = 0; index < interfaces.size(); ++index)
    destinations_[index].unplugged = interfaces[index];
}

std::string Destinations::Destination::explain(Instant now) const {
  if (health.has_error(now)) return cause;
  if (health.answers().silent()) return "the relay does not answer";
  if (health.goes_unwitnessed(now)) return "no witness behind it hears anything";
  return health.answers().lossy(now) ? "the relay repeats under half of what is sent to it" : cause;
}

DestinationsStatus Destinations::status(Instant now) const {
  DestinationsStatus status{.reach = {.stranded = true},
                            .group_withheld = !destinations_.back().serves_terminals};
  for (const Destination& destination : destinations_) {
    status.failed_sends += destination.sender.counters().failed;
    if (destination.health.failing(now)) {
      status.reach.failing.push_back(destination.address);
      status.causes[destination.address] = destination.explain(now);
    } else {
      status.reach.working.push_back(destination.address);
      if (destination.serves_terminals) status.group_withheld = false;
    }
    if (destination.serves_terminals && !destination.health.seems_down(now)) status.reach.stranded = false;
    if (destination.health.answers().ever()) status.reach.answering.push_back(destination.address);
    if (destination.health.answers().was_lossy(now)) status.reach.lossy.push_back(destination.address);
    if (destination.health.proven(now)) status.reach.proven.push_back(destination.address);
  }
  return status;
}

}  // namespace kestrel::uplink
