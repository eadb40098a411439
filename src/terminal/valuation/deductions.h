// Columns that may take from a line. Its value is only its quantity times its price, so it excuses none.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Doubts the lines that this column may count as gone or as owned in part, and notes when awards
/// vest. `entries` are those of one table.
void question_deductions(std::span<const Entry> entries, const Lines& lines, std::size_t column,
                         const Figures& figures);

}  // namespace kestrel::holdings_file
