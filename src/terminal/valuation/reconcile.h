// Checks the rows of a holdings file against each other.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Finds the rows that only break a position down, so that it counts once. Doubts those that may, and a
/// position that the file gives for several dates.
void settle_repeats(std::span<Entry> entries);

/// A total that the rows do not add up to becomes an unclear line, since a row is missing or misread. Comes
/// after settle_repeats().
void settle_totals(std::span<Entry> entries);

}  // namespace kestrel::holdings_file
