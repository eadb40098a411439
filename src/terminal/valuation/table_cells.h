// Which of a layout's tables each row stands in, and what its cells are under that table's columns.
#pragma once

#include "terminal/valuation/layout.h"

namespace kestrel::valuation {

/// For each row, the table that it stands in, and whether it is that table's header.
struct Place {
  std::optional<std::size_t> table;
  bool is_header = false;
};
std::vector<Place> places_in(const Sheet& sheet, const Layout& layout);

struct DecimalMark {
  char mark = '.';
  bool is_shown = false;  ///< By the file's own figures.
  std::optional<std::size_t>
      unclear_row;  ///< It has a quantity that the other mark would make another number.
};
/// The mark that alone explains the file's quantities, prices and values, or else the layout's.
DecimalMark decimal_mark_in(const Sheet& sheet, const Layout& layout, const std::vector<Place>& places);

/// Whether a cell such as 5k is multiplied as its column says.
enum class Units : bool { kAsWritten, kApplied };
/// The net of the row's columns of quantities. Nothing if all are blank, or one is no number.
std::optional<Amount> quantity_in(const Row& row, const Table& table, char decimal_mark,
                                  Units units = Units::kAsWritten);

/// In its column, or else by the sign of its price or its value.
std::string stated_currency(const Row& row, const Table& table, char decimal_mark);

/// The key under which the column lists this cell, and its rule if it does.
std::pair<std::string, const Rule*> listing_of(const Column& column, std::string_view cell,
                                               const std::optional<Amount>& quantity, char decimal_mark);

}  // namespace kestrel::valuation
