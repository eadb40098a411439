#include "server/uplink/destination.h"

#include <fmt/format.h>

#include "base/record/keys_channel.h"
#include "format/wire/packet.h"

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

os::UdpAddress look_up(const std::string& address, bool optional, std::string& unknown) try {
  return os::UdpAddress::parse(address);
} catch (const InputError& error) {
  if (!optional) throw;
  unknown = error.what();
  return os::UdpAddress::parse("0.0.0.0" + address.substr(address.rfind(':')));
}

os::UdpSender air_sender_to(os::UdpAddress address, const std::string& interface,
                            os::SenderSettings settings) {
  settings.destinations = {address};
  settings.interface = interface;
  settings.is_report = wire::is_for_second_port;
  settings.channel_of = wire::channel_of;
  return os::UdpSender(settings);
}

}  // namespace

Destination::Destination(std::string named, os::SenderSettings settings, DestinationHealth judge,
                         bool optional)
    : address(std::move(named)),
      parsed(look_up(address, optional, unknown)),
      interface(parsed.is_multicast() ? settings.interface : ""),
      sender(air_sender_to(parsed, interface, std::move(settings))),
      health(std::move(judge)) {}

std::optional<DestinationHealth::Error> Destination::send(std::span<const Bytes> datagrams, Instant now,
                                                          const Warn& warn) {
  if (health.rests(now)) return std::nullopt;
  if (!unknown.empty() || !unplugged.empty()) {
    cause = !unknown.empty() ? unknown : unplugged + " has no carrier";
    health.failed(DestinationHealth::Error::kRefused, now);
    warn(fmt::format("cannot reach {}: {}", address, cause));
  } else if (sender.send(datagrams)) {
    health.accepted();
  } else {
    cause = std::generic_category().message(sender.counters().last_code);
    health.failed(DestinationHealth::Error::kRefused, now);
    warn(sender.counters().last_error);
  }
  const int code = sender.take_bounce();
  if (code == 0) return std::nullopt;
  const auto [error, words] = explain_bounce(code);
  cause = words;
  warn(fmt::format("cannot reach {}: {}", address, cause));
  return error;
}

void Destination::move_to(os::UdpAddress next, Instant now) {
  sender.redirect(parsed = next);
  unknown.clear();
  owed = {};
  answer.reset();
  broken_at.fill(now);
  health.moved();
}

void Destination::count_air(ChannelIndex channel, std::span<const Bytes> datagrams, std::uint64_t refused,
                            Instant now) {
  if (refused == 0 && !(ChannelSet::every() - health.answers().channels()).has(channel)) {
    for (const Bytes& datagram : datagrams) health.sent_bytes(datagram.size());
  }
  last_aired = now;
  health.carried_air(datagrams.size() - refused, refused, now);
  const bool are_keys =
      std::ranges::all_of(datagrams, [](ByteView each) { return wire::channel_of(each) == kKeysChannel; });
  if (channel >= kMaxChannels && !are_keys) return;
  std::optional<Instant>& since = are_keys ? keys_refused_since : refused_since[channel];
  since = refused == datagrams.size() ? std::optional(since.value_or(now)) : std::nullopt;
  // Keys may air seldom, so it takes a second refusal to show that the first has lasted.
  if (are_keys) loses_keys = now - since.value_or(now) >= kLastingFailure;
  const RelayAnswers& answers = health.answers();
  const bool passes = answers.expected() ? answers.channels().has(channel) : !health.has_error(now) && !since;
  if (!are_keys && (!passes || lacks_keys())) broken_at[channel] = now;
}

bool Destination::passes_on(ChannelIndex channel, Instant now) const {
  return serves_terminals && !(ChannelSet::every() - health.channels()).has(channel) && !health.loses(now);
}

ChannelSet Destination::carried(Instant now) const {
  ChannelSet channels;
  for (const ChannelIndex channel : lacks_keys() || health.failing(now) ? ChannelSet() : health.channels()) {
    if (now - refused_since[channel].value_or(now) < kLastingFailure && !owed.drops(channel))
      channels.add(channel);
  }
  return channels - health.incomplete();
}

ChannelSet Destination::needed_for() const {
  return serves_terminals && !is_optional ? ChannelSet::every() - health.answers().left_out() : ChannelSet();
}

Evidence Destination::evidence(Lineage lineage, const HeardVersions& heard, Instant now) const {
  Evidence evidence{.needed = needed_for()};
  const ChannelSet takes = serves_terminals ? carried(now) : ChannelSet();
  const ChannelSet carries = health.loses(now) ? ChannelSet() : takes;
  for (const ChannelIndex channel : ChannelSet::every()) {
    Evidence::Stretch& stretch = evidence.channels[channel];
    if (const std::optional<Version> witnessed = health.version_witnessed(lineage, channel)) {
      stretch = {.through = carries.has(channel) ? *witnessed : 0, .is_witnessed = true};
      continue;
    }
    stretch = health.answers().expected()
                  ? owed.vouch(channel, heard, now)
                  : Evidence::Stretch{.through = heard.by(last_aired)[channel], .flows = true};
    stretch.lost_until = std::max(stretch.lost_until, broken_at[channel]);
    stretch.flows = stretch.flows && takes.has(channel) && last_aired > stretch.lost_until;
    if (!carries.has(channel)) stretch.through = 0;
  }
  return evidence;
}

std::string Destination::explain(Instant now) const {
  if (!unknown.empty()) return unknown;
  return address == parsed.text() ? reason(now) : fmt::format("at {}, {}", parsed.host_text(), reason(now));
}

std::string Destination::reason(Instant now) const {
  const RelayAnswers& answers = health.answers();
  if (health.has_error(now)) return cause;
  if (answers.silent() && !answers.ever())
    return "the relay does not answer. If it is older than 0.8.0, upgrade it. If nothing there can answer, "
           "put a "
           "witness behind it, or list it in `unwatched` under [air]";
  if (answers.silent()) return "the relay does not answer";
  if (answers.has_forgotten_a_relay())
    return "the relay has restarted, and a further relay that it feeds has yet to answer it. If that one has "
           "gone for good, start the relay with other outputs";
  if (answers.channels().empty()) return "the relay cannot pass the air on, and its log says why";
  if (health.goes_unwitnessed(now)) return "no witness behind it hears anything, or none answers";
  return answers.lossy(now) ? "the relay repeats too little of what is sent to it. Check the way to it and "
                              "its --rate, or raise `design_loss`"
                            : cause;
}

}  // namespace kestrel::uplink
