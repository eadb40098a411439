// What a column's cells say about its type.
#pragma once

#include <set>

#include "tools/drafting/digit_tally.h"
#include "tools/drafting/number_marks.h"
#include "tools/importer/column_reader.h"

namespace kestrel::drafting {

class ColumnProfile {
 public:
  /// `source` must outlive it.
  ColumnProfile(const importer::Source& source, std::size_t column, std::string name);

  void add(const csv::TableRow& row);

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] bool is_empty() const { return filled_ == 0; }
  [[nodiscard]] const NumberMarks& marks() const { return marks_; }
  /// Whether it holds numbers under this decimal mark. Without one, they must be written plainly.
  [[nodiscard]] bool is_numeric(std::optional<char> decimal_mark) const;
  /// Cells such as N/A. They stand for no value if the column is not text.
  [[nodiscard]] const std::set<std::string>& placeholders() const { return placeholders_; }

  /// The narrowest type that holds every cell without loss. Adds to `notes` where a person should look.
  [[nodiscard]] Field field(std::optional<char> decimal_mark, std::vector<std::string>& notes) const;

 private:
  [[nodiscard]] const DigitTally& tally(std::optional<char> decimal_mark) const;
  void add_number(std::string_view cell, std::uint64_t line);
  void note_if_dates(std::vector<std::string>& notes) const;
  [[nodiscard]] std::string doubt(std::optional<char> decimal_mark) const;

  std::string name_;
  importer::ColumnReader reader_;
  bool apostrophe_thousands_;
  std::size_t filled_ = 0;  ///< Placeholders apart.
  std::size_t times_ = 0;
  std::size_t figures_ = 0;  ///< Cells that a person would read as a number or a date.
  std::size_t repeats_of_word_ = 0;
  std::size_t longest_ = 0;
  bool has_marks_ = false;
  DigitTally plain_;
  DigitTally with_point_;
  DigitTally with_comma_;
  NumberMarks marks_;
  std::set<std::string> placeholders_;
  CellAt first_;
  std::optional<CellAt> odd_figure_;  ///< The first that is neither a plain number nor a time.
  std::optional<CellAt> first_word_;  ///< The first that is no figure.
};

}  // namespace kestrel::drafting
