#include "server/uplink/destinations.h"

#include <fmt/format.h>
#include <pthread.h>

#include "base/os/carrier.h"
#include "base/os/waits.h"
#include "base/record/keys_channel.h"
#include "format/wire/checksum.h"
#include "format/wire/packet.h"

namespace kestrel::uplink {
namespace {

/// Heartbeats tell of a rest for this long. The others' rests thus end after the next refusal has come.
constexpr Duration kRestIsNews = std::chrono::milliseconds(600);

bool names(std::span<const std::string> addresses, const Destination& destination) {
  return std::ranges::count(addresses, destination.address) > 0;
}

std::optional<std::uint16_t> key_of(ByteView datagram) {
  if (!wire::is_enciphered(datagram)) return std::nullopt;
  return Reader(datagram.last(sizeof(std::uint16_t))).fixed<std::uint16_t>();
}

/// A run is of one channel.
void for_each_run(std::span<const Bytes> datagrams, const auto& visit) {
  const auto channel_of = [](ByteView datagram) { return wire::channel_of(datagram).value_or(kKeysChannel); };
  while (!datagrams.empty()) {
    const ChannelIndex channel = channel_of(datagrams.front());
    const std::span<const Bytes> run(datagrams.begin(), std::ranges::find_if(datagrams, [&](ByteView next) {
                                       return channel_of(next) != channel;
                                     }));
    visit(channel, run);
    datagrams = datagrams.subspan(run.size());
  }
}

}  // namespace

Destinations::Destinations(std::vector<Destination> destinations, Warn warn)
    : warn_(std::move(warn)),
      destinations_(std::move(destinations)),
      turns_(destinations_.begin(), destinations_.end()),
      unplugged_(destinations_.size()),
      carrier_thread_([this](const std::stop_token& stop) { watch_carriers(stop); }) {}

const Destinations::Turns& Destinations::in_turn() {
  std::ranges::sort(turns_, {}, [](const Destination& each) {
    return std::tuple(!each.serves_terminals, each.last_bounce, &each);
  });
  return turns_;
}

void Destinations::send_to(Destination& destination, std::span<const Bytes> datagrams, Instant now) {
  const std::optional<DestinationHealth::Error> error = destination.send(datagrams, now, warn_);
  if (!error) return;
  // Only an answer that comes after the error may outdate it.
  destination.sender.take_reply();
  destination.answer.reset();
  if (error == DestinationHealth::Error::kUnreachable)
    rest_with(destination, !destination.health.failing(now), now);
  const auto is_unicast = [](const Destination& each) { return !each.parsed.is_multicast(); };
  const auto is_rival = [&](const Destination& other) {
    return &other != &destination && other.health.loses(now);
  };
  // One more is allowed for, which may be a relay whose turn has yet to come.
  const bool has_rivals = std::ranges::count_if(destinations_, is_unicast) > 1;
  destination.health.failed(*error, now, has_rivals ? std::ranges::count_if(destinations_, is_rival) + 1 : 0);
  destination.last_bounce = now;
}

void Destinations::rest_with(Destination& refused, bool is_news, Instant now) {
  bool any_rests = false;
  for (Destination& each : destinations_) {
    if (each.parsed.is_multicast() || !each.health.is_unwatched()) continue;
    // One whose turn came first would have drawn this error, if it still failed.
    const bool had_no_turn = each.health.bounces(now) && each.last_bounce >= refused.last_bounce;
    if (&each != &refused && !is_news && !had_no_turn) continue;
    if (&each != &refused && !each.health.has_error(now))
      each.cause = "it may share the way to " + refused.address + ", which has just failed";
    each.health.failed(DestinationHealth::Error::kUnreachable, now);
    each.last_rested = now;
    any_rests = true;
  }
  for (Destination& each : destinations_) {
    if (!any_rests || (&each != &refused && !each.health.answers().silent())) continue;
    each.health.rest(now);
    each.last_rested = now;
  }
}

void Destinations::air_to(Destination& destination, ChannelIndex channel, std::span<const Bytes> run,
                          Instant now) {
  const std::uint64_t failed_before = destination.sender.counters().failed;
  send_to(destination, run, now);
  destination.count_air(channel, run, destination.sender.counters().failed - failed_before, now);
}

void Destinations::send_run(ChannelIndex channel, std::span<const Bytes> run, Instant now) {
  bool needs_no_answer = false;
  std::vector<Destination*> relays;
  for (Destination& destination : in_turn()) {
    if (destination.serves_terminals || needs_no_answer) air_to(destination, channel, run, now);
    if (destination.health.answers().ever()) {
      relays.push_back(&destination);
    } else if (destination.passes_on(channel, now)) {
      needs_no_answer = true;
    }
  }
  const bool is_withheld = !needs_no_answer && !destinations_.back().serves_terminals;
  for (const Bytes& datagram : run) {
    const auto copy = is_withheld ? std::make_shared<Bytes>(datagram) : nullptr;
    for (Destination* relay : relays) {
      // An answer may name any datagram, even of a channel that goes no further.
      const bool counts = !relay->health.answers().left_out().has(channel);
      relay->unrepeated.sent({wire::name_for_relays(datagram), counts ? datagram.size() : 0, now,
                              relay->passes_on(channel, now) ? copy : nullptr,
                              wire::channel_or_keys(datagram),
                              counts ? wire::vital_kind_of(datagram) : wire::kNotVital,
                              counts ? key_of(datagram) : std::nullopt});
    }
  }
}

void Destinations::send(std::span<const Bytes> datagrams, Instant now) {
  for_each_run(datagrams,
               [&](ChannelIndex channel, std::span<const Bytes> run) { send_run(channel, run, now); });
}

void Destinations::send_probe(const Bytes& probe, Instant now) {
  bool towards_terminals = false;
  for (Destination& destination : in_turn()) {
    if (destination.serves_terminals || towards_terminals) send_to(destination, {&probe, 1}, now);
    towards_terminals = towards_terminals || destination.passes_on(kKeysChannel, now);
  }
}

void Destinations::take_answer(Destination& relay, Instant now) {
  const std::optional<wire::RelayAnswer> answer = wire::read_relay_answer(relay.sender.take_reply());
  if (!answer) return;
  relay.answer = answer;
  for_each_run(relay.unrepeated.answered(*answer), [&](ChannelIndex channel, std::span<const Bytes> run) {
    air_to(destinations_.back(), channel, run, now);
  });
}

bool Destinations::take_answers(Instant now) {
  const auto awaits_answer = [&](const Destination& each) { return each.unrepeated.awaits_answer(now); };
  for (Destination& destination : destinations_) {
    if (awaits_answer(destination)) take_answer(destination, now);
  }
  return std::ranges::any_of(destinations_, awaits_answer);
}

void Destinations::follow_name(Destination& failing, Instant now) {
  const std::optional<os::UdpAddress> next = failing.moved.look_up(failing.address, failing.parsed, now);
  if (!next) return;
  warn_(fmt::format("{} has moved from {} to {}", failing.address, failing.parsed.host_text(),
                    next->host_text()));
  const std::scoped_lock lock(mutex_);
  failing.move_to(*next, now);
}

void Destinations::review(const failover::Reach& all, Instant now) {
  // Another server may know any of these relays by another address.
  const bool stranger_is_lossy = std::ranges::any_of(all.lossy, [&](const std::string& address) {
    return std::ranges::count(destinations_, address, &Destination::address) == 0;
  });
  // The monitors then hear through another what one has lost in a fade, so that is not replayed.
  const bool are_several = std::ranges::count(destinations_, true, &Destination::serves_terminals) > 1;
  for (Destination& destination : destinations_) {
    DestinationHealth& health = destination.health;
    const bool was_silent = health.answers().silent();
    const bool fails_others = stranger_is_lossy || names(all.lossy, destination);
    if (fails_others && are_several) destination.unrepeated.expect_fades();
    health.compare_with_others(fails_others, names(all.repeating, destination));
    health.review(all, now);
    if (health.failing(now)) follow_name(destination, now);
    if (destination.parsed.is_multicast()) continue;
    take_answer(destination, now);
    const bool keeps_losing =
        destination.unrepeated.keeps_losing() || (are_several && destination.unrepeated.keeps_fading());
    if (const auto answer = std::exchange(destination.answer, std::nullopt))
      health.answered(*answer, now, keeps_losing);
    const auto remember = [&](const auto& by_address) {
      for (const auto& [address, known] : by_address) {
        if (address == destination.address) health.remember(known);
      }
    };
    remember(all.further);
    // Something else that does not answer may have taken the relay's place.
    if (health.answers().expected()) remember(all.left_out);
    if (names(all.resting, destination)) {
      if (!health.has_error(now)) destination.cause = "a router refuses another server on this host";
      health.failed(DestinationHealth::Error::kUnreachable, now);
      health.rest(now);
    }
    // What went to this relay may have spoilt the others' rest.
    const auto rests = [&](const Destination& each) { return each.health.rests(now); };
    if (!was_silent && health.answers().silent() && std::ranges::any_of(destinations_, rests))
      rest_with(destination, true, now);
  }
  const std::scoped_lock lock(mutex_);
  for (std::size_t index = 0; index < unplugged_.size(); ++index)
    destinations_[index].unplugged = unplugged_[index];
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

void Destinations::watch_carriers(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "kestrel-carrier");
  do {
    std::vector<std::string> unplugged;
    for (const Destination& destination : destinations_) {
      std::unique_lock lock(mutex_);
      const os::UdpAddress address = destination.parsed;
      lock.unlock();
      unplugged.push_back(os::unplugged_interface(address, destination.interface));
    }
    const std::scoped_lock lock(mutex_);
    unplugged_.swap(unplugged);
  } while (!os::stopped_during(2 * kProbeInterval, stop));
}

void Destinations::configure(std::span<const std::string> optional, double most_loss, Duration turn_of_keys) {
  for (Destination& destination : destinations_) {
    destination.is_optional = names(optional, destination);
    destination.unrepeated.bear(most_loss);
    destination.unrepeated.set_turn_of_keys(turn_of_keys);
  }
}

std::vector<Evidence> Destinations::evidence(Lineage lineage, const HeardVersions& heard, Instant now) const {
  std::vector<Evidence> all;
  for (const Destination& each : destinations_) all.push_back(each.evidence(lineage, heard, now));
  return all;
}

Instant Destinations::unanswered_since() const {
  Instant since = Instant::max();
  for (const Destination& each : destinations_) since = std::min(since, each.unrepeated.unanswered_since());
  return since;
}

Instant Destinations::lost_until() const {
  Instant until;
  for (const Destination& each : destinations_) until = std::max(until, each.unrepeated.lost_until());
  return until;
}

bool Destinations::has_lost(ChannelIndex channel, Instant sent) const {
  return std::ranges::any_of(destinations_, [&](const Destination& each) {
    return each.unrepeated.drops(channel) || sent <= each.unrepeated.lost_until(channel);
  });
}

Instant Destinations::keys_sure_until() const {
  Instant until = Instant::max();
  for (const Destination& each : destinations_) until = std::min(until, each.unrepeated.keys().sure_until());
  return until;
}

bool Destinations::has_lost_keys(Instant sent) const {
  return std::ranges::any_of(destinations_, [&](const Destination& each) {
    return each.unrepeated.keys().are_dropped() || sent <= each.unrepeated.keys().lost_until();
  });
}

double Destinations::ordinary_loss() const {
  double loss = 0;
  for (const Destination& each : destinations_) loss = std::max(loss, each.unrepeated.ordinary_loss());
  return loss;
}

ChannelSet Destinations::carried_by_all(Instant now) const {
  ChannelSet channels = ChannelSet::every() - left_out_by_all();
  for (const Destination& destination : destinations_) {
    if (destination.health.seems_down(now)) return {};
    channels = channels & (destination.carried(now) | destination.health.answers().left_out());
  }
  return channels;
}

ChannelSet Destinations::left_out_by_all() const {
  ChannelSet channels = ChannelSet::every();
  for (const Destination& destination : destinations_)
    channels = channels & destination.health.answers().left_out();
  return channels;
}

wire::FurtherRelays Destinations::relays() const {
  std::string addresses;
  std::uint16_t answered = 0;
  for (const Destination& destination : destinations_) {
    addresses += destination.address + ' ';
    if (destination.health.answers().ever()) ++answered;
  }
  return {wire::checksum_of(as_bytes(addresses)), answered};
}

DestinationsStatus Destinations::status(Instant now) const {
  DestinationsStatus status{.reach = {.stranded = true, .unserved = ChannelSet::every()},
                            .group_withheld = !destinations_.back().serves_terminals};
  for (const Destination& destination : destinations_) {
    status.failed_sends += destination.sender.counters().failed;
    if (destination.health.failing(now)) {
      status.reach.failing.push_back(destination.address);
      if (!destination.needed_for().empty()) status.reach.needed.push_back(destination.address);
      status.causes[destination.address] = destination.explain(now);
    } else {
      status.reach.working.push_back(destination.address);
      if (destination.serves_terminals) status.group_withheld = false;
    }
    // The monitors hear nothing meanwhile. Handovers would leave no server time to find the relay failing.
    const bool is_awaited = destination.unrepeated.is_held_up(now);
    if (destination.serves_terminals && !destination.health.seems_down(now) && !is_awaited)
      status.reach.stranded = false;
    if (destination.serves_terminals)
      status.reach.unserved = status.reach.unserved - destination.carried(now);
    if (destination.health.answers().repeats_air()) status.reach.repeating.push_back(destination.address);
    if (destination.health.is_witnessed()) status.reach.witnessed.push_back(destination.address);
    if (now - destination.last_rested < kRestIsNews) status.reach.resting.push_back(destination.address);
    if (destination.health.answers().was_lossy(now)) status.reach.lossy.push_back(destination.address);
    if (const wire::FurtherRelays further = destination.health.answers().further(); further.answered > 0)
      status.reach.further.emplace(destination.address, further);
    if (destination.health.answers().knows_what_is_left_out())
      status.reach.left_out.emplace(destination.address, destination.health.answers().left_out());
    if (destination.health.proven(now)) status.reach.proven.push_back(destination.address);
  }
  for (const Destination& destination : destinations_) {
    const ChannelSet lacking = destination.needed_for() - destination.carried(now) - status.reach.unserved;
    status.reach.partly_served |= status.awaited[destination.address] = lacking;
  }
  return status;
}

}  // namespace kestrel::uplink
