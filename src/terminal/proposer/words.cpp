#include "terminal/proposer/words.h"

#include <algorithm>
#include <span>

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

}  // namespace

bool Words::in(std::string_view text) const {
  // Each symbol of a file is tried, and nearly all lack a letter of every entry.
  const std::uint32_t letters = letters_in(text);
  const auto may_be_in = [&](std::uint32_t of_entry) { return (of_entry & ~letters) == 0; };
  if (std::ranges::none_of(std::span(entries_letters).first(count), may_be_in)) return false;
  const std::string joined = joined_words(text);
  for (std::string_view rest = entries; !rest.empty();) {
    const std::string_view entry = rest.substr(0, rest.find(' '));
    rest.remove_prefix(std::min(entry.size() + 1, rest.size()));
    if (!may_be_in(letters_in(entry))) continue;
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
