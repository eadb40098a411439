// Compares a file's name for a security with the feed's.
#pragma once

#include <string_view>

namespace kestrel::valuation {

/// Whether they start alike, and no later word tells them apart. Accents, spacing, abbreviations and legal
/// forms may differ.
bool are_alike_names(std::string_view in_file, std::string_view in_feed);

}  // namespace kestrel::valuation
