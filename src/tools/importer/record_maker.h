// Makes records of a table's rows.
#pragma once

#include <re2/re2.h>

#include <map>

#include "tools/importer/column_reader.h"
#include "tools/importer/number_cell.h"

namespace kestrel::importer {

/// Fewer numbers may all be round by chance.
inline constexpr std::size_t kNumbersThatShowDecimals = 20;

/// For each field, whether the schema's valuation names it under that rule.
std::vector<bool> rule_flags(const Schema& schema, const char* rule);

/// Each call throws InputError, which says how the row differs from the source.
class RecordMaker {
 public:
  /// Both must outlive it, and have passed check_source.
  RecordMaker(const Source& source, const Schema& schema);

  [[nodiscard]] const std::vector<FieldIndex>& fields() const { return fields_; }
  /// Whether the row that was last read names its key as deleted. Only its key has then been read.
  [[nodiscard]] bool is_delete() const { return is_delete_; }
  /// Good until the next call.
  const Row& read(const csv::TableRow& row);

  /// Once a row has shown how many cells all must have, other makers can read the later ones.
  [[nodiscard]] bool knows_width() const { return width_.has_value(); }
  [[nodiscard]] std::size_t width() const { return width_.value_or(0); }
  void take_width_of(const RecordMaker& first) { width_ = first.width_; }
  /// Goes on as if it had read the rows that `later` has.
  void absorb(const RecordMaker& later);

  /// After the last row. Refuses a number such as 1.234 unless something shows what its mark means.
  void check_decimal_mark(char separator) const;
  /// See FileRecords.
  [[nodiscard]] std::map<FieldIndex, std::size_t> too_few_decimals() const;
  /// Refuses rows that are wider than their header, unless there are enough to show that as a habit.
  void check_against_header(std::size_t header_width) const;
  /// Refuses a cell of several lines that reads as rows.
  void check_quotes() const;

 private:
  struct Decimals {
    std::size_t numbers = 0;  ///< Other than zero.
    std::size_t most = 0;
  };

  void watch_line_breaks(const csv::TableRow& row);
  [[nodiscard]] bool spans_rows(const csv::TableRow& row, std::size_t column) const;
  [[nodiscard]] bool is_record(const csv::TableRow& row) const;
  void check_width(const csv::TableRow& row);
  [[nodiscard]] std::string key_of(const csv::TableRow& row) const;
  void watch_number(std::string_view cell, FieldIndex field, std::uint64_t line);

  const Source& source_;
  const Schema& schema_;
  RE2 key_pattern_;
  KeyJoiner keys_;
  std::vector<ColumnReader> cells_;
  std::vector<FieldIndex> fields_;   ///< One for each of `cells_`.
  std::vector<bool> is_price_;       ///< By field.
  std::vector<bool> dates_actions_;  ///< By field.
  TimeSpelling feeds_times_;
  std::optional<std::size_t> delete_column_;
  bool is_delete_ = false;
  Row values_;
  std::vector<Decimals> decimals_;  ///< By field.

  std::optional<std::size_t> width_;  ///< The first row's.
  std::optional<std::uint64_t> swallowing_line_;
  bool is_mark_proved_ = false;
  std::optional<CellAt> two_way_;
  std::size_t rows_ = 0;
};

}  // namespace kestrel::importer
