// What each holding has cost. A figure counts only if its currency, its unit and its sign are known.
#pragma once

#include "terminal/valuation/reader.h"

namespace kestrel::valuation {

/// Gives each sound holding its cost, or the reason why the one in its row is not taken. `knows_mark` says
/// whether the reading's decimal mark is certain.
void take_costs(const Sheet& sheet, const Layout& layout, Market& market, bool knows_mark, Reading& reading);

}  // namespace kestrel::valuation
