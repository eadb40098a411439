#include "tools/importer/odd_rows.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/csv/row_reader.h"
#include "base/record/text.h"
#include "tools/importer/column_habits.h"
#include "tools/importer/remarks.h"
#include "tools/importer/units.h"

namespace kestrel::importer {
namespace {

constexpr std::size_t kMostTrailers = 3;
/// The rows that the last ones are held against.
constexpr std::size_t kLeastOthers = 2;
/// Fewer keys may be in order by chance.
constexpr std::size_t kLeastSorted = 8;
/// A form is foreign to a column that has it in no more than one row in this many, and in few in all.
constexpr std::size_t kRowsPerStray = 10;
constexpr std::size_t kMostStrays = 5;
/// Fewer rows do not show which columns a record fills, or which stay near the feed's values.
constexpr std::size_t kLeastRows = 5;
/// These many rows show how the file changes the feed's records.
constexpr std::size_t kSamples = 8;
/// The factors within which a steady column's values stay, and beyond which one is another's.
constexpr double kSteadyMove = 1.25;
constexpr double kLeap = 2;
/// A trailer has a count, and perhaps a date and a checksum.
constexpr std::size_t kMostCellsOfTrailer = 3;

using Signs = std::vector<std::string>;

/// Such as "Median", and unlike the ticker "ABRpA".
bool has_word(std::string_view key) {
  const auto is_small = [](char letter) { return letter >= 'a' && letter <= 'z'; };
  return !std::ranges::search_n(key, 2, true, {}, is_small).empty();
}

/// Such as "合计", and unlike the ticker "币安人生USDT".
bool is_in_other_script(std::string_view key) {
  const auto is_beyond_ascii = [](unsigned char byte) { return byte > 127; };
  return !std::ranges::search_n(key, 4, true, {}, is_beyond_ascii).empty() &&
         std::ranges::none_of(key, [](char letter) { return letter >= 'A' && letter <= 'Z'; });
}

class OddRows {
 public:
  /// The arguments must outlive it.
  OddRows(const Schema& schema, std::span<const FieldIndex> fields, const RecordSet& records,
          const ImportOptions& options)
      : schema_(schema), fields_(fields), records_(records), options_(options), body_(records.size() - 1) {
    // Trailers that follow one another must not vouch for each other.
    while (body_ > kLeastOthers && records.size() - body_ < kMostTrailers && has_gaps(body_ - 1)) --body_;
    for (const Field& field : schema.fields) habits_.emplace_back(field);
    for (std::size_t index = 0; index < body_; ++index) {
      const Row row = records.row(index);
      for (const FieldIndex field : fields) habits_[field].add(row[field]);
      is_sorted_ = is_sorted_ && (index == 0 || records.key(index - 1) <= records.key(index));
      has_words_for_keys_ = has_words_for_keys_ || has_word(records.key(index));
      has_other_script_ = has_other_script_ || is_in_other_script(records.key(index));
    }
    const std::size_t samples = std::min(kSamples, body_);
    for (std::size_t sample = 0; sample < samples; ++sample) {
      Change change = change_at(sample * body_ / samples);
      if (change.record) samples_.push_back(std::move(change));
    }
  }

  void check() const {
    for (std::size_t index = 0; index < records_.size(); ++index) {
      if (options_.kept_lines.contains(records_.line(index))) continue;
      const Signs signs = index < body_ ? signs_among_records(index) : signs_at_end(index);
      if (signs.size() < 2) continue;
      const bool is_last = index + 1 == records_.size();
      throw InputError(fmt::format(
          "line {}, with the key {}, may be a trailer or a remark: it {}. If it is a record, give "
          "--keep-line {}. If not, {}",
          records_.line(index), in_quotes(records_.key(index)), fmt::join(signs, ", and "),
          records_.line(index), is_last ? "leave it out with --footer-rows" : "remove it"));
    }
  }

 private:
  /// A row, and the record that it would overwrite.
  struct Change {
    std::size_t index = 0;
    Row row;
    std::optional<Row> record;

    [[nodiscard]] bool alters(FieldIndex field) const { return !record || (*record)[field] != row[field]; }

    /// The larger of the two numbers over the smaller. None unless both are above zero.
    [[nodiscard]] std::optional<double> factor(FieldIndex field) const {
      const auto* before = record ? std::get_if<std::int64_t>(&(*record)[field]) : nullptr;
      const auto* after = std::get_if<std::int64_t>(&row[field]);
      if (before == nullptr || after == nullptr || *before <= 0 || *after <= 0) return std::nullopt;
      return static_cast<double>(std::max(*before, *after)) / static_cast<double>(std::min(*before, *after));
    }
  };

  [[nodiscard]] std::string name(FieldIndex field) const { return in_quotes(schema_.fields[field].name); }

  [[nodiscard]] std::size_t filled(const Row& row) const {
    return static_cast<std::size_t>(
        std::ranges::count_if(fields_, [&](FieldIndex field) { return has_value(row[field]); }));
  }

  [[nodiscard]] bool has_gaps(std::size_t index) const {
    return filled(records_.row(index)) < fields_.size();
  }

  /// The record is the feed's, or else that of an earlier row with the same key.
  [[nodiscard]] Change change_at(std::size_t index) const {
    Change change{index, records_.row(index)};
    if (options_.listed_record) change.record = options_.listed_record(records_.key(index));
    for (std::size_t earlier = index; !change.record && earlier-- > 0;) {
      if (records_.key(earlier) == records_.key(index)) change.record = records_.row(earlier);
    }
    return change;
  }

  [[nodiscard]] bool is_foreign(const Row& row, FieldIndex field) const {
    const CellForm form = form_of(row[field]);
    const ColumnHabits& habits = habits_[field];
    // Words such as "unch" or "Halted" stand among figures on ordinary days.
    return form != CellForm::kEmpty && form != CellForm::kWords &&
           schema_.fields[field].type == FieldType::kText && 2 * habits.count(CellForm::kEmpty) < body_ &&
           habits.count(form) <= std::min(body_ / kRowsPerStray, kMostStrays) && !is_stand_in(row[field]);
  }

  /// Its words tell the rows apart, and the rows above leave them as they are. Those of a headline change.
  [[nodiscard]] bool holds_names(FieldIndex field) const {
    const auto rewrites = [&](const Change& sample) { return sample.alters(field); };
    return habits_[field].tells_rows_apart() &&
           2 * std::ranges::count_if(samples_, rewrites) <= std::ssize(samples_);
  }

  /// The rows above have numbers near the feed's in it, as they have prices and not volumes.
  [[nodiscard]] bool is_steady(FieldIndex field) const {
    std::size_t compared = 0;
    for (const Change& sample : samples_) {
      const std::optional<double> factor = sample.factor(field);
      if (factor > kSteadyMove) return false;
      compared += factor ? 1 : 0;
    }
    return has_unit(schema_.fields[field]) && compared >= kLeastRows;
  }

  /// It has a fraction, or stays near the record's number where the other rows do.
  [[nodiscard]] bool has_price(const Change& change) const {
    const auto is_fraction = [&](FieldIndex field) { return habits_[field].is_fraction(change.row[field]); };
    return std::ranges::any_of(fields_, is_fraction) || keeps_price(change);
  }

  /// It has a price, and that is near the record's.
  [[nodiscard]] bool keeps_price(const Change& change) const {
    return std::ranges::any_of(fields_, [&](FieldIndex field) {
      return change.factor(field).value_or(kLeap) <= kSteadyMove &&
             (habits_[field].is_fraction(change.row[field]) || is_steady(field));
    });
  }

  /// It has a word that other rows have in the same column, such as an exchange.
  [[nodiscard]] bool has_usual_word(const Row& row) const {
    return std::ranges::any_of(fields_, [&](FieldIndex field) {
      return form_of(row[field]) == CellForm::kWords && !habits_[field].is_new(row[field]);
    });
  }

  /// The fields in which the record has a name.
  [[nodiscard]] std::vector<FieldIndex> names_of(const Change& change) const {
    std::vector<FieldIndex> names;
    std::ranges::copy_if(fields_, std::back_inserter(names), [&](FieldIndex field) {
      return change.record && has_value((*change.record)[field]) && holds_names(field);
    });
    return names;
  }

  void add_foreign_form(const Change& change, Signs& signs) const {
    const auto foreign = std::ranges::find_if(fields_, [&](FieldIndex field) {
      const bool is_priced_figure = form_of(change.row[field]) == CellForm::kFigure && has_price(change);
      return is_foreign(change.row, field) && !is_priced_figure &&
             (!change.record || form_of((*change.record)[field]) != form_of(change.row[field]));
    });
    if (foreign != fields_.end()) signs.push_back("is unlike the other rows in " + name(*foreign));
  }

  /// False if the row has one of the record's names, and so is that record's.
  bool add_renaming(const Change& change, Signs& signs) const {
    const std::vector<FieldIndex> names = names_of(change);
    const auto keeps = [&](FieldIndex field) {
      const auto* name = std::get_if<std::string>(&change.row[field]);
      return name != nullptr && name->ends_with(std::get<std::string>((*change.record)[field]));
    };
    if (std::ranges::any_of(names, keeps)) return false;
    // A source that knows nothing of a key today has no name for it either.
    const auto is_unknown = [&](FieldIndex field) {
      return is_stand_in(change.row[field]) || filled(change.row) == 0;
    };
    if (!std::ranges::all_of(names, is_unknown))
      signs.push_back("would replace the record's " + name(names.front()));
    return true;
  }

  void add_count(const Change& change, Signs& signs) const {
    if (filled(change.row) > kMostCellsOfTrailer) return;
    const auto count = std::ranges::find_if(fields_, [&](FieldIndex field) {
      const ColumnHabits& habits = habits_[field];
      const Value& value = change.row[field];
      return change.alters(field) && (habits.is_count(value, body_) || habits.is_count(value, change.index));
    });
    if (count != fields_.end()) signs.push_back("has the number of records in " + name(*count));
  }

  void add_summaries(const Change& change, Signs& signs) const {
    for (const FieldIndex field : fields_) {
      // The rows that might have been trailers count too.
      ColumnHabits above = habits_[field];
      for (std::size_t index = body_; index < change.index; ++index) above.add(records_.row(index)[field]);
      if (change.alters(field) && above.is_summary(change.row[field]))
        signs.push_back("has the sum or the mean of " + name(field));
    }
  }

  void add_leap(const Change& change, Signs& signs) const {
    std::vector<FieldIndex> steady;
    std::ranges::copy_if(fields_, std::back_inserter(steady),
                         [&](FieldIndex field) { return change.factor(field) && is_steady(field); });
    const auto leaps = [&](FieldIndex field) { return change.factor(field) > kLeap; };
    if (!steady.empty() && std::ranges::all_of(steady, leaps))
      signs.push_back("is far from the record's " + name(steady.front()));
  }

  [[nodiscard]] bool is_word_among_codes(std::string_view key) const {
    return !has_words_for_keys_ && (has_word(key) || (!has_other_script_ && is_in_other_script(key)));
  }

  void add_label(const Change& change, Signs& signs) const {
    const auto has_label = [&](FieldIndex field) {
      const auto* text = std::get_if<std::string>(&change.row[field]);
      return text != nullptr && change.alters(field) && is_label(csv::trimmed(*text)) &&
             habits_[field].is_new(change.row[field]);
    };
    if (is_label(csv::trimmed(records_.key(change.index))) || std::ranges::any_of(fields_, has_label))
      signs.emplace_back("has a trailer's label");
    else if (!change.record && body_ >= kLeastSorted && is_word_among_codes(records_.key(change.index)))
      signs.emplace_back("has a word where the others have codes for keys");
  }

  /// A new listing has gaps and comes last, so those two make only one sign together.
  void add_gap_or_disorder(const Change& change, bool is_priced, Signs& signs) const {
    const bool has_no_figure = std::ranges::none_of(fields_, [&](FieldIndex field) {
      return has_unit(schema_.fields[field]) && has_value(change.row[field]);
    });
    const auto gap = std::ranges::find_if(fields_, [&](FieldIndex field) {
      if (has_value(change.row[field]) || !change.alters(field)) return false;
      // An erased name is one sign already.
      if (is_priced && (!holds_names(field) || keeps_price(change))) return false;
      return change.record ? has_no_figure || habits_[field].is_usually_filled()
                           : body_ >= kLeastRows && habits_[field].is_usually_filled();
    });
    if (gap != fields_.end()) {
      signs.push_back("has no " + name(*gap));
    } else if (change.record && is_sorted_ && body_ >= kLeastSorted &&
               records_.key(change.index) < records_.key(body_ - 1)) {
      signs.emplace_back("breaks the order of the keys");
    }
  }

  [[nodiscard]] Signs signs_at_end(std::size_t index) const {
    const Change change = change_at(index);
    Signs signs;
    if (std::ranges::none_of(fields_, [&](FieldIndex field) { return change.alters(field); }) ||
        !add_renaming(change, signs))
      return {};
    if (signs.empty() && has_usual_word(change.row)) return {};
    if (change.record || filled(change.row) <= kMostCellsOfTrailer) add_foreign_form(change, signs);
    add_count(change, signs);
    const std::size_t other_signs = signs.size();
    add_summaries(change, signs);
    // A split moves a price far, and a day with no trade leaves a gap beside it.
    const bool is_priced = signs.size() == other_signs && has_price(change);
    if (!is_priced) add_leap(change, signs);
    add_label(change, signs);
    add_gap_or_disorder(change, is_priced, signs);
    return signs;
  }

  /// Trailers do not stand here, so only a name of a foreign form counts.
  [[nodiscard]] Signs signs_among_records(std::size_t index) const {
    const Row row = records_.row(index);
    if (std::ranges::none_of(fields_, [&](FieldIndex field) { return is_foreign(row, field); })) return {};
    const Change change = change_at(index);
    Signs signs;
    if (add_renaming(change, signs)) add_foreign_form(change, signs);
    return signs;
  }

  const Schema& schema_;
  std::span<const FieldIndex> fields_;
  const RecordSet& records_;
  const ImportOptions& options_;
  std::size_t body_;  ///< The rows above those that may be trailers.
  std::vector<ColumnHabits> habits_;
  std::vector<Change> samples_;  ///< Of the rows above, with their records.
  bool is_sorted_ = true;
  bool has_words_for_keys_ = false;
  bool has_other_script_ = false;
};

}  // namespace

void check_odd_rows(const Schema& schema, std::span<const FieldIndex> fields, const RecordSet& records,
                    const ImportOptions& options) {
  if (!options.all_rows && records.size() > kLeastOthers) OddRows(schema, fields, records, options).check();
}

}  // namespace kestrel::importer
