// The grid's results, one line for each cell.
#pragma once

#include "lab/bench/check/histogram.h"

namespace kestrel::lab::grid {

std::string table_of(const check::Result& cells);

}  // namespace kestrel::lab::grid
