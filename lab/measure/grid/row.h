// A row of the grid: the cells that differ only in their weather, and the one sender that they hear.
#pragma once

#include "base/record/for_each.h"
#include "lab/bench/check/histogram.h"
#include "lab/measure/grid/cells.h"
#include "lab/measure/grid/settings.h"

namespace kestrel::lab::grid {

/// Gives each cell's result. All of the work is done inside `for_each`.
std::vector<check::Result> play_row(std::span<const Cell> cells, const Settings& settings,
                                    const ForEach& for_each);

}  // namespace kestrel::lab::grid
