// The words that are known to change nothing about what is held. A text is understood only if all of its
// words are, so a word that is missing here costs a question and never a wrong total.
#pragma once

#include <string_view>

namespace kestrel::holdings_file {

/// Whether each word of a header or a label is one of those that describe prices, costs, gains, times and
/// instruments. "Unrealized P/L" is understood, and "Realized P/L" and "Lot Size" are not.
bool is_plain_header(std::string_view header_cell);

/// Whether a title says only whose holdings these are, of what kind, and of when.
bool is_plain_title(std::string_view title);

}  // namespace kestrel::holdings_file
