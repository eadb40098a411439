#include "tools/loader/new_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <set>
#include <sstream>

#include "base/csv/column_name.h"
#include "base/csv/row_reader.h"
#include "base/record/text.h"
#include "tools/importer/column_habits.h"
#include "tools/importer/units.h"

namespace kestrel::loader {
namespace {

constexpr std::string_view kDigits = "0123456789";

/// An apostrophe before a cell tells a spreadsheet that it is text.
std::string_view without_apostrophe(std::string_view key) {
  return key.substr(key.starts_with('\'') ? 1 : 0);
}

/// Without what a spreadsheet or an editor may change: spaces, leading zeros, case and a footnote's star.
std::string loose_key(std::string_view key) {
  key = without_apostrophe(key);
  std::string loose = csv::folded_name(key.substr(0, key.find_last_not_of('*') + 1));
  return loose.erase(0, loose.find_first_not_of('0'));
}

/// What a spreadsheet or a program writes where it has no key. "NA" and "NAN" are tickers.
bool is_missing_key(std::string_view key) {
  constexpr auto kMarks = std::to_array<std::string_view>(
      {"", "0", "nan", "NaN", "NaT", "<NA>", "\\N", "nil", "<nil>", "undefined", "(null)", "(blank)"});
  return std::ranges::count(kMarks, csv::trimmed(key)) > 0 || key.starts_with("Err:5") ||
         (key != "NA" && importer::is_stand_in(std::string(key)));
}

enum class Months : std::uint8_t { kShort, kShortOrFull };

/// The text with 9 for each run of digits, and M for each month's name.
std::string shape_of(std::string_view text, Months months) {
  // In English, and those that differ in German.
  constexpr auto kMonths =
      std::to_array<std::string_view>({"Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sept", "Sep",
                                       "Oct", "Nov", "Dec", "Mär", "Mrz", "Mai", "Okt", "Dez"});
  std::string shape;
  while (!text.empty()) {
    const std::size_t digits = std::min(text.find_first_not_of(kDigits), text.size());
    const auto* month =
        std::ranges::find_if(kMonths, [&](std::string_view it) { return text.starts_with(it); });
    if (month != kMonths.end()) {
      shape += 'M';
      text.remove_prefix(month->size());
      while (months == Months::kShortOrFull && !text.empty() && text.front() >= 'a' && text.front() <= 'z')
        text.remove_prefix(1);
    } else {
      shape += digits > 0 ? '9' : text.front();
      text.remove_prefix(std::max<std::size_t>(digits, 1));
    }
  }
  return shape;
}

/// The shapes that a spreadsheet gives to what it takes for a date, among the key's parts.
std::set<std::string> date_shapes(std::string_view key, Months months) {
  constexpr auto kShapes =
      std::to_array<std::string_view>({"9-M", "9. M", "M-9", "M 9", "9-M-9", "9/9/9", "9-9-9", "9.9.9"});
  std::set<std::string> shapes;
  for (std::size_t start = 0, end = 0; start < key.size(); start = end + 1) {
    end = std::min(key.find_first_of(":|", start), key.size());
    std::string shape = shape_of(key.substr(start, end - start), months);
    if (std::ranges::count(kShapes, shape) > 0) shapes.insert(std::move(shape));
  }
  return shapes;
}

/// The first new key that has such a shape, which none of its source's earlier keys had.
std::optional<std::size_t> find_first_date(const importer::RecordSet& records,
                                           const std::vector<bool>& is_new,
                                           const std::vector<std::string>& lacking) {
  std::map<std::string, std::size_t> first_by_shape;
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (!is_new[index]) continue;
    for (const std::string& shape : date_shapes(records.key(index), Months::kShort))
      first_by_shape.emplace(shape, index);
  }
  const auto excuse = [&](std::string_view key) {
    if (first_by_shape.empty()) return;
    // "May 2027" follows "April 2027".
    for (const std::string& shape : date_shapes(key, Months::kShortOrFull)) first_by_shape.erase(shape);
  };
  std::ranges::for_each(lacking, excuse);
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (!is_new[index]) excuse(records.key(index));
  }
  if (first_by_shape.empty()) return std::nullopt;
  return first_by_shape.begin()->second;
}

/// What a key may have been before a spreadsheet or an editor changed it.
std::vector<std::string> earlier_spellings(std::string_view key) {
  constexpr std::size_t kLongestCode = 12;
  std::vector<std::string> spellings(2, std::string(without_apostrophe(csv::trimmed(key))));
  for (char& letter : spellings.back())
    letter = static_cast<char>(std::toupper(static_cast<unsigned char>(letter)));
  const bool is_code = spellings.back().find_first_not_of(kDigits) == std::string::npos;
  while (is_code && spellings.back().size() < kLongestCode) spellings.push_back("0" + spellings.back());
  return spellings;
}

std::vector<std::string> words_of(std::string_view key) {
  std::istringstream words{std::string(key)};
  return {std::istream_iterator<std::string>(words), {}};
}

/// Tells a message from a new listing, by the rows whose keys are listed already.
class Messages {
 public:
  /// The arguments must outlive it.
  Messages(const Schema& schema, const importer::ImportedFile& file, const std::vector<bool>& is_new,
           const std::vector<std::string>& lacking)
      : records_(file.records), lacking_(lacking), fields_(file.fields) {
    const auto is_no_number = [&](FieldIndex field) { return !importer::has_unit(schema.fields[field]); };
    if (!std::ranges::all_of(fields_, is_no_number)) std::erase_if(fields_, is_no_number);
    always_filled_ = fields_;
    for (std::size_t index = 0; index < records_.size(); ++index) {
      if (!is_new[index]) learn(index);
    }
  }

  [[nodiscard]] bool may_be_one(std::size_t index) const {
    const Row row = records_.row(index);
    const auto is_empty = [&](FieldIndex field) { return !has_value(row[field]); };
    const bool has_gaps = std::ranges::any_of(always_filled_, is_empty) ||
                          (!fields_.empty() && std::ranges::all_of(fields_, is_empty));
    return has_gaps && (is_unlike_keys(records_.key(index)) || is_out_of_place(index));
  }

 private:
  void learn(std::size_t index) {
    const std::string_view key = records_.key(index);
    longest_ = std::max(longest_, key.size());
    if (key.find(' ') != std::string::npos)
      std::ranges::copy(words_of(key), std::inserter(words_, words_.end()));
    are_sorted_ = are_sorted_ && (listed_.empty() || records_.line(index) > records_.line(listed_.back()));
    listed_.push_back(index);
    if (always_filled_.empty()) return;
    const Row row = records_.row(index);
    std::erase_if(always_filled_, [&](FieldIndex field) { return !has_value(row[field]); });
  }

  [[nodiscard]] bool is_unlike_keys(std::string_view key) const {
    constexpr std::size_t kLongestSuffix = 3;
    const std::vector<std::string> words = words_of(key);
    const bool is_phrase =
        words.size() > 1 && std::ranges::any_of(key, [](char it) { return it >= 'a' && it <= 'z'; });
    if (std::ranges::any_of(words, [&](const std::string& word) { return words_.contains(word); }))
      return false;
    const bool is_word = std::ranges::all_of(key, [](unsigned char it) { return std::isalpha(it) != 0; });
    return is_phrase || (is_word && key.size() > longest_ + kLongestSuffix) ||
           importer::reports_failure({.cells = {key}});
  }

  /// In a sorted file, it breaks the order, and stands among the rows or in place of the last ones.
  [[nodiscard]] bool is_out_of_place(std::size_t index) const {
    if (!are_sorted_ || listed_.empty()) return false;
    const auto below = std::ranges::upper_bound(listed_, records_.line(index), {},
                                                [&](std::size_t it) { return records_.line(it); });
    if (below == std::ranges::upper_bound(listed_, index)) return false;
    // New listings may come first or last.
    if (below != listed_.end()) return below != listed_.begin();
    return std::ranges::count_if(
               lacking_, [&](const std::string& key) { return key > records_.key(listed_.back()); }) > 1;
  }

  const importer::RecordSet& records_;
  const std::vector<std::string>& lacking_;
  std::vector<FieldIndex> fields_;  ///< Those of numbers, if the file has any.
  std::vector<FieldIndex> always_filled_;
  std::vector<std::size_t> listed_;
  std::set<std::string> words_;  ///< Of the keys that have several.
  std::size_t longest_ = 0;
  bool are_sorted_ = true;
};

}  // namespace

std::optional<std::string> doubt_of_new_keys(const Schema& schema, const importer::ImportedFile& file,
                                             const std::vector<bool>& is_new,
                                             const std::vector<std::string>& lacking) {
  const importer::RecordSet& records = file.records;
  if (std::ranges::count(is_new, true) == 0) return std::nullopt;
  const Messages messages(schema, file, is_new, lacking);
  std::map<std::string, std::string_view> by_loose_key;
  for (const std::string& key : lacking) by_loose_key.emplace(loose_key(key), key);
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (!is_new[index]) continue;
    const std::string_view key = records.key(index);
    if (const auto found = by_loose_key.find(loose_key(key)); found != by_loose_key.end()) {
      return fmt::format("line {} has the key {}, which may be the record of {}", records.line(index),
                         in_quotes(key), in_quotes(found->second));
    }
    if (is_missing_key(key)) {
      return fmt::format("line {} has the mark of a missing value for its key: {}", records.line(index),
                         in_quotes(key));
    }
    if (messages.may_be_one(index)) {
      return fmt::format("line {} lacks values, and may be a message and no new key: {}", records.line(index),
                         in_quotes(key));
    }
  }
  if (const std::optional<std::size_t> index = find_first_date(records, is_new, lacking)) {
    return fmt::format("line {} has the key {}, a date that a spreadsheet may have made of another",
                       records.line(*index), in_quotes(records.key(*index)));
  }
  return std::nullopt;
}

void check_spelling_of_keys(const importer::ImportedFile& file, std::span<const std::string_view> keys,
                            const Differences& differences, const FeedLedger& ledger) {
  constexpr std::size_t kLeastRespelled = 3;
  constexpr std::size_t kRespelledForEachOther = 4;
  const auto added = std::ranges::count_if(differences.writes, &RecordToWrite::is_new);
  const auto is_only_in_feed = [&](const std::string& key) {
    return ledger.series_of(key) != kNoSeries && !std::ranges::binary_search(keys, std::string_view(key));
  };
  std::size_t respelled = 0;
  std::size_t others = 0;
  std::string example;
  for (const RecordToWrite& write : differences.writes) {
    if (!write.is_new) continue;
    const std::vector<std::string> spellings = earlier_spellings(keys[write.index]);
    const auto listed = std::ranges::find_if(spellings, is_only_in_feed);
    if (listed == spellings.end()) {
      if (std::cmp_greater(++others * (kRespelledForEachOther + 1), added)) return;
    } else if (respelled++ == 0) {
      example = fmt::format("line {} has {} for {}", file.records.line(write.index),
                            in_quotes(keys[write.index]), in_quotes(*listed));
    }
  }
  if (respelled < kLeastRespelled) return;
  throw InputError(
      fmt::format("nothing was changed: {} new keys differ from listed ones only in case, spaces, an "
                  "apostrophe or leading "
                  "zeros, as {}. If they are other records, give --trust-file",
                  respelled, example));
}

}  // namespace kestrel::loader
