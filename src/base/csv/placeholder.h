// Cells that stand for no value.
#pragma once

#include <string_view>

namespace kestrel::csv {

/// A cell such as "--", "N/A" or "#N/A", which files write where they have no value.
bool is_placeholder(std::string_view cell);

}  // namespace kestrel::csv
