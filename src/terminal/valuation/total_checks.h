// Holds a file's own totals against its rows.
#pragma once

#include "terminal/valuation/reader.h"

namespace kestrel::valuation {

/// Adds an unclear holding for each total that fails. A file in several currencies `needs_rates`.
void check_totals(const Sheet& sheet, const Layout& layout, bool needs_rates, Reading& reading);

}  // namespace kestrel::valuation
