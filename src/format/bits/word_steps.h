// Takes a text apart into the steps of a WordList.
#pragma once

#include "base/record/word_list.h"
#include "format/bits/bit_stream.h"
#include "format/bits/word_choices.h"

namespace kestrel::bits {

struct WordStep {
  unsigned symbol = WordList::kEnd;
  unsigned bit_count = 0;  ///< Of the plain bits that tell a word from the others of its class.
  std::uint64_t bits = 0;
  std::string_view letters;
};

constexpr WordStep step_of_word(std::size_t word) {
  if (word < WordList::kLoneWords) return {static_cast<unsigned>(WordList::kFirstWord + word)};
  const unsigned bit_count = width_of(word) - 2;
  const unsigned doublings = width_of(word) - width_of(WordList::kLoneWords);
  return {static_cast<unsigned>(WordList::kFirstClass + 2 * doublings + (word >> bit_count & 1U)), bit_count,
          low_bits(word, bit_count)};
}

/// The number of the word that a step's symbol begins. Throws FormatError.
inline std::size_t read_word(unsigned symbol, BitReader& in) {
  if (symbol < WordList::kFirstClass) return symbol - WordList::kFirstWord;
  const unsigned place = symbol - WordList::kFirstClass;
  const unsigned bit_count = place / 2 + width_of(WordList::kLoneWords) - 2;
  return std::size_t{2 + place % 2} << bit_count | in.bits(bit_count);
}

/// Calls `visit(context, step)` for each step of a text, the last of which ends it.
template <typename Visit>
void each_word_step(const Lexicon& words, std::string_view text, const Visit& visit) {
  unsigned before = WordList::kEnd;
  const auto take = [&](const WordStep& step) {
    visit(WordList::context_after(std::exchange(before, step.symbol)), step);
  };
  std::size_t given = 0;
  const auto spell_up_to = [&](std::size_t end) {
    while (given < end) {
      const auto count = static_cast<unsigned>(std::min<std::size_t>(end - given, WordList::kLongestRun));
      take({.symbol = WordList::kFirstRun + count - 1, .letters = text.substr(given, count)});
      given += count;
    }
  };
  for (std::size_t at = 0; at < text.size();) {
    const WordChoices choices = word_choices(text, at, true);
    std::optional<std::size_t> word;
    for (const std::string_view choice : choices.longest_first) {
      if (!word && !choice.empty()) word = words.find(choice);
    }
    if (!word) {
      at = next_boundary(text, choices.begin);
      continue;
    }
    spell_up_to(at);
    take(step_of_word(*word));
    given = at = choices.begin + words[*word].size();
  }
  spell_up_to(text.size());
  take({});
}

}  // namespace kestrel::bits
