#include "tools/loader/roll_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "tools/loader/new_keys.h"
#include "tools/loader/ownership.h"
#include "tools/loader/series_choice.h"

namespace kestrel::loader {
namespace {

constexpr std::string_view kOrNewEnding =
    ", or --new-ending to expect this file's titles, remarks and trailer from now on";

class RollPlanner {
 public:
  RollPlanner(const Roll& roll, Differences& differences) : roll_(roll), differences_(differences) {
    for (const RecordToWrite& write : differences.writes) is_new_[write.index] = write.is_new;
  }

  RollPlan plan() && {
    find_deletes(roll_.link, roll_.file.records, options_.prefixes, differences_);
    if (!options_.delete_others)
      keep_if(differences_, [&](const std::string& key) { return !scope_.has(key); });
    const SeriesChoice choice(roll_.ledger, fresh_, roll_.keys, differences_.deletes);
    const SeriesId earlier = takes_over() ? take_over(choice) : go_on(choice);
    if (!roll_.file.is_trusted) {
      const SeriesParts before = SeriesParts::of(earlier);
      const importer::Outline usual =
          before.kind == SeriesParts::kNoKind ? importer::Outline() : before.outline;
      differences_.deletes.empty() ? check_meaning(usual) : check_file_is_whole(usual);
    }
    measure_reach();
    return std::move(plan_);
  }

 private:
  [[nodiscard]] bool takes_over() const { return options_.take_over || options_.delete_others; }

  /// These two return the series that the source had before.
  SeriesId go_on(const SeriesChoice& choice) {
    if (!named_ && !roll_.ledger.started() &&
        (!differences_.deletes.empty() || std::ranges::count(is_new_, false) > 0))
      refuse_unknown_source("the feed has no ledger yet of who listed its keys");
    const SeriesId earlier = named_ ? choice.of_named_source() : choice.for_roll();
    // A series from an earlier release learns its columns and its outline from this file.
    const SeriesParts before = SeriesParts::of(earlier);
    const bool renews = options_.new_ending || before.kind == SeriesParts::kNoKind;
    plan_.series =
        renews ? SeriesParts{.kind = fresh_.kind, .outline = fresh_.outline, .number = before.number}.id()
               : earlier;
    if (!named_) additions_ = choice.additions();
    keep_if(differences_, [&](const std::string& key) {
      const SeriesId series = series_of(key);
      return series != earlier && series != plan_.series;
    });
    if (!named_) check_deletes_are_alike(earlier);
    // As in a take-over, the deletes come first.
    plan_.taken_over.assign(differences_.deletes.begin(), differences_.deletes.end());
    for (std::size_t index = 0; index < roll_.keys.size(); ++index) {
      const std::string_view key = roll_.keys[index];
      if (!is_new_[index] && scope_.has(key) && joins_series(key)) plan_.taken_over.push_back(key);
    }
    return earlier;
  }

  [[nodiscard]] SeriesId series_of(std::string_view key) const {
    return as_rolled(roll_.ledger.series_of(key));
  }

  /// Whether a key of the file is the source's under another id: a plain load added it, or the series has
  /// since learnt its columns or its outline.
  [[nodiscard]] bool joins_series(std::string_view key) const {
    const SeriesId series = roll_.ledger.series_of(key);
    const SeriesParts its = SeriesParts::of(series);
    const SeriesParts own = SeriesParts::of(plan_.series);
    if (series == kNoSeries || series == plan_.series) return false;
    return additions_.contains(as_rolled(series)) ||
           (its.number == own.number &&
            (its.kind == own.kind || (!named_ && its.kind == SeriesParts::kNoKind)));
  }

  /// A series' first file may have held the records of several sources.
  void check_deletes_are_alike(SeriesId earlier) {
    const std::string_view start = namespace_of(roll_.file.records);
    for (const std::string& key : differences_.deletes) {
      if (key.starts_with(start) || !options_.prefixes.empty()) continue;
      refuse_unknown_source(fmt::format(
          "the file lacks {}, and has only keys under {}, to which --prefix would confine the roll",
          in_quotes(key), in_quotes(start)));
    }
    // An earlier release did not record the columns, so the records must show them.
    const bool knows_columns = SeriesParts::of(earlier).kind != SeriesParts::kNoKind;
    const std::set<std::string> unlike =
        unlike_deletes(knows_columns ? Likeness::kSameWords : Likeness::kNoOtherFields);
    if (unlike.empty()) return;
    refuse_unknown_source(
        fmt::format("the file lacks {}, whose record is unlike its rows", in_quotes(*unlike.begin())));
  }

  SeriesId take_over(const SeriesChoice& choice) {
    const SeriesId earlier = choice.to_take_over();
    const SeriesId own = named_ ? choice.of_named_source() : earlier;
    plan_.series = choice.after_taking_over(named_);
    if (!options_.delete_others) {
      const std::set<std::string> unlike =
          roll_.ledger.started() ? std::set<std::string>() : unlike_deletes(Likeness::kSameValues);
      keep_if(differences_, [&](const std::string& key) {
        if (!roll_.ledger.started()) return unlike.contains(key);
        const SeriesId series = series_of(key);
        return series == kNoSeries || (series != earlier && series != own && series != plan_.series);
      });
    }
    // The deletes come first, so that a roll which is cut short and run again still finds them.
    plan_.taken_over.assign(differences_.deletes.begin(), differences_.deletes.end());
    for (std::size_t index = 0; index < roll_.keys.size(); ++index) {
      if (!is_new_[index] && scope_.has(roll_.keys[index])) plan_.taken_over.push_back(roll_.keys[index]);
    }
    return earlier;
  }

  std::set<std::string> unlike_deletes(Likeness likeness) {
    return unlike_records(roll_.link, roll_.schema, roll_.file, differences_.deletes, likeness);
  }

  /// A title that has changed may give the values another meaning.
  void check_meaning(const importer::Outline& usual) const {
    const importer::Surroundings& around = roll_.file.passed_over.surroundings();
    if (options_.new_ending || std::ranges::all_of(differences_.writes, &RecordToWrite::is_new) ||
        !around.is_reworded(usual))
      return;
    throw InputError(fmt::format(
        "nothing was changed: {}\nIts values may mean something else. If they do not, give --trust-file{}",
        around.doubt(usual).value_or(""), kOrNewEnding));
  }

  void check_file_is_whole(const importer::Outline& usual) const {
    const importer::PassedOver& passed = roll_.file.passed_over;
    for (const std::string& key : differences_.deletes) {
      if (const std::optional<std::uint64_t> line = passed.line_with(key))
        refuse(fmt::format("line {} was passed over, and may be the record of {}", *line, in_quotes(key)));
    }
    if (const auto doubt = doubt_of_new_keys(roll_.schema, roll_.file, is_new_, differences_.deletes))
      refuse(*doubt);
    if (options_.new_ending) return;
    if (const auto doubt = passed.surroundings().doubt(usual)) refuse(*doubt, kOrNewEnding);
    if (fresh_.outline.ends_open && !usual.ends_open && !roll_.file.is_last_row_whole && may_lack_end()) {
      refuse("the last row has no line break, as its source's files have, so it may have been cut",
             ", or --new-ending to expect none from now on");
    }
  }

  /// A sorted file that was cut lacks keys beyond its last.
  [[nodiscard]] bool may_lack_end() const {
    const importer::RecordSet& records = roll_.file.records;
    for (std::size_t index = 1; index < records.size(); ++index) {
      if (records.line(index) < records.line(index - 1)) return true;
    }
    return roll_.keys.empty() || std::ranges::max(differences_.deletes) > roll_.keys.back();
  }

  [[noreturn]] static void refuse(std::string_view doubt, std::string_view more = "") {
    throw InputError(fmt::format(
        "nothing was changed: {}\nThe file may lack records. If every one was read, give --trust-file{}",
        doubt, more));
  }

  /// A later roll deletes what this one wrote only within the series and the scope. Of the other keys it must
  /// write the same ones.
  void measure_reach() {
    plan_.own_keys = differences_.deletes.size();
    plan_.reach = scope_.hash() + plan_.series + (options_.delete_others ? 1 : 0);
    for (std::size_t index = 0; index < roll_.keys.size(); ++index) {
      const std::string_view key = roll_.keys[index];
      const bool is_own =
          is_new_[index] || takes_over() || roll_.ledger.series_of(key) == plan_.series || joins_series(key);
      plan_.own_keys += is_own && !is_new_[index] && scope_.has(key) ? 1 : 0;
      if (is_own && scope_.has(key)) continue;
      plan_.reach += loads::key_hash(key);
      plan_.foreign_keys += scope_.has(key) ? 1 : 0;
    }
  }

  const Roll& roll_;
  Differences& differences_;
  const LoadOptions& options_ = roll_.options;
  bool named_ = !options_.source.empty();
  RollScope scope_{roll_.link, roll_.file.records, options_.prefixes};
  SeriesParts fresh_ = SeriesParts::of(roll_.schema, roll_.file, options_.source);
  std::vector<bool> is_new_ = std::vector<bool>(roll_.keys.size());
  std::set<SeriesId> additions_;
  RollPlan plan_;
};

}  // namespace

RollPlan plan_roll(const Roll& roll, Differences& differences) {
  return RollPlanner(roll, differences).plan();
}

}  // namespace kestrel::loader
