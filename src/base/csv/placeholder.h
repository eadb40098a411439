// Cells that stand for no value.
#pragma once

#include <string_view>

namespace kestrel::csv {

/// A cell such as "--", "N/A" or "#N/A", which files write where they have no value.
bool is_placeholder(std::string_view cell);

/// Whether a plain decimal is one that vendors write for no value: -1, a run of nines, or the least or
/// largest number of 32 or 64 bits, whatever its scale.
bool is_placeholder_number(std::string_view number);

}  // namespace kestrel::csv
