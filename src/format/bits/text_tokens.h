// Text as tokens: a run of letters, a number with any decimal point, or one other character.
#pragma once

#include <algorithm>
#include <string_view>

namespace kestrel::bits {

constexpr bool is_digit(char character) { return character >= '0' && character <= '9'; }

/// Everything beyond ASCII counts as a letter.
constexpr bool is_letter(char character) {
  const auto code = static_cast<unsigned char>(character);
  return (code | 0x20U) - 'a' < 26U || code >= 0x80;
}

/// The start and the end of the text are boundaries too.
constexpr bool is_boundary(std::string_view text, std::size_t at) {
  if (at == 0 || at >= text.size()) return true;
  const char before = text[at - 1];
  const char after = text[at];
  if (is_letter(before)) return !is_letter(after);
  if (is_digit(before))
    return !is_digit(after) && !(after == '.' && at + 1 < text.size() && is_digit(text[at + 1]));
  return !(before == '.' && is_digit(after) && at >= 2 && is_digit(text[at - 2]));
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
