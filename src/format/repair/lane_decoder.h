// Solves for the rows that one lane has lost.
#pragma once

#include <bitset>

#include "format/repair/lane_rows.h"
#include "format/repair/linear_system.h"
#include "format/repair/running_sums.h"
#include "format/wire/block_receiver.h"

namespace kestrel::repair {

/// It is given only rows and sums that are vouched for.
class LaneDecoder {
 public:
  LaneDecoder(std::size_t row_bytes, std::uint64_t next_row)
      : rows_(row_bytes, next_row), running_(row_bytes) {}

  /// Takes a manifest's word on the lane, whose rows in that run go up to `end`.
  void follow(const wire::ManifestFrame::Window& window, std::uint64_t end, Instant now);
  /// Takes its word on a sum, and on the later one that is to start where this ends.
  void expect(const RowSum& sum, std::uint16_t successor, const RecallPage& recall);
  void take_row(std::uint64_t row, ByteView bytes, const FrameSink& sink);
  void take_sum(const RowSum& sum, ByteView bytes, const FrameSink& sink);

  void add_to(wire::ReceiverCounters& counters) const;
  [[nodiscard]] std::size_t window_bytes() const { return window_.rows * rows_.row_bytes(); }
  void set_lending(bool lending) { rows_.set_lending(lending); }
  /// Whether more of the window is missing than its sums can mend.
  [[nodiscard]] bool is_overwhelmed() const;
  /// Gives up on the oldest rows, until copies of rows, equations and running sums take at most `bytes`.
  void shed(std::size_t bytes);
  void drop_arriving_frame() { rows_.drop_arriving_frame(); }
  [[nodiscard]] std::size_t running_bytes() const { return running_.memory_bytes(); }
  [[nodiscard]] std::size_t sheddable_bytes() const {
    return rows_.copy_bytes() + equation_bytes() + running_.memory_bytes();
  }
  [[nodiscard]] std::size_t memory_bytes() const {
    return rows_.memory_bytes() + equation_bytes() + running_.memory_bytes();
  }

 private:
  /// Whether a sum has a missing row, and few enough unknowns ever to be solved.
  [[nodiscard]] bool is_worth_using(const RowSum& sum, bool running) const;
  void keep(std::uint64_t row, Bytes bytes, const FrameSink& sink);
  void solve(LinearSystem& system, std::span<const LinearSystem::Term> terms, Bytes sum,
             const FrameSink& sink);
  void forget_before(std::uint64_t row);
  [[nodiscard]] std::size_t equation_bytes() const;

  LaneRows rows_;
  RunningSums running_;
  std::uint64_t running_until_ =
      0;  ///< All foretold sums are kept running up to this row, since rows have lately been gone.
  bool probed_ = false;  ///< In this run.
  wire::ManifestFrame::Window window_;
  std::map<std::pair<std::uint8_t, std::uint8_t>, LinearSystem>
      systems_;                         ///< By count of classes, and class.
  std::uint64_t arrived_ = 0;           ///< The highest row that has come.
  std::uint64_t first_missing_ = 0;     ///< No earlier row of the window is.
  std::bitset<UINT8_MAX> passed_over_;  ///< By class: the last sum that was foretold is not kept running.
  std::uint64_t rows_recovered_ = 0;
};

}  // namespace kestrel::repair
