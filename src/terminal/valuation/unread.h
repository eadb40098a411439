// What a table of holdings has that the reader does not understand. None of it is taken to be harmless.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// Notes each line's numbers and words that are not understood, for the feed's price to bear out.
/// Doubts the lines that have a code which could be a side, or that do not fit under the header. `entries`
/// are those of one table, after every other check. `unended` is the file's last row, if no line end follows.
void question_unread(std::span<Entry> entries, const Figures& figures, const csv::StoredRow* unended);

}  // namespace kestrel::holdings_file
