// Some rows of a page, coded against a model so that they stand alone, a row at a time.
#pragma once

#include "base/record/column.h"
#include "format/page_codec/page_model.h"

namespace kestrel::page_codec {

/// The slot of each row.
using RowSlots = std::span<const std::uint8_t>;

/// How many of a page's rows each segment but the last has.
std::size_t rows_in_segment(std::size_t rows, std::size_t segment_rows);
/// The `index`th of a page's segments, which is empty if there are fewer.
RowSlots segment_of(RowSlots page, std::size_t rows_in_each, std::size_t index);
/// All of them.
std::vector<RowSlots> segments_of(RowSlots page, std::size_t segment_rows);

/// Asks for a column's rows, which are seldom in the processor's cache. GCC would drop a call to this as
/// having no effect.
[[gnu::always_inline]] inline void prefetch_rows(const Column& column, RowSlots slots) {
  constexpr std::size_t kNumbersInLine = 8;
  for (std::size_t row = 0; row < slots.size() + kNumbersInLine - 1; row += kNumbersInLine)
    __builtin_prefetch(&column.numbers[slots[std::min(row, slots.size() - 1)]], 0, 2);
  __builtin_prefetch(&column.present[slots.front()], 0, 2);
  __builtin_prefetch(&column.present[slots.back()], 0, 2);
}

/// Some rows of a page, which are to be coded as a segment.
struct EncodingJob {
  const ColumnRefs* columns = nullptr;
  RowSlots slots;  ///< At least one.
  Bytes* coded = nullptr;
};

/// The rows of a job in each lane.
template <std::size_t Width>
class LaneSegments {
 public:
  /// The longest comes first. They must outlive their use.
  void reset(std::span<const EncodingJob> jobs) {
    jobs_ = jobs;
    for (std::size_t lane = 0; lane < jobs.size(); ++lane) {
      for (std::size_t row = 0; const std::uint8_t slot : jobs[lane].slots) {
        slots_[row][lane] = slot;
        lane_counts_[row++] = static_cast<std::uint8_t>(lane + 1);
      }
    }
  }

  /// Those that have this row.
  [[nodiscard]] LaneSet<Width> lanes_at(int row) const { return LaneSet<Width>::first(lane_counts_[row]); }
  [[nodiscard]] RowSlots slots(std::size_t lane) const { return jobs_[lane].slots; }
  [[nodiscard]] std::size_t slot(int row, std::size_t lane) const { return slots_[row][lane]; }
  [[nodiscard]] const Column& column(int place, std::size_t lane) const {
    return *(*jobs_[lane].columns)[place];
  }

 private:
  std::span<const EncodingJob> jobs_;
  std::array<Lanes<std::uint8_t, Width>, kSlotsPerPage> slots_;
  std::array<std::uint8_t, kSlotsPerPage> lane_counts_;
};

/// Codes the model's column for the sheet's rows, after every column that the model refers to.
void write_numbers(SymbolWriter& symbols, const NumberModel& model, Sheet& sheet, const ColumnRefs& columns);

/// Adds to `bits_by_column`, if it is given, what each column took.
void write_segment(SymbolWriter& symbols, const PageModel& model, const ColumnRefs& columns, RowSlots slots,
                   std::span<double> bits_by_column = {});

}  // namespace kestrel::page_codec
