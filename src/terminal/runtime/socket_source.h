// The default source of packets: the sockets of each line.
#pragma once

#include "base/config/address.h"
#include "base/os/line_receiver.h"
#include "kestrel/packet_source.h"
#include "terminal/runtime/line_aligner.h"
#include "terminal/runtime/silence_warnings.h"

namespace kestrel::runtime {

class SocketSource final : public PacketSource {
 public:
  /// It keeps `silence`, which must outlive it, up to date. Throws InputError.
  SocketSource(const std::vector<config::Line>& lines, SilenceWarnings& silence);

  void drain(const PacketSink& sink) override { drain_each(&os::LineReceiver::drain, sink); }
  void drain_until(const PacketSink& sink, const std::function<bool()>& stop) override;
  void drain_reports(const PacketSink& sink) override;
  [[nodiscard]] std::uint64_t overflows() const override;
  [[nodiscard]] std::size_t capacity() const override { return sockets_.front().capacity(); }
  [[nodiscard]] std::optional<std::string> buffer_warning() const {
    return sockets_.front().buffer_warning();
  }

 private:
  void drain_each(const std::function<void(os::LineReceiver&, const os::UdpReceiver::Handler&)>& how,
                  const PacketSink& sink);

  std::vector<os::LineReceiver> sockets_;
  LineAligner aligner_;
  SilenceWarnings& silence_;
};

}  // namespace kestrel::runtime
