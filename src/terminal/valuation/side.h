// Whether a line is long or short.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Gives the entry's quantity the sign that its row calls for, or doubts the line if the row contradicts
/// itself. `section` is the title that the row stands under.
void apply_side(Entry& entry, std::string_view section);

}  // namespace kestrel::holdings_file
