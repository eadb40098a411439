// The sockets through which the air leaves, and what is known of each destination.
#pragma once

#include <functional>
#include <map>

#include "base/os/udp_sender.h"
#include "server/failover/reach.h"
#include "server/settings/server_config.h"
#include "server/uplink/destination_health.h"

namespace kestrel::uplink {

struct DestinationsStatus {
  failover::Reach reach;
  std::map<std::string, std::string> causes;  ///< By the address of each failing destination.
  bool group_withheld = false;                ///< It is only for the monitors, and every other one fails.
  std::uint64_t failed_sends = 0;
};

/// For one thread alone, but for find_unplugged().
class Destinations {
 public:
  using Warn = std::function<void(const std::string&)>;

  /// Those at the addresses `answered` have answered this server before. Throws InputError if the interface
  /// or an address cannot be used.
  Destinations(const settings::AirConfig& air, std::span<const std::string> answered, Warn warn);

  /// A group that only the monitors hear gets just what went towards some terminal too. So no report counts
  /// as heard, and no batch is acknowledged, while this server knows that terminals get nothing.
  void send(std::span<const Bytes> datagrams, Instant now);
  /// The same for a probe of the uplink, which is no trial of the air.
  void send_probe(const Bytes& probe, Instant now);
  /// Every kProbeInterval. `answering` are the destinations that have answered other servers, `lossy` those
  /// that lost most of their air, and `unwitnessed` those behind which no witness hears anything.
  void take_answers(std::span<const std::string> answering, std::span<const std::string> lossy,
                    std::span<const std::string> unwitnessed, Instant now);
  /// For a server that is not sending, every kProbeInterval. An empty datagram goes to each destination that
  /// answers or has been failing, and to each that the broadcaster lacks.
  void probe(const failover::Reach& broadcaster, Instant now);

  /// For each destination, the name of its interface if that has no carrier. It may block.
  [[nodiscard]] std::vector<std::string> find_unplugged() const;
  /// Takes what find_unplugged() gave.
  void set_unplugged(std::span<const std::string> interfaces);

  [[nodiscard]] DestinationsStatus status(Instant now) const;

 private:
  struct Destination {
    std::string address;
    bool serves_terminals = true;
    os::UdpAddress parsed;
    std::string interface;
    os::UdpSender sender;
    DestinationHealth health;
    std::string cause;
    std::string unplugged;
    Instant last_bounce;
    bool probed = false;  ///< At the last call of probe().

    [[nodiscard]] std::string explain(Instant now) const;
  };
  using Turns = std::vector<std::reference_wrapper<Destination>>;

  void add(const std::string& address, bool serves_terminals, const settings::AirConfig& air);
  /// A host or router sends a server one ICMP error a second, about whichever packet comes first. So the
  /// relay that has gone longest without one comes first, and the group last.
  const Turns& in_turn();
  void for_each_served(Instant now, const std::function<void(Destination&)>& send);
  void send_to(Destination& destination, std::span<const Bytes> datagrams, Instant now);

  Warn warn_;
  std::vector<Destination> destinations_;  ///< The group comes last.
  Turns turns_;
  std::size_t relays_;
};

}  // namespace kestrel::uplink
