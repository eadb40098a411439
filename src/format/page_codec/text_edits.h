// Edits that a decoder makes to the text of a row above, several characters at a time. The texts have
// kTextSlack bytes on either side.
#pragma once

#include "format/bits/bit_stream.h"
#include "format/bits/text_tokens.h"
#include "format/page_codec/text_column.h"

namespace kestrel::page_codec {

/// The length of a text without its last `count` tokens.
inline std::size_t drop_tokens(std::string_view text, std::size_t count) {
  constexpr std::size_t kWindow = 16;
  static_assert(kWindow + 2 <= kTextSlack);
  std::size_t end = text.size();
  while (count > 0 && end > 0) {
    const char* const window = text.data() + end - kWindow;
    // Characters outside the text count as zeros.
    const auto first = static_cast<std::int8_t>(kWindow - std::min(end, kWindow + 2));
    const auto last = static_cast<std::int8_t>(end == text.size() ? kWindow - 1 : kWindow);
    static constexpr std::array<std::int8_t, kWindow> kPlaces = {0, 1, 2,  3,  4,  5,  6,  7,
                                                                 8, 9, 10, 11, 12, 13, 14, 15};
    auto starts = LaneSet<kWindow>::first(kWindow).where([&](std::size_t at) {
      const auto character = [&](std::int8_t offset) {
        const auto place = static_cast<std::int8_t>(kPlaces[at] + offset);
        const char found = *(window + at + offset);
        return static_cast<char>(found & -static_cast<int>((place >= first) & (place <= last)));
      };
      return both(kPlaces[at] >= first,
                  bits::is_boundary(character(-2), character(-1), character(0), character(1)));
    });
    const std::size_t found = starts.size();
    if (found >= count) {
      for (std::size_t kept = found - count; kept > 0; --kept) starts.remove(*starts.begin());
      return end + *starts.begin() - kWindow;
    }
    count -= found;
    end -= std::min(end, kWindow);
  }
  return end;
}

/// The usual case of add_to_digits, in which only some of eight adjoining digits change. `end` is the place
/// after the last of them. Returns false, having changed nothing, in any other case.
inline bool add_to_eight_digits(std::span<char> text, std::size_t end, std::int64_t amount) {
  constexpr std::uint64_t kOnes = 0x0101010101010101U;
  const std::uint64_t magnitude = bits::magnitude_of(amount);
  // Each step halves the fields, until every byte has one decimal digit.
  std::uint64_t added = magnitude + (magnitude / 10'000) * ((std::uint64_t{1} << 32U) - 10'000);
  added += (added * 10'486 >> 20U & 0x0000007F0000007FU) * ((1U << 16U) - 100);
  added += (added * 103 >> 10U & 0x000F000F000F000FU) * ((1U << 8U) - 10);

  std::uint64_t word = 0;
  std::memcpy(&word, text.data() + end - sizeof word, sizeof word);
  word = __builtin_bswap64(word) ^ '0' * kOnes;
  const std::uint64_t beyond = std::uint64_t{0x80} << 8 * std::min<std::size_t>(end, 7);
  const std::uint64_t others = ((word + (0x80 - 10) * kOnes) | word | beyond) & 0x80 * kOnes;
  const std::uint64_t run = ((others & (0 - others)) >> 7U) - 1;

  // With 246 added to each digit, a decimal carry is a binary one. A borrow leaves the same 246 behind.
  const std::uint64_t digits = word & run;
  const std::uint64_t sum = amount < 0 ? digits - added : digits + added + (246 * kOnes & run);
  if ((magnitude >= 100'000'000) | (((sum | added) & ~run) != 0)) return false;
  word = __builtin_bswap64(((word & ~run) | (sum - (sum >> 7U & kOnes) * 246)) ^ '0' * kOnes);
  std::memcpy(text.data() + end - sizeof word, &word, sizeof word);
  return true;
}

/// Adds to the number that ends `place` characters before the text does, passing over decimal points. Returns
/// false if the text is too short.
inline bool add_to_digits(std::span<char> text, std::size_t place, std::int64_t amount) {
  std::size_t at = text.size() - place;
  if (place <= text.size() && add_to_eight_digits(text, at, amount)) return true;
  const bool down = amount < 0;
  for (std::uint64_t rest = bits::magnitude_of(amount); rest != 0;) {
    if (--at >= text.size()) return false;
    if (text[at] == '.') continue;
    // Counting down is counting up with every digit mirrored.
    rest += static_cast<std::uint8_t>(down ? '9' - text[at] : text[at] - '0');
    text[at] = static_cast<char>(down ? '9' - rest % 10 : '0' + rest % 10);
    rest /= 10;
  }
  return true;
}

}  // namespace kestrel::page_codec
