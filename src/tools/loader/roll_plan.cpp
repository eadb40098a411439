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
    takes_over() ? take_over(choice) : go_on(choice);
    if (!roll_.file.is_trusted) {
      const importer::Outline usual = plan_.usual.value_or(importer::Outline());
      differences_.deletes.empty() && released_.empty() ? check_meaning(usual) : check_file_is_whole(usual);
    }
    measure_reach();
    plan_moves();
    return std::move(plan_);
  }

 private:
  [[nodiscard]] bool takes_over() const { return options_.take_over || options_.delete_others; }

  void go_on(const SeriesChoice& choice) {
    if (!named_ && !roll_.ledger.started() &&
        (!differences_.deletes.empty() || std::ranges::count(is_new_, false) > 0))
      refuse_unknown_source("the feed has no ledger yet of who listed its keys");
    const SeriesId earlier = named_ ? as_rolled(choice.of_named_source()) : choice.for_roll();
    const SeriesParts before = SeriesParts::of(earlier);
    // A series from an earlier release learns its columns and its outline from this file.
    SeriesParts after{.kind = fresh_.kind, .number = before.number};
    keep_if(differences_, [&](const std::string& key) {
      return !is_same_source(series_of(key), earlier) && !is_same_source(series_of(key), after.id());
    });
    // A few additions do not show what a source's whole files are like.
    const bool is_first = named_ && choice.outgrows(earlier) && differences_.deletes.empty();
    plan_.usual = is_first ? fresh_.outline : before.known_outline();
    after.outline = next_outline();
    plan_.series = after.id();
    if (!named_) additions_ = choice.additions();
    release_shared_keys(earlier);
    if (!named_) check_deletes_are_alike(earlier);
  }

  /// A line that is not understood becomes a usual one only on the operator's word.
  [[nodiscard]] importer::Outline next_outline() const {
    if (options_.new_ending || !plan_.usual || (takes_over() && roll_.file.is_trusted)) return fresh_.outline;
    return roll_.file.passed_over.surroundings().with_new_trailer(*plan_.usual);
  }

  /// A key that another source's last roll had too goes to that source, and is not deleted.
  void release_shared_keys(SeriesId earlier) {
    std::map<std::uint32_t, SeriesId> guests;
    for (const auto& [series, size] : roll_.ledger.sizes()) {
      if (SeriesParts::of(series).is_added || is_same_source(series, earlier) ||
          is_same_source(series, plan_.series))
        continue;
      const auto [guest, is_first] = guests.emplace(guest_tag(series), as_rolled(series));
      // Of two sources with one tag, neither is certainly the key's.
      if (!is_first && !is_same_source(guest->second, series)) guest->second = kNoSeries;
    }
    keep_if(differences_, [&](const std::string& key) {
      const auto guest = guests.find(guest_of(key));
      if (guest == guests.end()) return false;
      if (guest->second != kNoSeries) released_.emplace(key, guest->second);
      return true;
    });
  }

  [[nodiscard]] std::uint32_t guest_of(std::string_view key) const {
    return SeriesParts::of(roll_.ledger.series_of(key)).guest;
  }

  void plan_moves() {
    const auto move = [&](std::string_view key, SeriesId series) {
      if (series != roll_.ledger.series_of(key)) plan_.moves[series].push_back(key);
    };
    const std::uint32_t tag = guest_tag(plan_.series);
    // A file that mostly has others' keys gives them values, and does not say that they are listed.
    const bool lists = own_in_file_ >= plan_.foreign_keys;
    for (std::size_t index = 0; index < roll_.keys.size(); ++index) {
      const std::string_view key = roll_.keys[index];
      if (is_new_[index] || !scope_.has(key)) continue;
      const SeriesId series = roll_.ledger.series_of(key);
      if (takes_over() || joins_series(key)) {
        move(key, with_guest(plan_.series, guest_of(key)));
      } else if (lists && series != kNoSeries) {
        move(key, with_guest(series, tag));
      }
    }
    for (const std::string& key : differences_.kept) {
      if (const auto found = released_.find(key); found != released_.end()) {
        move(key, found->second);
      } else if (guest_of(key) == tag && scope_.has(key) && !joins_series(key)) {
        move(key, with_guest(roll_.ledger.series_of(key), 0));
      }
    }
  }

  [[nodiscard]] SeriesId series_of(std::string_view key) const {
    return as_rolled(roll_.ledger.series_of(key));
  }

  /// Whether a key of the file is the source's, perhaps under another id: a plain load added it, or the
  /// series has since learnt its columns or its outline.
  [[nodiscard]] bool joins_series(std::string_view key) const {
    const SeriesId series = roll_.ledger.series_of(key);
    const SeriesParts its = SeriesParts::of(series);
    const SeriesParts own = SeriesParts::of(plan_.series);
    if (series == kNoSeries) return false;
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

  void take_over(const SeriesChoice& choice) {
    const SeriesId earlier = choice.to_take_over();
    const SeriesId own = named_ ? as_rolled(choice.of_named_source()) : earlier;
    plan_.usual = SeriesParts::of(earlier).known_outline();
    SeriesParts after = SeriesParts::of(choice.after_taking_over(named_));
    after.outline = next_outline();
    plan_.series = after.id();
    if (!options_.delete_others) {
      const std::set<std::string> unlike =
          roll_.ledger.started() ? std::set<std::string>() : unlike_deletes(Likeness::kSameValues);
      keep_if(differences_, [&](const std::string& key) {
        if (!roll_.ledger.started()) return unlike.contains(key);
        const SeriesId series = series_of(key);
        return series == kNoSeries || (!is_same_source(series, earlier) && !is_same_source(series, own) &&
                                       !is_same_source(series, plan_.series));
      });
      release_shared_keys(earlier);
    }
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
    return roll_.keys.empty() || differences_.deletes.empty() ||
           std::ranges::max(differences_.deletes) > roll_.keys.back();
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
      const bool is_own = is_new_[index] || takes_over() || joins_series(key);
      plan_.own_keys += is_own && !is_new_[index] && scope_.has(key) ? 1 : 0;
      if (is_own && scope_.has(key)) {
        ++own_in_file_;
        continue;
      }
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
  std::map<std::string, SeriesId> released_;  ///< The kept keys that go to another source.
  std::size_t own_in_file_ = 0;
  RollPlan plan_;
};

}  // namespace

RollPlan plan_roll(const Roll& roll, Differences& differences) {
  return RollPlanner(roll, differences).plan();
}

}  // namespace kestrel::loader
