// Guesses which rows of a table are no records: titles, units, totals and trailers.
#pragma once

#include <span>

#include "base/csv/row_reader.h"

namespace kestrel::drafting {

class RemarkJudge {
 public:
  /// `sample` holds the table's first rows and must outlive it. `key` is the column that is likely to be the
  /// key.
  RemarkJudge(std::span<const csv::StoredRow> sample, std::size_t width, std::size_t key);

  /// A lone cell that is not spelled like a key.
  [[nodiscard]] bool is_title(const csv::TableRow& row) const;
  /// For the row below the header: it has neither a key nor a number.
  [[nodiscard]] bool is_units(const csv::StoredRow& row) const;
  /// For a row at the end of the table, with so many records above it.
  [[nodiscard]] bool is_trailer(const csv::StoredRow& row, std::uint64_t records) const;
  /// For a last row that fits every column: its key is a word such as TOTAL, or one such as SUM that is also
  /// a ticker, unless the sample shows that it sums nothing up.
  [[nodiscard]] bool may_be_summary(const csv::StoredRow& row) const;
  /// It has the table's width, a key like the others, and no word in a column of numbers.
  [[nodiscard]] bool reads_like_record(const csv::StoredRow& row) const;

 private:
  /// What most of a column's first cells have.
  struct Habits {
    bool is_filled = false;
    bool has_small_letters = false;
    bool has_spaces = false;
    bool is_value = false;
  };

  [[nodiscard]] bool has_width(const csv::StoredRow& row) const;
  [[nodiscard]] bool is_unlike_column(std::string_view cell, std::size_t column) const;

  std::span<const csv::StoredRow> sample_;
  std::vector<Habits> habits_;
  std::size_t key_;
};

/// Whether a line around a table of that many records counts more, names a further page, or is an error
/// message.
bool tells_of_short_file(const std::string& line, std::uint64_t records);

}  // namespace kestrel::drafting
