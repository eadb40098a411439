// Numbers in cells.
#pragma once

#include <optional>
#include <string>

#include "base/record/basics.h"

namespace kestrel::importer {

/// The currency sign in a cell, if it has one.
std::string_view currency_sign(std::string_view cell);

/// As plain_number, for a cell that may also have a currency sign.
std::optional<std::string> plain_amount(std::string_view cell, char decimal_mark);

/// Such as 17.30, which a file with decimal commas may have for a time of day. Below 8.00, a fee or
/// a coupon is far likelier.
bool could_be_time(std::string_view cell);

struct CellAt {
  std::uint64_t line = 0;
  std::string text;

  /// Such as: line 3 has '1.234'
  [[nodiscard]] std::string describe() const;
};

/// Asks for the decimal mark.
[[noreturn]] void refuse_two_way(std::string_view column, const CellAt& cell);

/// The digits that are written after the decimal mark.
std::string_view fraction_of(std::string_view cell, char decimal_mark);

}  // namespace kestrel::importer
