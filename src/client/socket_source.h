// The default source of packets: one socket for each line.
#pragma once

#include "config/address.h"
#include "kestrel/packet_source.h"
#include "os/udp_receiver.h"

namespace kestrel::client {

class SocketSource final : public PacketSource {
 public:
  /// Throws InputError.
  explicit SocketSource(const std::vector<Line>& lines);

  void drain(const PacketSink& sink) override;
  [[nodiscard]] std::uint64_t overflows() const override;
  [[nodiscard]] std::optional<std::string> buffer_warning() const {
    return sockets_.front().buffer_warning();
  }

 private:
  std::vector<UdpReceiver> sockets_;
};

}  // namespace kestrel::client
