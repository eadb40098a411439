#include "format/page_training/field_words.h"

#include "format/bits/code_lengths.h"
#include "format/bits/word_steps.h"
#include "format/page_training/word_survey.h"

namespace kestrel::page_training {
namespace {

/// Each context has a table with an entry for every run of this many bits.
constexpr unsigned kLongestStepCode = 10;
/// Spelling takes about the first of these for each letter, and a list must bring that under the second.
constexpr double kBitsForSpelledLetter = 4.5;
constexpr double kMostBitsForListedLetter = 3;

/// Adds the bits that the counted symbols take to `bits`. Those that were never seen get a code too.
FixedCode fixed_code_for(std::span<const std::size_t> counts, unsigned longest, std::size_t& bits) {
  std::vector<std::size_t> weights;
  for (const std::size_t count : counts) weights.push_back(count + 1);
  Bytes lengths(counts.size());
  bits::find_code_lengths(weights, longest, lengths);
  std::vector<std::uint16_t> codes(counts.size());
  bits::each_code(
      lengths, [](unsigned) {},
      [&](std::size_t symbol, std::uint16_t code) {
        codes[symbol] = static_cast<std::uint16_t>(code | 1U << lengths[symbol]);
        bits += counts[symbol] * lengths[symbol];
      });
  return FixedCode(std::move(codes));
}

/// Gives a list the codes that suit these cells, and returns the bits that they then take.
std::size_t fit_codes(WordList& list, std::span<const TextCell> cells) {
  std::array<std::array<std::size_t, WordList::kSteps>, WordList::kContexts> steps{};
  std::array<std::size_t, UINT8_MAX + 1> letters{};
  std::size_t bits = 0;
  for (const TextCell& cell : cells) {
    bits::each_word_step(list.words, cell.text, [&](unsigned context, const bits::WordStep& step) {
      ++steps[context][step.symbol];
      bits += step.bit_count;
      for (const std::uint8_t letter : as_bytes(step.letters)) ++letters[letter];
    });
  }
  for (std::size_t context = 0; context < steps.size(); ++context)
    list.steps[context] = fixed_code_for(steps[context], kLongestStepCode, bits);
  list.letters = fixed_code_for(letters, FixedCode::kLongest, bits);
  return bits;
}

}  // namespace

LearnedWords learn_words(const ColumnRefs& pages, std::size_t max_bytes) {
  std::vector<page_codec::Sheet> sheets(pages.size());
  std::vector<TextCell> cells;
  double letters = 0;
  for (std::size_t page = 0; page < pages.size(); ++page) {
    for (std::size_t slot = 0; slot < pages[page]->size(); ++slot) {
      const std::string_view text = pages[page]->text(slot);
      if (!text.empty()) cells.push_back({text, 0, &sheets[page], 0});
      letters += static_cast<double>(text.size());
    }
  }
  for (std::size_t aim = max_bytes; aim > max_bytes / 4;) {
    std::vector<Lexicon> lists = word_lists(cells, true, aim, {});
    if (lists.empty()) break;
    auto list = std::make_shared<WordList>(WordList{.words = std::move(lists.back())});
    const auto bits = static_cast<double>(fit_codes(*list, cells));
    if (bits > kMostBitsForListedLetter * letters) break;
    const std::size_t air_bytes = page_codec::write_field_words(*list).size();
    if (air_bytes <= max_bytes) return {list, air_bytes, (kBitsForSpelledLetter * letters - bits) / 8};
    aim = std::min(aim, bytes_of_words(list->words, {})) * max_bytes / air_bytes * 19 / 20;
  }
  return {};
}

}  // namespace kestrel::page_training
