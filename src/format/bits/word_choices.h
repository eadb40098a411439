// How the words of a list are found in text.
#pragma once

#include <array>
#include <cstdint>

#include "format/bits/text_tokens.h"

namespace kestrel::bits {

inline constexpr std::size_t kLongestWord = 64;

/// In a column of prose, a space goes without saying between these two characters if a listed word begins
/// with the second. `before` is zero at the start of a text.
inline bool implies_space(char before, char after) {
  static constexpr auto kSides = [] {
    std::array<std::uint8_t, 256> sides{};  // 2: a space follows it. 3: and also comes before it.
    for (std::size_t code = 0; code < sides.size(); ++code) {
      const auto character = static_cast<char>(code);
      const bool closes = std::string_view(".,;:!?)&%").find(character) != std::string_view::npos;
      sides[code] = is_letter(character) || is_digit(character) ? 3 : closes ? 2 : 0;
    }
    return sides;
  }();
  return (kSides[static_cast<std::uint8_t>(before)] >> 1U & kSides[static_cast<std::uint8_t>(after)]) != 0;
}

/// What could be listed as a word at some place in a text.
struct WordChoices {
  std::size_t begin = 0;  ///< Past any implied space.
  /// All the text if this is its start, then all up to the next space, then one token. Each is empty or
  /// shorter than the one before.
  std::array<std::string_view, 3> longest_first;
};

inline WordChoices word_choices(std::string_view text, std::size_t at, bool prose) {
  if (at >= text.size()) return {at};
  const char before = at == 0 || !prose ? '\0' : text[at - 1];
  if (implies_space(before, text[at])) return {at};
  if (text[at] == ' ' && at + 1 < text.size() && implies_space(before, text[at + 1])) ++at;
  const std::string_view rest = text.substr(at, kLongestWord + 1);
  const std::string_view spaced = rest.substr(0, rest.find(' ', 1));
  const std::string_view token = spaced.substr(0, next_boundary(spaced, 0));
  const auto between = [](std::string_view word, std::string_view shorter) {
    return word.size() > shorter.size() && word.size() <= kLongestWord ? word : std::string_view();
  };
  return {at, {between(at == 0 ? rest : "", spaced), between(spaced, token), between(token, "")}};
}

}  // namespace kestrel::bits
