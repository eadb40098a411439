// The default source of packets: one socket for each line.
#pragma once

#include "base/config/address.h"
#include "base/os/udp_receiver.h"
#include "kestrel/packet_source.h"

namespace kestrel::runtime {

class SocketSource final : public PacketSource {
 public:
  /// Throws InputError.
  explicit SocketSource(const std::vector<config::Line>& lines);

  void drain(const PacketSink& sink) override;
  [[nodiscard]] std::uint64_t overflows() const override;
  [[nodiscard]] std::optional<std::string> buffer_warning() const {
    return sockets_.front().buffer_warning();
  }

 private:
  std::vector<os::UdpReceiver> sockets_;
};

}  // namespace kestrel::runtime
