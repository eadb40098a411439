#include "terminal/proposer/words.h"

#include <algorithm>

#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

/// As "_market_value_", for "MarketValue" too.
std::string joined_words(std::string_view text) {
  std::string spaced;
  spaced.reserve(text.size());
  for (const char byte : text) {
    if (byte >= 'A' && byte <= 'Z' && !spaced.empty() && spaced.back() >= 'a' && spaced.back() <= 'z')
      spaced += ' ';
    spaced += byte;
  }
  std::string joined = "_";
  for (const std::string& word : valuation::words_of(spaced)) joined.append(word) += '_';
  return joined;
}

/// A bit for each letter from A to Z that the text has, in either case.
std::uint32_t letters_in(std::string_view text) {
  std::uint32_t letters = 0;
  for (const char byte : text) {
    const auto place = static_cast<unsigned>((byte | ' ') - 'a');
    letters |= place <= 'z' - 'a' ? 1U << place : 0;
  }
  return letters;
}

}  // namespace

bool Words::in(std::string_view text) const {
  // Each symbol of a file is tried, and nearly all lack a letter of every entry.
  const std::uint32_t letters = letters_in(text);
  std::string joined;
  for (std::string_view rest = entries; !rest.empty();) {
    const std::string_view entry = rest.substr(0, rest.find(' '));
    rest.remove_prefix(std::min(entry.size() + 1, rest.size()));
    if ((letters_in(entry) & ~letters) != 0) continue;
    if (joined.empty()) joined = joined_words(text);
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
