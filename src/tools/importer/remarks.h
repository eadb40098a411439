// Tells a file's records from the trailers, totals and headings among them.
#pragma once

#include "base/csv/row_reader.h"

namespace kestrel::importer {

/// It has a colon as a label does, or starts like a comment.
bool has_label_mark(std::string_view cell);
/// One in small letters that trailers and totals are made of.
bool is_label_word(std::string_view word);
/// Its key is a label that cuts short the first word of its name, as a ticker does, and it has a figure.
bool has_own_name(const csv::TableRow& row, std::size_t key);
/// Its words, up to any colon or number, are all those of trailers and totals.
bool is_label(std::string_view cell);

/// Only one of its cells is filled.
bool is_lone(const csv::TableRow& row);
/// For a file's last row, if it is lone: it holds a phrase, or a date.
bool may_be_trailer(const csv::TableRow& row);

enum class RowSense : std::uint8_t {
  kRecord,
  kRemark,    ///< Such as "File Creation Time: 12:13", or "Total" below a column of tickers.
  kDoubtful,  ///< A lone cell unlike those above it: a heading, or a key with no values.
};

/// Judges a row by its first filled cell, against what that column holds in the rows that are surely records.
class RemarkFinder {
 public:
  /// Looks at a row ahead of its turn, so that the first rows have something to be compared with.
  void preview(const csv::TableRow& row);
  RowSense judge(const csv::TableRow& row);
  /// For a row that was just judged a remark, but has a record's shape and several filled cells.
  [[nodiscard]] RowSense judge_by_key(const csv::TableRow& row, std::size_t key) const;
  /// Whether the row is just a label and the number of records above it, as "TRL,30,," may be.
  [[nodiscard]] bool counts_records(const csv::TableRow& row) const;
  /// Counts a row that turned out to be a record after all.
  void add_record() { ++records_; }
  /// For a lone cell above a record: whether it is the title of a section, and cannot well be a key.
  [[nodiscard]] bool is_title(const csv::TableRow& row) const;

 private:
  struct Style {
    std::size_t words = 0;
    bool lower_case = false;
    bool capital = false;
    bool only_words = false;  ///< It has no digit.
    bool label = false;       ///< It has a colon as a label does, or starts like a comment.

    static Style of(std::string_view cell);
    void widen(const Style& other);
  };

  [[nodiscard]] RowSense judge_suspect(const csv::TableRow& row, std::size_t column) const;

  std::vector<Style> styles_;
  std::size_t records_ = 0;
};

}  // namespace kestrel::importer
