// The thread that puts a Transmitter's packets on the air.
#pragma once

#include <thread>

#include "server/peers/folded_log.h"
#include "server/peers/heartbeat.h"
#include "server/uplink/destinations.h"
#include "server/uplink/uplink_watch.h"

namespace kestrel::uplink {

/// Throws InputError if the signing key or the popularity file cannot be used.
AirSetup read_air_setup(const settings::ServerConfig& config);

class SendingThread {
 public:
  /// Gives what the witnesses are telling this server.
  using AskWitnesses = std::function<std::vector<failover::WitnessReport>()>;

  /// What it is given by reference must outlive it. Throws InputError if the interface cannot be used.
  SendingThread(const settings::ServerConfig& config, Transmitter& transmitter, UplinkWatch& uplinks,
                const peers::Peers& peers, peers::FoldedLog& warnings, AskWitnesses ask_witnesses);

  /// Safe to call from any thread.
  [[nodiscard]] DestinationsStatus status() const;

 private:
  void run(const std::stop_token& stop);
  /// Probes while this server is not sending, and brings status() up to date.
  void review(bool sending, Instant now);

  const settings::ServerConfig& config_;
  Transmitter& transmitter_;
  UplinkWatch& uplinks_;
  const peers::Peers& peers_;
  AskWitnesses ask_witnesses_;
  WitnessDoubt whole_feed_{""};
  Destinations destinations_;
  mutable std::mutex mutex_;
  DestinationsStatus status_;
  std::jthread thread_;
};

}  // namespace kestrel::uplink
