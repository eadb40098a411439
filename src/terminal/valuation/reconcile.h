// Checks the rows of a holdings file against each other.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Finds the rows that only break a position down, so that it counts once.
void settle_lots(std::span<Entry> entries);

/// Doubts the rows of a symbol that repeats, unless all that differs between them is what differs between
/// accounts, lots or trades. Comes after settle_lots().
void doubt_repeats(std::span<Entry> entries, const Sheet& sheet);

/// A total that the rows do not add up to becomes an unclear line, since a row is missing or misread. Comes
/// after doubt_repeats().
void settle_totals(std::span<Entry> entries, const Figures& figures);

}  // namespace kestrel::holdings_file
