// Holds a file's own figures against each other and the feed's. A check can take a line out of a total, and
// can never confirm a file.
#pragma once

#include "terminal/valuation/reader.h"

namespace kestrel::valuation {

/// Gives a doubt to each holding that fails, adds one for each total that does, and adds news of new names.
void check_reading(const Sheet& sheet, const Layout& layout, Market& market, Reading& reading);

}  // namespace kestrel::valuation
