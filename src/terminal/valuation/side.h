// Whether a line is long or short, bought or sold, and still held.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Finds the column of sides where its header is as vague as Type, and notes whether the rows are trades.
void find_sides(Rows rows, ColumnMap& layout);

/// Gives the entry's quantity the sign that its row calls for, or doubts the line if the row contradicts
/// itself. `section` is the title that the row stands under.
void apply_side(Entry& entry, std::string_view section);

}  // namespace kestrel::holdings_file
