// All the destinations of a server or a relay.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "server/uplink/destination.h"

namespace kestrel::uplink {

struct DestinationsStatus {
  failover::Reach reach;
  std::map<std::string, std::string> causes;  ///< By the address of each failing destination.
  std::map<std::string, ChannelSet>
      awaited;                  ///< What each lacks that is needed for it, while another has it.
  bool group_withheld = false;  ///< It is only for the monitors, and every other one fails.
  std::uint64_t failed_sends = 0;
};

/// For one thread alone.
class Destinations {
 public:
  using OnRepeated = std::function<void(wire::PacketName)>;

  /// One that serves no terminals must come last. A relay gives `on_repeated`, which is told of each packet
  /// that all of them have taken, and that all the relays among them have named.
  Destinations(std::vector<Destination> destinations, Warn warn, OnRepeated on_repeated = nullptr);

  /// A group that only the monitors hear gets just what went towards some terminal too. So no report counts
  /// as heard, and no batch is acknowledged, while no destination carries its channel. Where only relays do,
  /// it gets each datagram once one has repeated it.
  void send(std::span<const Bytes> datagrams, Instant now);
  /// Call when reports have been dropped in place of being sent.
  void all_missed(Instant now);
  /// As send(), for a probe of the uplink, which is no trial of the air.
  void send_probe(const Bytes& probe, Instant now);
  /// Takes the relays' answers. Call again soon if it gives true.
  bool take_answers(Instant now);
  /// Sends each relay about so many bytes of what it has missed. Gives the most that any was sent.
  std::size_t send_again(std::size_t bytes, Instant now);
  /// Call every kProbeInterval. `all` is what the servers say together. Its `resting`
  /// is of those alone that send from this one's address.
  void review(const failover::Reach& all, Instant now);
  /// For a server that is not sending, every kProbeInterval. An empty datagram goes to each destination that
  /// should answer or has been failing, and to each that the broadcaster lacks.
  void probe(const failover::Reach& broadcaster, Instant now);
  /// Publishing goes on without the `optional` ones, while some destination works. A relay fails if it loses
  /// more than `most_loss`.
  void configure(std::span<const std::string> optional, double most_loss, Duration turn_of_keys);

  [[nodiscard]] DestinationsStatus status(Instant now) const;
  /// One for each, always in the same order.
  [[nodiscard]] std::vector<Evidence> evidence(Lineage lineage, const HeardVersions& heard,
                                               Instant now) const;
  /// By all that are meant to carry them, and by one at least.
  [[nodiscard]] ChannelSet carried_by_all(Instant now) const;
  [[nodiscard]] ChannelSet left_out_by_all() const;
  [[nodiscard]] wire::FurtherRelays relays() const;

 private:
  using Turns = std::vector<std::reference_wrapper<Destination>>;

  /// A host or router sends a server one ICMP error a second, about whichever packet comes first. So the
  /// destination that has gone longest without one comes first, and the monitors' group last.
  const Turns& in_turn();
  void send_run(ChannelIndex channel, std::span<const Bytes> run, Instant now);
  /// Says whether it all left.
  bool air_to(Destination& destination, ChannelIndex channel, std::span<const Bytes> run, Instant now);
  void follow_name(Destination& failing, Instant now);
  void take_answer(Destination& relay, Instant now);
  void send_to(Destination& destination, std::span<const Bytes> datagrams, Instant now);
  /// A router has one allowance of errors for each sender, and every packet that it refuses uses that up. So
  /// all that it may be refusing rest together. Call before `refused` is told of its error.
  void rest_with(Destination& refused, bool is_news, Instant now);
  /// Has a thread of its own, since the kernel may keep it waiting.
  void watch_carriers(const std::stop_token& stop);

  Warn warn_;
  OnRepeated on_repeated_;
  std::vector<Destination> destinations_;
  Turns turns_;
  std::mutex mutex_;                    ///< Also held to change a destination's address.
  std::vector<std::string> unplugged_;  ///< By destination, under the mutex.
  std::jthread carrier_thread_;
};

}  // namespace kestrel::uplink
