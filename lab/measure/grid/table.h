// The grid's results, one line for each cell.
#pragma once

#include "lab/bench/check/histogram.h"

namespace kestrel::lab::grid {

std::string table_head();
std::string table_line(const check::Result& cell);

}  // namespace kestrel::lab::grid
