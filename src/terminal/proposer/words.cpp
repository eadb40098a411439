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
    const bool is_part = entry.ends_with('*');
    const std::string_view word = entry.substr(0, entry.size() - (is_part ? 1 : 0));
    for (std::size_t at = joined.find(word); at != std::string::npos; at = joined.find(word, at + 1)) {
      if (is_part || (joined[at - 1] == '_' && joined[at + word.size()] == '_')) return true;
    }
  }
  return false;
}

bool Words::are(std::string_view text) const { return in(text) && valuation::words_of(text).size() == 1; }

}  // namespace kestrel::proposer
