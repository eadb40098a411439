// Holds what a holdings file says of each line against what the feed makes of it.
#pragma once

#include "terminal/valuation/valuation.h"

namespace kestrel::valuation {

/// Takes the value from each position that the file's figures contradict, or that needs their support and
/// lacks it. `time` is that of the prices.
void cross_check(std::vector<Position>& positions, const std::vector<StatedTotal>& totals, Timestamp time);

}  // namespace kestrel::valuation
