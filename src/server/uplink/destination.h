// One socket through which the air leaves, and what is known of where it leads.
#pragma once

#include <functional>

#include "base/os/udp_sender.h"
#include "server/uplink/deliveries.h"
#include "server/uplink/destination_health.h"
#include "server/uplink/moved_address.h"
#include "server/uplink/owed_air.h"

namespace kestrel::uplink {

using Warn = std::function<void(const std::string&)>;

struct Destination {
  /// `settings` need name no destination. Throws InputError if the interface or the address cannot be used,
  /// but an `optional` one's name may be found later.
  Destination(std::string named, os::SenderSettings settings, DestinationHealth judge = {},
              bool optional = false);

  /// Gives the kind of ICMP error that has come back, if one has. The caller tells `health` of that.
  std::optional<DestinationHealth::Error> send(std::span<const Bytes> datagrams, Instant now,
                                               const Warn& warn);
  /// Sends to that address from now on. Nothing that was sent to the last one is vouched for any more.
  void move_to(os::UdpAddress next, Instant now);
  /// Call after sending one channel's air, of which the kernel `refused` so many datagrams.
  void count_air(ChannelIndex channel, std::span<const Bytes> datagrams, std::uint64_t refused, Instant now);

  /// `channel` may be a number that no channel has, as for keys, which go wherever any channel does.
  [[nodiscard]] bool passes_on(ChannelIndex channel, Instant now) const;
  /// The channels for which no lasting failure is known.
  [[nodiscard]] ChannelSet carried(Instant now) const;
  /// The channels on which nothing is acknowledged without it.
  [[nodiscard]] ChannelSet needed_for() const;
  [[nodiscard]] Evidence evidence(Lineage lineage, const HeardVersions& heard, Instant now) const;
  [[nodiscard]] bool lacks_keys() const { return loses_keys || owed.drops_keys(); }
  /// Why it fails, and where its name has led.
  [[nodiscard]] std::string explain(Instant now) const;

  std::string address;
  std::string unknown;  ///< Why its name has yet to lead anywhere, if so.
  os::UdpAddress parsed;
  std::string interface;
  os::UdpSender sender;
  MovedAddress moved;
  DestinationHealth health;
  OwedAir owed;
  std::optional<wire::RelayAnswer> answer;  ///< The latest since the last review.
  bool serves_terminals = true;
  bool is_optional = false;
  std::string cause;
  std::string unplugged;  ///< The name of its interface, while that has no carrier.
  Instant last_aired;
  /// The last time at which a channel was sent and could not pass, or was dropped before it could be sent.
  ByChannel<Instant> broken_at{};
  Instant last_bounce;
  Instant last_rested;  ///< For a refusal that came to this very sender.
  ByChannel<std::optional<Instant>> refused_since{};
  std::optional<Instant> keys_refused_since;
  bool loses_keys = false;  ///< Until some leave. No channel can be read for long without them.
  bool probed = false;      ///< At the last round of probes.

 private:
  [[nodiscard]] std::string reason(Instant now) const;
};

}  // namespace kestrel::uplink
