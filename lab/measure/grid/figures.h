// What one cell's terminals recorded, as figures.
#pragma once

#include "lab/measure/grid/played_terminal.h"

namespace kestrel::lab::grid {

/// `committed_at` has each version's time, by its number.
check::Result figures_of(const std::deque<PlayedTerminal>& terminals,
                         const std::deque<recording::Portfolio>& portfolios,
                         std::span<const Duration> committed_at, double scale);

}  // namespace kestrel::lab::grid
