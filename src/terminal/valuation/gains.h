// What a row's cost and gain show of its side and its multiplier, in whatever language.
#pragma once

#include "terminal/valuation/entry.h"

namespace kestrel::holdings_file {

/// A gain that is the value less the cost bears a line out. Doubts the lines whose gain is a short's or has
/// all been realized, and those whose cost has the sign of a short.
void check_gains(const Lines& lines, const Figures& figures);

}  // namespace kestrel::holdings_file
