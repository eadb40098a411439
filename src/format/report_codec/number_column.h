// One field's numbers, and the choice of how to code them in this report.
#pragma once

#include <optional>

#include "format/report_codec/coded_column.h"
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

/// Numbers that some records have, coded with one code for all or with a second for the close records.
class NumberColumn {
 public:
  /// A column may have values, their differences from the old values, or both to choose from.
  void add(std::uint32_t record) { records_.push_back(record); }
  void add_value(std::int64_t number) { values_.push_back(number); }
  void add_difference(std::int64_t number) { differences_.push_back(number); }
  [[nodiscard]] const std::vector<std::uint32_t>& records() const { return records_; }

  /// Chooses what to send, and what to take from it. `earlier` has the columns before this one, which have
  /// chosen. Those without numbers are null.
  void choose(const RowShape& shape, std::span<NumberColumn* const> earlier);
  /// The same for values that are coded as they are.
  void choose_plain(const RowShape& shape) {
    plain_ = true;
    choose(shape, {});
  }
  /// Whether it has chosen a second code.
  [[nodiscard]] bool is_split() const { return split_; }

  /// Writes the column's code to `code`, and its numbers to `cells`. `any_split` says whether any column is.
  void write(const RowShape& shape, std::span<NumberColumn* const> earlier, bool any_split,
             bits::BitWriter& code, CodedColumn& cells) const;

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

  /// The places of the far cells and of the close ones, or else of all and of none.
  [[nodiscard]] std::array<std::vector<std::uint32_t>, 2> places_by_set(const RowShape& shape,
                                                                        bool split) const;
  [[nodiscard]] std::array<Sample, 2> take_samples(const RowShape& shape) const;
  [[nodiscard]] Choice best_choice(const RowShape& shape, std::span<NumberColumn* const> earlier,
                                   const Sample& sample, const Series& sent) const;
  /// What some cells take from `sent`, less their reference. Sets `anchored` if one needs an anchor for that.
  [[nodiscard]] Series residuals(const RowShape& shape, std::span<NumberColumn* const> earlier,
                                 std::span<const std::uint32_t> places, const Series& sent,
                                 std::size_t reference, bool& anchored) const;

  std::vector<std::uint32_t> records_;
  Series values_;
  Series differences_;

  const Series* sent_ = nullptr;
  bool plain_ = false;
  bool split_ = false;
  std::array<std::size_t, 2> references_{};
};

}  // namespace kestrel::report_codec
