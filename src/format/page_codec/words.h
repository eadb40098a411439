// How the words of a column's list are found in text, numbered on air and written in a model.
#pragma once

#include "format/bits/text_tokens.h"
#include "format/page_codec/lexicon.h"
#include "format/page_codec/symbol_stream.h"

namespace kestrel::page_codec {

inline constexpr std::size_t kMaxWords = 16'384;
inline constexpr std::size_t kLongestWord = 64;

/// The commonest words have a class each. Then each doubling of the list has 4 classes, and plain bits tell
/// a word from the others of its class.
inline constexpr unsigned kLoneWords = 256;
inline constexpr unsigned kClassBits = 2;

constexpr Spelling spell_word(std::size_t word, Symbol first_symbol = 0) {
  if (word < kLoneWords) return {static_cast<Symbol>(first_symbol + word)};
  const unsigned bit_count = bits::width_of(word) - 1 - kClassBits;
  const unsigned doublings = bits::width_of(word) - bits::width_of(kLoneWords);
  return {static_cast<Symbol>(first_symbol + kLoneWords + (doublings << kClassBits) +
                              bits::low_bits(word >> bit_count, kClassBits)),
          static_cast<std::uint8_t>(bit_count), bits::low_bits(word, bit_count)};
}

inline constexpr std::size_t kWordClasses = spell_word(kMaxWords).symbol;

struct WordClass {
  std::uint16_t first;
  std::uint8_t bit_count;
};
inline constexpr auto kWordClassList = [] {
  std::array<WordClass, kWordClasses> classes{};
  for (std::size_t word = 0; word < kMaxWords; word += std::size_t{1} << spell_word(word).bit_count)
    classes[spell_word(word).symbol] = {static_cast<std::uint16_t>(word), spell_word(word).bit_count};
  return classes;
}();

/// In a column of prose, a space goes without saying between these two characters if a listed word begins
/// with the second. `before` is zero at the start of a text.
inline bool implies_space(char before, char after) {
  static constexpr auto kSides = [] {
    std::array<std::uint8_t, 256> sides{};  // 2: a space follows it. 3: and also comes before it.
    for (std::size_t code = 0; code < sides.size(); ++code) {
      const auto character = static_cast<char>(code);
      const bool closes = std::string_view(".,;:!?)&%").find(character) != std::string_view::npos;
      sides[code] = bits::is_letter(character) || bits::is_digit(character) ? 3 : closes ? 2 : 0;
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
WordChoices word_choices(std::string_view text, std::size_t at, bool prose);

/// Takes words in falling order of frequency, and puts each class in the order that a model keeps.
Lexicon list_words(std::vector<std::string> words);

/// Writes the lists of all columns together, since they have many words in common.
void write_word_lists(Writer& out, std::span<const Lexicon* const> lists);
/// Throws FormatError.
void read_word_lists(Reader& in, std::span<Lexicon* const> lists);

}  // namespace kestrel::page_codec
