#include "terminal/valuation/naming.h"

#include <algorithm>
#include <map>
#include <set>

#include "terminal/valuation/security_name.h"
#include "terminal/valuation/vocabulary.h"

namespace kestrel::holdings_file {
namespace {

using valuation::Naming;

constexpr std::size_t kTellingLetters = 4;

bool starts_with_letter(std::string_view word) { return !word.empty() && word[0] >= 'a' && word[0] <= 'z'; }

/// Lists differ in their accents and their scripts, so only names without either can be compared.
bool is_ascii(std::string_view name) {
  return std::ranges::all_of(name, [](unsigned char byte) { return byte < 0x80; });
}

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
    const std::vector<std::string> words = words_of(entry->holding.name);
    if (!starts_with_letter(symbol) || has_digit(symbol) || words.empty()) continue;
    if (!is_ascii(entry->holding.name) || symbols[entry->holding.name].size() > 1) continue;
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
  if (squeezed(feeds_name).starts_with(squeezed(holding.name).substr(0, kTellingLetters))) return false;
  const std::vector<std::string> words = own_words(holding.name);
  // A name in another script, or with no word of its own, contradicts none.
  if (words.empty() || !is_ascii(feeds_name) || !starts_with_letter(squeezed(feeds_name))) return false;
  const std::string symbol = squeezed(holding.symbol);
  // Nor does one that is only the initials.
  if (words[0][0] == symbol[0] && own_words(feeds_name) == std::vector{symbol}) return false;
  const auto is_shared = [&](const std::string& word) {
    return has_word(feeds_name, word) || word == symbol;
  };
  if (std::ranges::any_of(words, is_shared)) return false;
  // Without a legal form, it may be a nickname.
  return naming != Naming::kSymbol ||
         Name(holding.name, {.holding = {.symbol = holding.symbol}}).is_company();
}

}  // namespace kestrel::holdings_file
