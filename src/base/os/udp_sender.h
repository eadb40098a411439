// Sends datagrams to multicast groups and unicast addresses, in as few system calls as the kernel allows.
#pragma once

#include <optional>
#include <utility>

#include "base/os/udp_address.h"
#include "base/record/bytes.h"

namespace kestrel::os {

inline constexpr int kHighestDscp = 63;

using ChannelOf = std::optional<std::uint8_t> (*)(ByteView datagram);

struct SenderSettings {
  std::vector<UdpAddress> destinations;  ///< Each gets every datagram.
  std::string interface;                 ///< For multicast: a name or an address. Empty follows the routes.
  int hops = 1;                          ///< The multicast time to live.
  int dscp = 0;                          ///< The differentiated services code point, up to kHighestDscp.
  IsReport is_report = nullptr;          ///< Without it, a group gets everything on one port.
  ChannelOf channel_of = nullptr;        ///< Without it, one group gets every channel.
  std::uint32_t channel_step = 0;        ///< As for channel_group.
};

/// Counted once for each destination.
struct SenderCounters {
  std::uint64_t datagrams = 0;
  std::uint64_t failed = 0;
  std::string last_error;  ///< A sentence. The same cause gives the same text, so that a log can fold it.
  int last_code = 0;       ///< Its errno.
};

class UdpSender {
 public:
  /// Throws InputError for an unknown interface or a destination without a port.
  explicit UdpSender(const SenderSettings& settings);

  /// Never blocks or throws: what the kernel refuses is counted. Gives whether all of it was sent.
  /// Neighbours of one size travel through the kernel as one batch. An interface that was deleted and
  /// made again is found by itself.
  bool send(std::span<const Bytes> datagrams);

  /// For a sender with one destination. The replies and errors that have come from the last one are dropped.
  void redirect(UdpAddress destination);

  /// The errno of the latest ICMP error that a send has found since the last call, or zero. The kernel took
  /// that datagram, and it did not arrive. ARP's failure is such an error too.
  int take_bounce() { return std::exchange(bounce_, 0); }
  /// The start of the latest datagram that has come back since the last call, or nothing.
  Bytes take_reply();
  /// Whether a datagram that the kernel took has yet to leave, as while it waits for ARP.
  [[nodiscard]] bool holds_packets() const;

  [[nodiscard]] const SenderCounters& counters() const { return counters_; }

 private:
  /// Each has its own socket, so that one whose packets wait for ARP cannot fill the others' buffer.
  struct Line {
    UdpAddress destination;
    Descriptor socket;
  };

  /// Its channel, and whether it goes to a group's second port.
  [[nodiscard]] std::pair<std::uint8_t, bool> way_of(ByteView datagram) const;
  [[nodiscard]] UdpAddress address_for(const Line& line, ByteView datagram) const;
  void send_batch(const Line& line, std::span<const Bytes> batch);
  void choose_interface();
  void choose_interface_again();

  IsReport is_report_;
  ChannelOf channel_of_;
  std::uint32_t channel_step_;
  std::string interface_;
  Instant next_choice_;
  std::vector<Line> lines_;
  SenderCounters counters_;
  int bounce_ = 0;
};

}  // namespace kestrel::os
