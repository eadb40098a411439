// One answer as one table for a spreadsheet. Each row has the version and its time, since a sheet outlasts
// them.
#pragma once

#include "terminal/valuation/valuation.h"

namespace kestrel::forms {

enum class SheetFormat : std::uint8_t {
  kCsv,  ///< For a sheet to open. Its text is kept as text by formulas.
  kTsv,  ///< For a query that evaluates nothing. Its text is as written.
};

std::string to_sheet(const Answer& answer, SheetFormat format = SheetFormat::kCsv, char decimal_mark = '.');
/// The totals come first.
std::string to_sheet(const valuation::Valuation& valuation, SheetFormat format = SheetFormat::kCsv,
                     char decimal_mark = '.');

/// Text that a sheet could take for a formula, a number, a date or a truth value becomes a formula that gives
/// it.
std::string kept_as_text(std::string_view text);

}  // namespace kestrel::forms
