// Receives one multicast group or unicast port, and tells when each datagram really arrived.
#pragma once

#include <functional>
#include <memory>

#include "base/os/arrival_clock.h"
#include "base/os/udp_address.h"
#include "base/record/bytes.h"

namespace kestrel::os {

struct ListenSettings {
  UdpAddress address;     ///< A group to join, or a local address. Port 0 takes any free port.
  std::string interface;  ///< For multicast: a name or an address. Empty follows the routes.
  std::size_t buffer_bytes = std::size_t{4} * 1024 * 1024;
};

struct SocketCounters {
  std::uint64_t datagrams = 0;
  std::uint64_t kernel_drops = 0;  ///< For want of buffer. The kernel may count a batch of datagrams as one.
  std::uint64_t untimed = 0;       ///< Dropped because the wall clock stepped while they were queued.
};

/// Calls must not overlap, apart from wait().
class UdpReceiver {
 public:
  using Handler = std::function<void(ByteView datagram, Instant arrival)>;

  /// Throws InputError for an unknown interface or an address that cannot be used.
  explicit UdpReceiver(const ListenSettings& settings);

  /// Hands over what is queued, oldest first, and gives the count. It never blocks, and under a flood it
  /// returns after a few thousand. Calling it on a timer costs far less than waking for each datagram.
  std::size_t drain(const Handler& handler);

  /// Blocks until something is queued, the timeout passes or a signal arrives.
  void wait(Duration timeout) const;
  /// For poll().
  [[nodiscard]] int descriptor() const { return socket_.get(); }

  [[nodiscard]] UdpAddress address() const;
  /// Set if the system granted less buffer than was wanted: both sizes, and the setting to change.
  [[nodiscard]] const std::optional<std::string>& buffer_warning() const { return buffer_warning_; }
  [[nodiscard]] SocketCounters counters() const;

 private:
  [[nodiscard]] ClockReading read_clocks() const;
  void deliver(mmsghdr& message, const Handler& handler);

  Descriptor step_alarm_;
  ArrivalClock clock_;
  Descriptor socket_;
  std::optional<std::string> buffer_warning_;
  std::unique_ptr<std::uint8_t[]> slots_;  // NOLINT(*-avoid-c-arrays): left untouched, so mostly not resident
  SocketCounters counters_;
};

}  // namespace kestrel::os
