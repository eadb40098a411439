// The thread that puts a Transmitter's packets on the air.
#pragma once

#include <thread>

#include "server/peers/folded_log.h"
#include "server/peers/heartbeat.h"
#include "server/uplink/destinations.h"
#include "server/uplink/known_relays.h"
#include "server/uplink/uplink_watch.h"

namespace kestrel::uplink {

/// Throws InputError if the signing key or the popularity file cannot be used.
AirSetup read_air_setup(const settings::ServerConfig& config);

class SendingThread {
 public:
  struct Hooks {
    /// Gives what the witnesses are telling this server.
    std::function<std::vector<failover::WitnessReport>()> ask_witnesses;
    /// Is offered what the destinations vouch for, every few milliseconds.
    std::function<void(const Deliveries::Vouch&, Instant)> review_deliveries;
  };

  /// What it is given by reference must outlive it. Throws InputError if the interface cannot be used.
  SendingThread(const settings::ServerConfig& config, Transmitter& transmitter, UplinkWatch& uplinks,
                const peers::Peers& peers, peers::FoldedLog& warnings, Hooks hooks);

  /// These two are safe to call from any thread.
  void reload(const settings::AirConfig& air);
  [[nodiscard]] DestinationsStatus status() const;
  /// For one other thread, which may wait for the disk.
  void save_known_relays(peers::FoldedLog& warnings) { known_relays_.save(status().reach, warnings); }

 private:
  void run(const std::stop_token& stop);
  void send_again(Instant now);
  /// Probes while this server is not sending, and brings status() up to date.
  void review(bool sending, Instant now);

  const settings::ServerConfig& config_;
  Transmitter& transmitter_;
  UplinkWatch& uplinks_;
  const peers::Peers& peers_;
  Hooks hooks_;
  KnownRelays known_relays_;
  WitnessDoubt whole_feed_{""};
  Destinations destinations_;
  Instant next_resending_;
  mutable std::mutex mutex_;
  std::vector<std::string> optional_;
  double design_loss_;
  DestinationsStatus status_;
  std::jthread thread_;
};

}  // namespace kestrel::uplink
