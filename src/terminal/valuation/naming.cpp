#include "terminal/valuation/naming.h"

#include <algorithm>
#include <map>
#include <set>

#include "terminal/valuation/plain_letters.h"
#include "terminal/valuation/security_name.h"
#include "terminal/valuation/vocabulary.h"

namespace kestrel::holdings_file {
namespace {

using valuation::Naming;

constexpr std::size_t kTellingLetters = 4;

bool starts_with_letter(std::string_view word) { return !word.empty() && word[0] >= 'a' && word[0] <= 'z'; }

/// Without the words that any share's name may have.
std::vector<std::string> own_words(std::string_view name) {
  std::vector<std::string> words = words_of(name.substr(0, kLongestName));
  std::erase_if(words, [](const std::string& word) {
    return !starts_with_letter(word) || is_legal_form(word) || describes_share(word);
  });
  return words;
}

/// Lists cut words short, and run them together.
bool has_word(std::string_view name, const std::string& word) {
  return squeezed(name).find(word.substr(0, kTellingLetters)) != std::string::npos;
}

/// As "Cwlth" does "Commonwealth".
bool abbreviates(std::string_view letters, std::string_view word) {
  if (letters[0] != word[0]) return false;
  for (const char letter : word) {
    if (letters.starts_with(letter)) letters.remove_prefix(1);
  }
  return letters.empty();
}

/// Whether two names in plain letters have nothing telling in common.
bool differ(std::string_view name, std::string_view feeds_name, const std::string& symbol) {
  if (squeezed(feeds_name).starts_with(squeezed(name).substr(0, kTellingLetters))) return false;
  const std::vector<std::string> words = own_words(name);
  // A name with no word of its own contradicts none.
  if (words.empty() || !starts_with_letter(squeezed(feeds_name))) return false;
  const std::vector<std::string> feeds_words = own_words(feeds_name);
  // Nor does one that is only the initials.
  if (words[0][0] == symbol[0] && feeds_words == std::vector{symbol}) return false;
  if (std::ranges::count(words, symbol) > 0) return false;
  const auto is_shared = [&](const std::string& word) { return has_word(feeds_name, word); };
  const auto shared = std::ranges::count_if(words, is_shared);
  // Companies in one trade share a later word, such as Energy.
  const bool shares_first = is_shared(words[0]) || feeds_words.empty() || has_word(name, feeds_words[0]) ||
                            abbreviates(words[0], feeds_words[0]) || abbreviates(feeds_words[0], words[0]);
  return shared < (shares_first ? 1 : 2);
}

}  // namespace

void note_naming(const Lines& lines) {
  const ColumnMap& layout = *lines[0]->layout;
  // What stands beside several symbols names an owner or a kind.
  std::map<std::string_view, std::set<std::string_view>> symbols;
  for (const Entry* entry : lines) symbols[entry->holding.name].insert(entry->holding.symbol);
  Lines named;
  std::size_t alike = 0;
  for (Entry* entry : lines) {
    const std::string symbol = squeezed(entry->holding.symbol);
    const std::vector<std::string> spellings = in_plain_letters(entry->holding.name);
    if (spellings.empty() || symbols[entry->holding.name].size() > 1) continue;
    const std::vector<std::string> words = words_of(spellings[0]);
    if (!starts_with_letter(symbol) || has_digit(symbol) || words.empty()) continue;
    const auto starts_alike = [&](const std::string& word) { return word[0] == symbol[0]; };
    named.push_back(entry);
    alike += std::ranges::any_of(words, starts_alike) ? 1 : 0;
  }
  Naming naming = Naming::kSymbol;
  if (layout.heading(layout.key) == "code")
    naming = 2 * alike < named.size() ? Naming::kUnlikeCodes : Naming::kCode;
  for (Entry* entry : named) entry->holding.stated.naming = naming;
}

bool is_named_otherwise(const valuation::Holding& holding, std::string_view feeds_name) {
  const Naming naming = holding.stated.naming;
  if (naming == Naming::kUnchecked) return false;
  if (is_one_of(feeds_name, {"", holding.key})) return naming == Naming::kUnlikeCodes;
  const std::vector<std::string> names = in_plain_letters(holding.name);
  const std::vector<std::string> feeds_names = in_plain_letters(feeds_name);
  if (names.empty() || feeds_names.empty()) return false;
  for (const std::string& name : names) {
    const auto differs = [&](const std::string& other) {
      return differ(name, other, squeezed(holding.symbol));
    };
    if (!std::ranges::all_of(feeds_names, differs)) return false;
  }
  // Without a legal form, such as SA or S.A., it may be a nickname.
  const auto is_company = [&](std::string_view name) {
    return Name(name, {.holding = {.symbol = holding.symbol}}).is_company();
  };
  std::string undotted = names[0];
  std::erase(undotted, '.');
  return naming != Naming::kSymbol || is_company(names[0]) || is_company(undotted);
}

}  // namespace kestrel::holdings_file
