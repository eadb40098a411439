// A column of weights shows whether a file has all of its rows.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Doubts the header above weights that do not add up to the whole. Otherwise it notes them, if they are
/// shares of one whole, to be held against the feed's values.
void check_weights(std::span<Entry> entries, const Figures& figures, RowDoubts& doubts);

}  // namespace kestrel::holdings_file
