// Receives one line of the air: a unicast port, or the two ports of a multicast group.
#pragma once

#include "base/os/udp_receiver.h"

namespace kestrel::os {

/// On a group, the reports have a port and so a socket buffer to themselves. They can be read without the
/// rest, and outlast a pause in which the rest overflows. Any datagram is accepted on either port.
/// Calls must not overlap, apart from wait().
class LineReceiver {
 public:
  /// Throws InputError for an unknown interface or an address that cannot be used.
  LineReceiver(const ListenSettings& settings, IsReport is_report);

  /// Hands over what is queued, the reports' port first. Otherwise it is like UdpReceiver::drain.
  void drain(const UdpReceiver::Handler& handler) { drain_until(handler, nullptr); }
  /// The same, but `stop` may cut the main port's part short.
  void drain_until(const UdpReceiver::Handler& handler, const std::function<bool()>& stop);
  /// Hands over at least the reports. Where they share a port with the rest, that is everything.
  void drain_reports(const UdpReceiver::Handler& handler);
  /// As UdpReceiver::reply.
  void reply(ByteView datagram) { main_.reply(datagram); }
  /// Blocks until something is queued, the timeout passes or a signal arrives.
  void wait(Duration timeout) const { wait_for_any(descriptors(), timeout); }
  [[nodiscard]] std::vector<int> descriptors() const;
  /// That of the reports' socket, unless they share one with the rest.
  [[nodiscard]] std::optional<int> report_descriptor() const {
    return reports_are_apart() ? std::optional(reports_.value().descriptor()) : std::nullopt;
  }

  [[nodiscard]] UdpAddress address() const { return main_.address(); }
  [[nodiscard]] const std::optional<std::string>& buffer_warning() const { return main_.buffer_warning(); }
  /// Set while this machine may be keeping the line, or one of its ports, silent.
  [[nodiscard]] std::optional<std::string> silence_warning() const;
  [[nodiscard]] SocketCounters counters() const;
  /// How many datagrams the kernel will queue on each port.
  [[nodiscard]] std::size_t capacity() const { return main_.capacity(); }

 private:
  [[nodiscard]] bool reports_are_apart() const;
  void remind_switch_in_silence();

  IsReport is_report_;
  UdpReceiver main_;
  std::optional<UdpReceiver> reports_;
  std::uint64_t on_main_port_ = 0;
  std::uint64_t on_report_port_ = 0;
  std::uint64_t heard_before_ = 0;
  Instant reminder_due_;
  std::optional<Instant> shared_at_;  ///< When a report last came on the main port.
};

}  // namespace kestrel::os
