// Makes the repair packets over one section's recent reports.
#pragma once

#include <deque>

#include "format/repair/window_code.h"

namespace kestrel::broadcast {

struct RepairPlan {
  Duration window{};
  std::size_t window_bytes = 0;  ///< Terminals have to hold the window, so it is bounded by this too.
  double bytes_per_second = 0;
};

class RepairSource {
 public:
  RepairSource(std::size_t row_bytes, Instant now) : buffer_(row_bytes, 0), credited_(now) {}

  /// Takes the next bytes that have been sent. The first may be at any offset.
  void add(wire::StreamOffset offset, ByteView bytes, Instant committed);
  /// Slides the window up to them, and returns how many packets are due.
  std::size_t advance(const RepairPlan& plan, Instant now);
  [[nodiscard]] wire::RepairWindow window() const;
  /// The next packet's class, and its row.
  std::pair<std::uint8_t, Bytes> make(wire::BlockId packet);

 private:
  void choose_classes();

  repair::StreamBuffer buffer_;
  std::deque<std::pair<Instant, wire::StreamOffset>> starts_;  ///< Of the reports in the window.
  wire::RepairWindow window_;
  std::size_t made_ = 0;
  double credit_ = 0;  ///< In packets.
  Instant credited_;
};

}  // namespace kestrel::broadcast
