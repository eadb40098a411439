#include "format/page_training/word_survey.h"

#include <cmath>
#include <unordered_map>

namespace kestrel::page_training {
namespace {

/// These index WordChoices::longest_first.
enum Reach : std::uint8_t { kWholeText, kToSpace, kToken };

/// About what a letter takes when it is spelled out.
constexpr double kBitsPerLetter = 4;
/// A word with punctuation in it is listed if one cell in so many has it. Rarer ones are left to their
/// tokens.
constexpr double kCellsPerCompound = 1000;

struct Sightings {
  double count = 0;
  std::size_t pages = 0;  ///< A word of one page alone says nothing about the pages outside the sample.
  const page_codec::Sheet* last_page = nullptr;
};
using Tally = std::unordered_map<std::string_view, Sightings>;

/// Reads the cells as the encoder would with the `longer` words, and counts those and all of one reach.
Tally tally(std::span<const TextCell> cells, bool prose, Reach reach, const Tally& longer) {
  Tally counted;
  for (const TextCell& cell : cells) {
    for (std::size_t at = cell.shared; at < cell.text.size();) {
      const auto [begin, choices] = page_codec::word_choices(cell.text, at, prose);
      const auto* listed = std::find_if(choices.begin(), choices.begin() + reach, [&](std::string_view word) {
        return !word.empty() && longer.contains(word);
      });
      if (!listed->empty()) {
        Sightings& seen = counted[*listed];
        ++seen.count;
        seen.pages += std::exchange(seen.last_page, cell.sheet) != cell.sheet ? 1 : 0;
      }
      if (reach == kWholeText) break;
      at = listed->empty() ? bits::next_boundary(cell.text, begin) : begin + listed->size();
    }
  }
  std::erase_if(counted, [](const auto& entry) { return entry.second.pages < 2; });
  return counted;
}

Tally tally_words(std::span<const TextCell> cells, bool prose) {
  const auto cell_count = static_cast<double>(cells.size());
  Tally values = tally(cells, prose, kWholeText, {});
  double covered = 0;
  for (const auto& [value, seen] : values) covered += seen.count;
  if (covered < 0.7 * cell_count) values.clear();
  Tally compounds = tally(cells, prose, kToSpace, values);
  std::erase_if(compounds, [&](const auto& entry) {
    return entry.second.count * kCellsPerCompound < cell_count && !values.contains(entry.first);
  });
  return tally(cells, prose, kToken, compounds);
}

double bytes_of_word(std::string_view word, std::span<const page_codec::ColumnModel> trained) {
  const bool listed = std::ranges::any_of(trained, [&](const page_codec::ColumnModel& column) {
    const auto* texts = std::get_if<page_codec::TextModel>(&column);
    return texts != nullptr && texts->words.find(word);
  });
  return listed ? 1 : 1.5 + 0.4 * static_cast<double>(word.size());
}

/// The words that save the most for their bytes.
Lexicon best_words(const Tally& words, double bytes, std::span<const page_codec::ColumnModel> trained) {
  std::unordered_map<std::string_view, double> worths;
  for (const auto& [word, seen] : words)
    worths[word] = (seen.count - 1) * static_cast<double>(word.size()) / bytes_of_word(word, trained);
  std::unordered_map<std::string_view, double> counts;
  for (const std::string_view word : best_scored(worths, page_codec::kMaxWords, 0)) {
    bytes -= bytes_of_word(word, trained);
    if (bytes < 0) break;
    counts[word] = words.at(word).count;
  }
  const std::vector<std::string_view> ranked = best_scored(counts, counts.size(), 0);
  std::vector<std::string> chosen(ranked.begin(), ranked.end());
  if (!chosen.empty() && !counts.contains(" "))
    chosen.insert(chosen.begin() + std::min<std::ptrdiff_t>(std::ssize(chosen), 100), " ");
  chosen.resize(std::min(chosen.size(), page_codec::kMaxWords));
  return page_codec::list_words(std::move(chosen));
}

}  // namespace

std::vector<Lexicon> word_lists(std::span<const TextCell> cells, bool prose, std::size_t bytes,
                                std::span<const page_codec::ColumnModel> trained) {
  Tally words = tally_words(cells, prose);
  double total = 0;
  for (const auto& [word, seen] : words) total += seen.count;
  // A short word must be frequent to beat its letters.
  std::erase_if(words, [&](const auto& entry) {
    return kBitsPerLetter * static_cast<double>(entry.first.size() + 1) <
           std::log2(total / (entry.second.count - 1));
  });
  std::vector<Lexicon> lists = {best_words(words, static_cast<double>(bytes), trained)};
  // Digits can repeat by chance, so the words that have none are tried first.
  if (std::erase_if(words,
                    [](const auto& entry) { return std::ranges::any_of(entry.first, bits::is_digit); }) != 0)
    lists.insert(lists.begin(), best_words(words, static_cast<double>(bytes), trained));
  std::erase_if(lists, [](const Lexicon& list) { return list.size() == 0; });
  return lists;
}

std::size_t bytes_of_words(const Lexicon& words, std::span<const page_codec::ColumnModel> trained) {
  double bytes = 0;
  for (std::size_t word = 0; word < words.size(); ++word) bytes += bytes_of_word(words[word], trained);
  return static_cast<std::size_t>(bytes);
}

}  // namespace kestrel::page_training
