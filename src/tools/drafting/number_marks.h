// The ways in which a column of numbers can be misread.
#pragma once

#include "tools/importer/number_cell.h"

namespace kestrel::drafting {

using importer::CellAt;

/// What the cells of one column prove about its marks, and what they leave open.
class NumberMarks {
 public:
  void add(std::string_view cell, std::uint64_t line);

  /// Some cell has a point that cannot part thousands, as in 1.5.
  [[nodiscard]] bool proves_point() const { return proves_point_; }
  /// That holds for the other columns too, unless it may be a time of day in a file with decimal commas.
  [[nodiscard]] bool settles_point(char separator) const {
    return separator == ',' ? proves_point_ : proves_files_point_;
  }
  /// Some cell has a decimal comma, as 1.234,5 and 3,05 have, and cannot be a list such as 1,2.
  [[nodiscard]] bool proves_comma() const { return proves_comma_; }
  /// Some cell has an apostrophe that cannot be a tick's.
  [[nodiscard]] bool proves_apostrophe() const { return proves_apostrophe_; }
  /// The first cell such as 1.234 or 1,234.
  [[nodiscard]] const std::optional<CellAt>& two_way_cell() const { return two_way_; }
  /// 12.500 beside 800: a program that pads decimals would have written 800.000.
  [[nodiscard]] bool looks_grouped() const { return has_padded_ && has_unmarked_; }
  /// Why the cells are not to be read as plain numbers: they may be ticks, or mix currencies. Empty if they
  /// are.
  [[nodiscard]] std::string objection(bool apostrophe_thousands) const;

 private:
  void add_mark(std::string_view cell, std::uint64_t line);
  void add_ornaments(std::string_view cell, std::uint64_t line);

  bool proves_point_ = false;
  bool proves_files_point_ = false;
  bool proves_comma_ = false;
  bool has_padded_ = false;
  bool has_unmarked_ = false;
  bool proves_apostrophe_ = false;
  std::string_view currency_;
  std::optional<CellAt> two_way_;
  std::optional<CellAt> ticks_;
  std::optional<CellAt> other_currency_;
};

}  // namespace kestrel::drafting
