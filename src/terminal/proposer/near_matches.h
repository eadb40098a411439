// Other spellings of a symbol, which the feed may have.
#pragma once

#include <string>
#include <vector>

namespace kestrel::proposer {

/// The likeliest first: AAPL for "aapl" or "AAPL US Equity", and BRK.B for "BRK/B" or "BRKB".
std::vector<std::string> other_spellings(std::string_view symbol);

}  // namespace kestrel::proposer
