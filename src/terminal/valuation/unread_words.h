// The words in a table of holdings that the reader does not understand.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// A line with such a word counts only if a value in its row bears the feed's out. A value cannot show a
/// side, so codes that divide the rows need more. `lines` are among `entries`, and have at most `width`
/// cells.
void question_words(std::span<const Entry> entries, const Lines& lines, std::size_t width);

}  // namespace kestrel::holdings_file
