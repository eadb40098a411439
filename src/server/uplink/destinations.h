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
  bool group_withheld = false;                ///< It is only for the monitors, and the server is stranded.
  std::uint64_t failed_sends = 0;
};

/// For one thread alone.
class Destinations {
 public:
  using Warn = std::function<void(const std::string&)>;

  /// Throws InputError if the interface or an address cannot be used.
  Destinations(const settings::AirConfig& air, Warn warn);

  /// A group that only the monitors hear gets just what went towards some terminal too. So no report counts
  /// as heard, and no batch is acknowledged, while this server knows that terminals get nothing.
  void send(std::span<const Bytes> datagrams, Instant now);
  /// For a server that is not sending, every kProbeInterval. An empty datagram goes to each of `addresses`,
  /// and to each destination that has been failing. Nothing else reaches those, so it takes no air from them.
  void probe(std::span<const std::string> addresses, Instant now);

  [[nodiscard]] DestinationsStatus status(Instant now) const;

 private:
  struct Destination {
    std::string address;
    bool serves_terminals = true;
    os::UdpSender sender;
    DestinationHealth health;
    std::string cause;
    bool probed = false;  ///< At the last call of probe().
  };

  void add(const std::string& address, bool serves_terminals, const settings::AirConfig& air);
  void send_to(Destination& destination, std::span<const Bytes> datagrams, Instant now);

  Warn warn_;
  std::vector<Destination> destinations_;  ///< The group comes last.
};

}  // namespace kestrel::uplink
