// One field's numbers, and the choice of how to code them in this report.
#pragma once

#include <optional>

#include "format/report_codec/coded_column.h"
#include "format/report_codec/lessons.h"
#include "format/report_codec/number_code.h"
#include "format/report_codec/row_format.h"

namespace kestrel::report_codec {

/// How a report's records are divided.
struct RowShape {
  std::size_t records_in_chunk = 0;  ///< A power of two.
  std::vector<std::uint8_t> close;   ///< For each record.

  [[nodiscard]] bool in_one_chunk(std::uint32_t record, std::uint32_t other) const {
    return (record ^ other) < records_in_chunk;
  }
};

/// Where a column leaves its coded cells, among those of the other columns.
struct CodedCells {
  /// A word has a cell's bits and their count, or else its column's place and kLong.
  static constexpr unsigned kLengthBits = 64 - bits::kBitsAtOnce;
  static constexpr unsigned kLong = (1U << kLengthBits) - 1;

  void set(std::size_t cell, std::uint64_t bits, unsigned length) const {
    words[turns[cell]] = bits << kLengthBits | length;
  }
  /// For one that has been written to `long_cells`.
  void set_long(std::size_t cell) const { set(cell, column, kLong); }

  std::span<std::uint64_t> words;
  std::span<const std::uint32_t> turns;  ///< By cell: its place in `words`.
  std::size_t column;
  CodedColumn& long_cells;
};

/// Numbers that some records have, coded with one code for all or with a second for the close records.
class NumberColumn {
 public:
  using Numbers = std::span<const std::int64_t>;
  /// The columns before this one. Those without numbers are null.
  using Earlier = std::span<const NumberColumn* const>;
  /// A column may have values, their differences from the old values, or both to choose from.
  struct Cells {
    std::span<const std::uint32_t> records;
    Numbers values;
    Numbers differences;
  };

  /// Chooses what to send, and what to take from it unless it is `plain`. It follows `lesson` while that
  /// fits, and otherwise renews it. The shape, the cells and the lesson, which may be null, must outlive it.
  NumberColumn(const RowShape& shape, ColumnName name, Cells cells, bool plain, Earlier earlier,
               ColumnLesson* lesson);

  /// Whether it has chosen a second code.
  [[nodiscard]] bool is_split() const { return split_; }

  /// Writes the column's code to `code`, and its numbers to `cells`. `any_split` says whether any column is.
  void write(Earlier earlier, bool any_split, bits::BitWriter& code, const CodedCells& cells) const;

 private:
  /// Some of the far cells, or of the close ones.
  struct Sample {
    std::vector<std::uint32_t> places;
    double share = 1;  ///< Of those that it stands for.
  };
  struct Choice {
    std::size_t reference = kNoReference;
    Series residuals;  ///< Of the sample.
    double bits = 0;   ///< For all the cells that the sample stands for.
  };

  void choose(Earlier earlier);
  /// Says whether the lesson fits.
  bool follow(const ColumnLesson& lesson, Earlier earlier);
  [[nodiscard]] ColumnLesson as_lesson(Earlier earlier) const;

  [[nodiscard]] Numbers sent() const { return sends_differences_ ? cells_.differences : cells_.values; }
  [[nodiscard]] const NumberColumn& source_of(std::size_t reference, Earlier earlier) const {
    return reference == kOwnLatest ? *this : *earlier[earlier.size() + 1 - reference];
  }
  [[nodiscard]] std::size_t close_cells() const;
  /// The places of the far cells and of the close ones, or else of all and of none.
  [[nodiscard]] std::array<std::vector<std::uint32_t>, 2> places_by_set(bool split) const;
  [[nodiscard]] std::array<Sample, 2> take_samples() const;
  [[nodiscard]] Choice best_choice(Earlier earlier, const Sample& sample, Numbers sent) const;
  /// For some of its cells: how many of `source`'s are decoded before each.
  [[nodiscard]] std::vector<std::uint32_t> cells_before(std::span<const std::uint32_t> places,
                                                        const NumberColumn& source) const;
  /// What some cells take from `sent`, less their reference. Sets `anchored` if one needs an anchor for that.
  [[nodiscard]] Series residuals(Earlier earlier, std::span<const std::uint32_t> places, Numbers sent,
                                 std::size_t reference, bool& anchored) const;

  const RowShape& shape_;
  ColumnName name_;
  Cells cells_;
  bool plain_;
  ColumnLesson* lesson_;

  bool sends_differences_ = false;
  bool split_ = false;
  std::array<std::size_t, 2> references_{};
};

}  // namespace kestrel::report_codec
