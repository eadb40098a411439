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
  /// Gives the destinations behind which no witness hears anything.
  using Unwitnessed = std::function<std::vector<std::string>()>;

  /// What it is given by reference must outlive it. Throws InputError if the interface cannot be used.
  SendingThread(const settings::ServerConfig& config, Transmitter& transmitter, UplinkWatch& uplinks,
                const peers::Peers& peers, peers::FoldedLog& warnings, Unwitnessed unwitnessed);

  /// Safe to call from any thread.
  [[nodiscard]] DestinationsStatus status() const;

 private:
  void run(const std::stop_token& stop);
  /// Has a thread of its own, since the kernel may keep it waiting.
  void watch_carriers(const std::stop_token& stop);
  /// Probes while this server is not sending, and brings status() up to date.
  void review(bool sending, Instant now);

  Transmitter& transmitter_;
  UplinkWatch& uplinks_;
  const peers::Peers& peers_;
  Unwitnessed unwitnessed_;
  Destinations destinations_;
  mutable std::mutex mutex_;
  DestinationsStatus status_;
  std::vector<std::string> unplugged_;
  std::jthread carrier_thread_;
  std::jthread thread_;
};

}  // namespace kestrel::uplink
