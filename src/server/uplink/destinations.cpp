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

Destinations::Destinations(std::vector<Destination> destinations, Warn warn, OnRepeated on_repeated)
    : warn_(std::move(warn)),
      on_repeated_(std::move(on_repeated)),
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

bool Destinations::air_to(Destination& destination, ChannelIndex channel, std::span<const Bytes> run,
                          Instant now) {
  const std::uint64_t failed_before = destination.sender.counters().failed;
  send_to(destination, run, now);
  const std::uint64_t refused = destination.sender.counters().failed - failed_before;
  destination.count_air(channel, run, refused, now);
  return refused == 0 && !destination.health.has_error(now);
}

void Destinations::send_run(ChannelIndex channel, std::span<const Bytes> run, Instant now) {
  bool needs_no_answer = false;
  bool has_left = true;
  std::vector<std::pair<Destination*, bool>> relays;  // With whether each one's word counts.
  for (Destination& destination : in_turn()) {
    const bool is_sent =
        (destination.serves_terminals || needs_no_answer) && air_to(destination, channel, run, now);
    const RelayAnswers& answers = destination.health.answers();
    if (!answers.expected()) {
      has_left = has_left && is_sent;
      needs_no_answer = needs_no_answer || destination.passes_on(channel, now);
    } else if (!answers.left_out().has(channel)) {
      relays.emplace_back(&destination, on_repeated_ || destination.passes_on(channel, now));
    }
  }
  const bool is_withheld = !needs_no_answer && !destinations_.back().serves_terminals;
  const std::size_t awaited = on_repeated_ ? (has_left ? relays.size() : 0) : (is_withheld ? 1 : 0);
  for (const Bytes& datagram : run) {
    const std::optional<wire::PacketName> name = wire::name_of(datagram);
    if (name && on_repeated_ && has_left && relays.empty()) on_repeated_(*name);
    if (!name || relays.empty()) continue;
    const auto parcel = std::make_shared<Parcel>(Parcel{*name, datagram, awaited});
    for (const auto& [relay, counts] : relays) relay->owed.sent(parcel, counts, now);
  }
}

void Destinations::send(std::span<const Bytes> datagrams, Instant now) {
  for_each_run(datagrams,
               [&](ChannelIndex channel, std::span<const Bytes> run) { send_run(channel, run, now); });
}

void Destinations::all_missed(Instant now) {
  for (Destination& destination : destinations_) destination.broken_at.fill(now);
}

void Destinations::send_probe(const Bytes& probe, Instant now) {
  bool towards_terminals = false;
  for (Destination& destination : in_turn()) {
    if (destination.serves_terminals || towards_terminals) send_to(destination, {&probe, 1}, now);
    towards_terminals = towards_terminals || destination.passes_on(kKeysChannel, now);
  }
}

void Destinations::take_answer(Destination& relay, Instant now) {
  relay.owed.expire(now);
  const std::optional<wire::RelayAnswer> answer = wire::read_relay_answer(relay.sender.take_reply());
  if (!answer || !relay.owed.is_news(*answer)) return;
  relay.answer = answer;
  if (relay.health.answers().has_forgotten_a_relay(*answer)) return;
  std::vector<Bytes> for_monitors;
  for (const std::shared_ptr<Parcel>& parcel : relay.owed.answered(*answer, now))
    on_repeated_ ? on_repeated_(parcel->name) : for_monitors.push_back(parcel->datagram);
  for_each_run(for_monitors, [&](ChannelIndex channel, std::span<const Bytes> run) {
    air_to(destinations_.back(), channel, run, now);
  });
}

bool Destinations::take_answers(Instant now) {
  const auto awaits_answer = [&](const Destination& each) { return each.owed.awaits_answer(); };
  for (Destination& destination : destinations_) {
    if (awaits_answer(destination)) take_answer(destination, now);
  }
  return std::ranges::any_of(destinations_, awaits_answer);
}

std::size_t Destinations::send_again(std::size_t bytes, Instant now) {
  std::size_t most = 0;
  for (Destination& relay : destinations_) {
    // One that loses too much would take the others' air in vain.
    if (relay.health.answers().lossy(now)) continue;
    const std::vector<Bytes> due = relay.owed.take_due(bytes, now);
    if (due.empty()) continue;
    send_to(relay, due, now);
    std::size_t sent = 0;
    for (const Bytes& datagram : due) sent += wire::air_bytes(datagram);
    most = std::max(most, sent);
  }
  return most;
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
  for (Destination& destination : destinations_) {
    DestinationHealth& health = destination.health;
    const bool was_silent = health.answers().silent();
    const bool fails_others = stranger_is_lossy || names(all.lossy, destination);
    health.compare_with_others(fails_others, names(all.repeating, destination));
    health.review(all, now);
    if (health.failing(now) || !destination.unknown.empty()) follow_name(destination, now);
    if (destination.parsed.is_multicast()) continue;
    take_answer(destination, now);
    if (const auto answer = std::exchange(destination.answer, std::nullopt))
      health.answered(*answer, now, destination.owed.named_bytes(), destination.owed.keeps_losing());
    for (const auto& [address, known] : all.further) {
      if (address == destination.address) health.remember(known);
    }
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
    destination.owed.configure({most_loss, turn_of_keys, true});
  }
}

std::vector<Evidence> Destinations::evidence(Lineage lineage, const HeardVersions& heard, Instant now) const {
  std::vector<Evidence> all;
  for (const Destination& each : destinations_) all.push_back(each.evidence(lineage, heard, now));
  return all;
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
    const bool is_awaited = destination.owed.is_held_up(now);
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
    if (destination.health.proven(now)) status.reach.proven.push_back(destination.address);
  }
  for (const Destination& destination : destinations_) {
    const ChannelSet lacking = destination.needed_for() - destination.carried(now) - status.reach.unserved;
    status.reach.partly_served |= status.awaited[destination.address] = lacking;
  }
  return status;
}

}  // namespace kestrel::uplink
