// How the words of a column's list are numbered on air and written in a model.
#pragma once

#include "base/record/word_list.h"
#include "format/bits/word_choices.h"
#include "format/page_codec/symbol_stream.h"

namespace kestrel::page_codec {

using bits::implies_space;
using bits::kLongestWord;
using bits::word_choices;

inline constexpr std::size_t kMaxWords = WordList::kMostWords;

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

/// Takes words in falling order of frequency, and puts each class in the order that a model keeps.
Lexicon list_words(std::vector<std::string> words);

/// Writes the lists of all columns together, since they have many words in common.
void write_word_lists(Writer& out, std::span<const Lexicon* const> lists);
/// Throws FormatError.
void read_word_lists(Reader& in, std::span<Lexicon* const> lists);

/// A field's words as they air. They must be in the order that list_words() gives.
Bytes write_field_words(const WordList& list);
/// Throws FormatError.
WordList read_field_words(ByteView bytes);

}  // namespace kestrel::page_codec
