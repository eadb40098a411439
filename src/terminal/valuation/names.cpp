#include "terminal/valuation/names.h"

#include <algorithm>
#include <numeric>

#include "terminal/valuation/cells.h"

namespace kestrel::valuation {
namespace {

using NameWords = std::vector<std::string>;

/// Accented letters have several plain spellings, so they are left out. So is an article.
NameWords words_of_name(std::string_view name) {
  NameWords words = words_of(name);
  for (std::string& word : words) {
    if (std::ranges::any_of(word, [](char letter) { return letter >= 'a' && letter <= 'z'; }))
      std::erase_if(word, [](char byte) { return (byte & 0x80) != 0; });
  }
  std::erase(words, "the");
  return words;
}

/// As INTL is for International.
bool is_short_for(std::string_view brief, std::string_view word) {
  if (brief.size() < 3 || brief.front() != word.front()) return brief == word;
  for (const char letter : word) {
    if (brief.starts_with(letter)) brief.remove_prefix(1);
  }
  return brief.empty();
}

/// Such words come and go between two spellings of one name.
bool is_formality(const std::string& word) {
  constexpr std::string_view kWords =
      " inc incorporated corp corporation company companies cos ltd limited plc spa asa oyj and group grp "
      "holding holdings hldg hldgs"
      " class common com stock stk ordinary ord share shares shs new adr etf fund reit ";
  return word.size() < 3 || kWords.find(" " + word + " ") != std::string::npos;
}

std::string run_together(const NameWords& words) {
  return std::accumulate(words.begin(), words.end(), std::string());
}

bool start_alike(const NameWords& words, const NameWords& others) {
  const bool are_turned =
      std::ranges::count(others, words.front()) > 0 && std::ranges::count(words, others.front()) > 0;
  const std::size_t start = std::max({words.front().size(), others.front().size(), std::size_t{6}});
  return are_turned || run_together(words).substr(0, start) == run_together(others).substr(0, start) ||
         is_short_for(words.front(), others.front()) || is_short_for(others.front(), words.front());
}

/// The place of the first later word that the other name lacks, or else their count.
std::size_t first_own_word(const NameWords& words, const NameWords& others) {
  const std::string all = run_together(others);
  for (std::size_t at = 1; at < words.size(); ++at) {
    const std::string& word = words[at];
    const auto is_it = [&](const std::string& other) {
      return !is_formality(other) && std::ranges::count(words, other) == 0 &&
             (is_short_for(word, other) || is_short_for(other, word));
    };
    // A fund of stocks is no fund of bonds.
    const bool names_assets = word == "stock" && at + 1 < words.size() && !is_formality(words[at - 1]) &&
                              !is_formality(words[at + 1]);
    if ((names_assets || !is_formality(word)) && all.find(word) == std::string::npos &&
        std::ranges::none_of(others, is_it))
      return at;
  }
  return words.size();
}

}  // namespace

bool are_alike_names(std::string_view in_file, std::string_view in_feed) {
  const NameWords words = words_of_name(in_file);
  const NameWords others = words_of_name(in_feed);
  if (words.empty() || others.empty()) return words == others;
  const std::size_t files = first_own_word(words, others);
  const std::size_t feeds = first_own_word(others, words);
  // What follows a legal form, such as a venue or a par value, is no part of the issuer's name.
  const auto end_of_issuer = [](const NameWords& some) {
    const auto is_end = [](const std::string& word) {
      return word.size() > 2
                 ? word != "and" && is_formality(word)
                 : std::string_view(" co ag sa se nv ").find(" " + word + " ") != std::string::npos;
    };
    return static_cast<std::size_t>(std::find_if(some.begin() + 1, some.end(), is_end) - some.begin());
  };
  const bool both_go_on = files < words.size() && feeds < others.size() &&
                          (files < end_of_issuer(words) || feeds < end_of_issuer(others));
  // A name with no legal form may have been cut short.
  const bool one_goes_on =
      (files < end_of_issuer(words) && (end_of_issuer(others) < others.size() || others.size() < 3)) ||
      (feeds < end_of_issuer(others) && end_of_issuer(words) < words.size());
  return start_alike(words, others) && !both_go_on && !one_goes_on;
}

}  // namespace kestrel::valuation
