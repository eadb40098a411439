// The titles above a file's holdings. One that is not understood may say that they are short, sold or wished
// for.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// The lines under such a title count only if a value in their row bears the feed's out. A value cannot show
/// a side, so a title that seems to say what sort of positions they are needs a sign or a gain.
void question_titles(const std::vector<Table>& tables, std::span<Entry> entries);

}  // namespace kestrel::holdings_file
