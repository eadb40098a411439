// The socket and the thread that put a Transmitter's packets on the air.
#pragma once

#include <thread>

#include "base/os/udp_sender.h"
#include "server/peers/folded_log.h"
#include "server/settings/server_config.h"
#include "server/uplink/transmitter.h"

namespace kestrel::uplink {

/// Throws InputError if the signing key or the popularity file cannot be used.
AirSetup read_air_setup(const settings::ServerConfig& config);

class SendingThread {
 public:
  /// The last two must outlive it. Throws InputError if the interface cannot be used.
  SendingThread(const settings::AirConfig& air, Transmitter& transmitter, peers::FoldedLog& warnings);

  [[nodiscard]] std::uint64_t failed_sends() const { return failed_sends_; }

 private:
  void run(const std::stop_token& stop);

  Transmitter& transmitter_;
  peers::FoldedLog& warnings_;
  os::UdpSender sender_;
  std::atomic<std::uint64_t> failed_sends_ = 0;
  std::jthread thread_;
};

}  // namespace kestrel::uplink
