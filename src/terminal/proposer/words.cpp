#include "terminal/proposer/words.h"

#include <algorithm>

#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

/// As "_market_value_", for "MarketValue" too.
std::string joined_words(std::string_view text) {
  std::string spaced;
  for (const char byte : text) {
    if (byte >= 'A' && byte <= 'Z' && !spaced.empty() && spaced.back() >= 'a' && spaced.back() <= 'z')
      spaced += ' ';
    spaced += byte;
  }
  std::string joined = "_";
  for (const std::string& word : valuation::words_of(spaced)) joined += word + "_";
  return joined;
}

}  // namespace

bool Words::in(std::string_view text) const {
  const std::string joined = joined_words(text);
  for (std::string_view rest = entries; !rest.empty();) {
    const std::string_view entry = rest.substr(0, rest.find(' '));
    rest.remove_prefix(std::min(entry.size() + 1, rest.size()));
    const std::string sought = entry.ends_with('*') ? std::string(entry.substr(0, entry.size() - 1))
                                                    : "_" + std::string(entry) + "_";
    if (joined.find(sought) != std::string::npos) return true;
  }
  return false;
}

bool Words::are(std::string_view text) const { return in(text) && valuation::words_of(text).size() == 1; }

}  // namespace kestrel::proposer
