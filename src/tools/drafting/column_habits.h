// What a source must declare of a column whose field is known.
#pragma once

#include <bitset>
#include <map>
#include <set>

#include "tools/drafting/notes.h"
#include "tools/drafting/number_marks.h"
#include "tools/importer/column_reader.h"

namespace kestrel::drafting {

class ColumnHabits {
 public:
  /// `source` must outlive it. `field` is null for a column that fills none.
  ColumnHabits(const importer::Source& source, std::size_t column, const Field* field, bool doubts_mark);

  void add(const csv::TableRow& row);

  /// Adds the sign, decimals, exponents, line breaks and marks for no value that the cells had.
  void declare(importer::SourceColumn& column, Notes& notes) const;
  [[nodiscard]] std::size_t filled() const { return filled_; }
  /// Its field's name says that it describes the instrument, and it has values.
  [[nodiscard]] bool is_named_steady() const;
  /// It holds words, or few different numbers that are no dates.
  [[nodiscard]] bool looks_steady() const;
  /// Gathered only where the decimal mark may be in doubt.
  [[nodiscard]] const NumberMarks& marks() const { return marks_; }

 private:
  struct Ending {
    std::size_t numbers = 0;
    std::bitset<10> last_digits;
  };

  /// The most that half of its numbers use freely, and that its field keeps.
  [[nodiscard]] std::size_t usual_decimals() const;
  void add_number(std::string_view cell, std::uint64_t line);

  importer::ColumnReader reader_;
  const Field* field_;
  char separator_;
  std::size_t width_;
  bool doubts_mark_;
  char decimal_mark_;
  std::map<std::size_t, Ending, std::greater<>>
      endings_;  ///< By the count of decimals, less any zeros at their end.
  std::size_t filled_ = 0;
  std::size_t words_ = 0;
  std::set<std::string, std::less<>> values_;  ///< Until they are many.
  std::set<std::string> placeholders_;
  std::string_view sign_;
  bool has_leading_zeros_ = false;
  bool has_exponents_ = false;
  bool has_line_breaks_ = false;
  NumberMarks marks_;
};

}  // namespace kestrel::drafting
