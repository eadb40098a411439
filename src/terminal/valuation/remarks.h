// The rows of a holdings file that are not holdings, but may speak about them: notes, headings and the labels
// of totals.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Doubts each such row that says that some lines are short, not held, in another unit or left out, unless
/// the lines themselves show it.
void doubt_remarks(const std::vector<Table>& tables, std::span<const Entry> entries, RowDoubts& doubts);

}  // namespace kestrel::holdings_file
