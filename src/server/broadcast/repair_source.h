// Makes the repair packets over one section's recent reports.
#pragma once

#include <cmath>
#include <deque>

#include "format/repair/window_code.h"
#include "server/broadcast/row_window.h"

namespace kestrel::broadcast {

struct RepairPlan {
  Duration window{};
  std::size_t window_bytes = 0;  ///< Terminals have to hold the window, so it is bounded by this too.
  double bytes_per_second = 0;
  Duration interval{};  ///< Between blocks.
  /// For each row. With fewer than usual, a lost row more often waits for the next block's sums.
  double most_short_sums = INFINITY;
};

class RepairSource {
 public:
  RepairSource(std::size_t row_bytes, Instant now)
      : row_bytes_(row_bytes), rows_(row_bytes), credited_(now) {}

  /// Takes the next bytes that have been sent. The first may be at any offset.
  void add(wire::StreamOffset offset, ByteView bytes, Instant committed);
  /// Slides the window up to them, but never past `kept_from`, and returns how many packets are due. Any past
  /// `most` stay due for a while.
  std::size_t advance(const RepairPlan& plan, Instant now, wire::StreamOffset kept_from = UINT64_MAX,
                      std::size_t most = SIZE_MAX);
  [[nodiscard]] wire::RepairWindow window() const;
  /// How many of the usual short sums are to follow a block's rows. One always does.
  std::size_t short_sums(const RepairPlan& plan, std::size_t rows, std::size_t usual);
  /// The first row of the short sums, which take the last few blocks, back to this offset at least.
  [[nodiscard]] std::uint64_t short_from(wire::StreamOffset from) const;
  /// Its window must end where this one does.
  [[nodiscard]] Bytes sum(const repair::RowSum& rows) const;
  /// The class of the next packet over the whole window.
  std::uint8_t next_class() { return static_cast<std::uint8_t>(made_++ % window_.classes); }

 private:
  void choose_classes(const RepairPlan& plan);

  std::size_t row_bytes_;
  RowWindow rows_;  ///< The last is zero beyond the window's end.
  std::uint64_t end_row_ = 0;
  std::deque<std::pair<Instant, wire::StreamOffset>> starts_;  ///< Of the reports in the window.
  wire::RepairWindow window_;
  double most_bytes_ = 0;  ///< Of the window.
  std::size_t made_ = 0;
  double short_credit_ = 0;  ///< The part of a short sum that earlier blocks have left.
  double credit_ = 0;        ///< In packets.
  Instant credited_;
};

}  // namespace kestrel::broadcast
