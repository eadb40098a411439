// Finds prices that stand beside other keys than their own, as after a spreadsheet has sorted or shifted one
// column alone.
#pragma once

#include <span>

#include "tools/loader/common_factors.h"

namespace kestrel::loader {

/// The changes are in the order of the file's lines.
bool have_strayed(std::span<const PriceChange> changes);

}  // namespace kestrel::loader
