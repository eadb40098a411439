// Text as tokens: a run of letters, a number with any decimal point, or one other character.
#pragma once

#include <algorithm>
#include <string_view>

#include "format/bits/branchless.h"

namespace kestrel::bits {

constexpr bool is_digit(char character) { return static_cast<unsigned char>(character - '0') < 10; }

/// Everything beyond ASCII counts as a letter.
constexpr bool is_letter(char character) {
  const auto code = static_cast<unsigned char>(character);
  return (static_cast<unsigned char>((code | 0x20U) - 'a') < 26) | (code >= 0x80);
}

/// Whether a token begins with `after`. It has no branch, so that it can be asked of many places at once.
constexpr bool is_boundary(char earlier, char before, char after, char later) {
  const bool in_word = both(is_letter(before), is_letter(after));
  const bool after_digit =
      both(is_digit(before), either(is_digit(after), both(after == '.', is_digit(later))));
  const bool after_point = both(both(is_digit(earlier), before == '.'), is_digit(after));
  return !(in_word | after_digit | after_point);
}

/// The start and the end of the text are boundaries too.
constexpr bool is_boundary(std::string_view text, std::size_t at) {
  if (at == 0 || at >= text.size()) return true;
  if (is_letter(text[at - 1])) return !is_letter(text[at]);
  return is_boundary(at >= 2 ? text[at - 2] : '\0', text[at - 1], text[at],
                     at + 1 < text.size() ? text[at + 1] : '\0');
}

/// The first boundary after `at`, or the end.
constexpr std::size_t next_boundary(std::string_view text, std::size_t at) {
  while (at < text.size() && !is_boundary(text, ++at)) continue;
  return at;
}

/// The last boundary before `at`, or the start.
constexpr std::size_t previous_boundary(std::string_view text, std::size_t at) {
  while (at > 0 && !is_boundary(text, --at)) continue;
  return at;
}

constexpr std::size_t common_prefix(std::string_view one, std::string_view other) {
  return static_cast<std::size_t>(std::ranges::mismatch(one, other).in1 - one.begin());
}

/// The whole tokens that both begin with.
constexpr std::size_t common_tokens(std::string_view one, std::string_view other) {
  std::size_t size = common_prefix(one, other);
  while (!is_boundary(one, size) || !is_boundary(other, size)) --size;
  return size;
}

}  // namespace kestrel::bits
