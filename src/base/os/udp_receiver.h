// Receives one multicast group or unicast port, and tells when each datagram really arrived.
#pragma once

#include <functional>
#include <memory>

#include "base/os/arrival_clock.h"
#include "base/os/udp_membership.h"
#include "base/record/bytes.h"

namespace kestrel::os {

struct ListenSettings {
  UdpAddress address;     ///< A group to join, or a local address. Port 0 takes any free port.
  std::string interface;  ///< For multicast: a name or an address. Empty follows the routes.
  std::size_t buffer_bytes = std::size_t{4} * 1024 * 1024;
  std::vector<std::string> sources;  ///< For multicast: the only senders to hear. Empty hears any.
};

/// Another socket has a unicast port.
class PortTaken : public InputError {
 public:
  using InputError::InputError;
};

struct SocketCounters {
  std::uint64_t datagrams = 0;
  std::uint64_t kernel_drops = 0;  ///< For want of buffer. The kernel may count a batch of datagrams as one.
  std::uint64_t untimed = 0;       ///< Dropped because the wall clock stepped while they were queued.
};

/// Blocks until one is readable, the timeout passes or a signal arrives.
void wait_for_any(const std::vector<int>& descriptors, Duration timeout);

/// Calls must not overlap, apart from wait().
class UdpReceiver {
 public:
  using Handler = std::function<void(ByteView datagram, Instant arrival)>;

  /// Throws InputError for an unknown interface or an address that cannot be used.
  explicit UdpReceiver(const ListenSettings& settings);

  /// Hands over what is queued, oldest first, and gives the count. It never blocks, and under a flood it
  /// returns after a few thousand. Calling it on a timer costs far less than waking for each datagram.
  /// In a silence it joins the group afresh once a second, so that it outlasts its interface.
  /// It ends early if there is a `stop`, and that gives true.
  std::size_t drain(const Handler& handler, const std::function<bool()>& stop = nullptr);

  /// Sends this to the first few who have sent something to a unicast address since the last call, from the
  /// address that each used. A link may go one way, so failures are ignored.
  void reply(ByteView datagram);

  /// Leaves its group together with `other`, and joins again with it. The kernel tells the switch of a join
  /// only if the group had no member left on this machine.
  void rejoin_with(UdpReceiver& other);

  /// Blocks until something is queued, the timeout passes or a signal arrives.
  void wait(Duration timeout) const { wait_for_any({descriptor()}, timeout); }
  /// For poll().
  [[nodiscard]] int descriptor() const { return socket_.get(); }

  [[nodiscard]] UdpAddress address() const;
  /// Set if the system granted less buffer than was wanted: both sizes, and the setting to change.
  [[nodiscard]] const std::optional<std::string>& buffer_warning() const { return buffer_warning_; }
  /// Set during a silence that this machine may be causing: the cause, and its cure.
  [[nodiscard]] const std::optional<std::string>& silence_warning() const { return silence_warning_; }
  [[nodiscard]] SocketCounters counters() const;
  /// How many datagrams the kernel will queue, going by what it has lately charged for them.
  [[nodiscard]] std::size_t capacity() const;

 private:
  [[nodiscard]] ClockReading read_clocks() const;
  /// Gives their arrival.
  std::optional<Instant> deliver(mmsghdr& message, const Handler& handler);
  void note_sender(msghdr& message);
  void learn_charge(std::size_t queued_bytes, std::size_t datagrams);
  void watch_for_silence(bool heard);
  [[nodiscard]] std::optional<std::string> rejoin_and_diagnose();

  Descriptor step_alarm_;
  ArrivalClock clock_;
  Descriptor socket_;
  std::optional<std::string> buffer_warning_;
  SocketCounters counters_;
  std::vector<std::pair<UdpAddress, in_addr_t>> senders_;  ///< Each with the local address that it sent to.
  /// Of the buffer, for a datagram. Some drivers give each a whole page, which counts along with its header.
  std::size_t charge_ = 4096 + 256;
  Instant charge_check_due_;

  std::optional<GroupMembership> membership_;
  bool routed_;
  Instant silence_check_due_;
  std::optional<unsigned> heard_on_;  ///< The index of the interface that has worked, or zero for unicast.
  UdpAddress last_sender_;
  std::optional<std::string> silence_warning_;
};

}  // namespace kestrel::os
