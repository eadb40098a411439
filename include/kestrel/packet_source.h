// The seam between the sockets and the rest of a terminal, for other receivers, recorders and test links.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "kestrel/status.h"

namespace kestrel {
inline namespace v1 {

struct Packet {
  std::span<const std::uint8_t> bytes;  ///< One UDP payload. Good only during the call that hands it over.
  BootTime arrival;       ///< When it reached this machine. An answer's age is measured from it.
  std::uint8_t line = 0;  ///< Which of the terminal file's lines carried it.
};

using PacketSink = std::function<void(const Packet&)>;

/// Owned by its terminal. Calls never overlap, but may come from any thread that uses the terminal, and must
/// not call the terminal back. Packets may be lost, repeated, reordered or damaged: the terminal trusts
/// nothing but their signatures and their arrival times.
class PacketSource {
 public:
  virtual ~PacketSource() = default;

  /// Hands over what has arrived, without blocking. A source that holds a packet back copies it, and gives it
  /// later with the time at which it should have arrived.
  virtual void drain(const PacketSink& sink) = 0;

  /// Hands over at least the reports that have arrived, and may leave the rest for drain(). It runs before
  /// each answer and for each awaited version, so a source that keeps the reports apart makes those cheaper.
  virtual void drain_reports(const PacketSink& sink) { drain(sink); }

  /// Like drain(), but it may leave later packets other than reports for another call once `stop` gives true.
  /// The terminal asks for that when a caller is waiting to be answered.
  virtual void drain_until(const PacketSink& sink, const std::function<bool()>& /*stop*/) { drain(sink); }

  /// Packets lost so far on this machine, because they were not drained in time.
  [[nodiscard]] virtual std::uint64_t overflows() const { return 0; }

  /// How many packets it can keep between two drains. With enough, an idle terminal drains only four times a
  /// second. With zero, it drains at least every 30 ms. The figure may change.
  [[nodiscard]] virtual std::size_t capacity() const { return 0; }

  /// File descriptors that poll() finds readable when reports have arrived, and that stay open as long as the
  /// source. With none, a terminal looks for an awaited version on a timer, and finds it a few milliseconds
  /// later.
  [[nodiscard]] virtual std::vector<int> report_descriptors() const { return {}; }
};

}  // namespace v1
}  // namespace kestrel
