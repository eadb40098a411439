#include "tools/loader/roll_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "tools/loader/file_memory.h"
#include "tools/loader/new_keys.h"
#include "tools/loader/ownership.h"
#include "tools/loader/row_numbers.h"
#include "tools/loader/take_over.h"

namespace kestrel::loader {
namespace {

constexpr std::string_view kOrNewEnding =
    ", or --new-ending to expect this file's titles, remarks and ending from now on";

/// The memories that may describe the series' files under the prefix, the likeliest first.
std::vector<FileMemory> memories_of(const FeedLedger& ledger, SeriesId series, const std::string& prefix) {
  const std::vector<SeriesNote> notes = ledger.notes().of(as_rolled(series));
  std::vector<const SeriesNote*> chosen;
  // They come in order, so the nearest that takes in the prefix comes before those within it.
  for (const SeriesNote& note : notes) {
    if (prefix.starts_with(note.prefix)) chosen.clear();
    if (prefix.starts_with(note.prefix) || note.prefix.starts_with(prefix)) chosen.push_back(&note);
  }
  if (chosen.empty() && !notes.empty()) chosen.push_back(&notes.front());
  std::vector<FileMemory> memories;
  for (const SeriesNote* note : chosen) {
    if (std::optional<FileMemory> memory = FileMemory::from_note(note->text))
      memories.push_back(std::move(*memory));
  }
  if (!memories.empty() || SeriesParts::of(series).kind == SeriesParts::kNoKind) return memories;
  for (const auto& [id, size] : ledger.sizes()) {
    const PackedId packed = PackedId::of(id);
    if (as_rolled(id) == as_rolled(series) && !packed.had_lines)
      return {{.outline = {.ends_open = packed.ended_open}}};
  }
  return memories;
}

std::vector<bool> new_records(const Roll& roll, const Differences& differences) {
  std::vector<bool> is_new(roll.keys.size());
  for (const RecordToWrite& write : differences.writes) is_new[write.index] = write.is_new;
  return is_new;
}

/// Whether a load with keys of its own repeats this one in the columns of a series that lists it. Then it is
/// no file of prices, and is a correction only if a roll takes up its own keys.
bool may_be_second_source(const Listers& listers, SeriesId series) {
  // A day of many such loads must leave room for the key's real sources.
  return 2 * listers.size() <= loads::kMostListers && std::ranges::any_of(listers, [&](SeriesId it) {
           return SeriesParts::of(it).kind == SeriesParts::of(series).kind;
         });
}

class RollPlanner {
 public:
  RollPlanner(const Roll& roll, Differences& differences) : roll_(roll), differences_(differences) {}

  RollPlan plan() && {
    find_deletes(roll_.link, roll_.file.records, options_.prefixes, differences_);
    if (!options_.delete_others)
      keep_if(differences_, [&](const std::string& key) { return !scope_.has(key); });
    const SeriesChoice choice(roll_.ledger, fresh_, roll_.keys, differences_.deletes);
    takes_over() ? take_over(choice) : go_on(choice);
    judge_file(choice);
    measure_reach();
    plan_moves();
    plan_releases();
    return std::move(plan_);
  }

 private:
  [[nodiscard]] bool takes_over() const { return options_.take_over || options_.delete_others; }

  void go_on(const SeriesChoice& choice) {
    if (!named_ && !roll_.ledger.started() &&
        (!differences_.deletes.empty() || std::ranges::count(is_new_, false) > 0))
      refuse_unknown_source("the feed has no ledger yet of who listed its keys");
    earlier_ = named_ ? as_rolled(choice.of_named_source()) : choice.for_roll();
    // A series from an earlier release learns its columns from this file.
    plan_.series = SeriesParts::of(earlier_).of_kind(fresh_.kind).id();
    own_ = {earlier_, plan_.series};
    if (!named_) absorbed_ = additions_ = choice.additions(fresh_.kind);
    keep_others_keys();
    if (!named_) check_deletes_are_alike();
  }

  void take_over(const SeriesChoice& choice) {
    if (!options_.delete_others) {
      TakeOver taken = choose_take_over(choice, SeriesParts::of(roll_.schema, roll_.file, "").kind);
      earlier_ = taken.followed;
      absorbed_ = std::move(taken.superseded);
      additions_ = choice.additions(SeriesParts::of(earlier_).kind);
    } else if (const Overlap* closest = choice.to_take_over()) {
      earlier_ = closest->series;
    }
    plan_.series = choice.after_taking_over(earlier_);
    own_ = {earlier_, plan_.series};
    if (options_.delete_others) {
      dropped_ = differences_.deletes;
    } else if (roll_.ledger.started()) {
      keep_others_keys();
    } else {
      const std::set<std::string> unlike = unlike_deletes(Likeness::kSameValues);
      keep_if(differences_, [&](const std::string& key) { return unlike.contains(key); });
      dropped_ = differences_.deletes;
    }
  }

  [[nodiscard]] bool is_own(SeriesId series) const { return own_.contains(as_rolled(series)); }

  [[nodiscard]] bool is_among(const Listers& listers) const {
    return std::ranges::any_of(listers, [&](SeriesId series) { return is_own(series); });
  }

  /// Whether the roll's series takes that one's place for the file's keys.
  [[nodiscard]] bool replaces(SeriesId series) const {
    return options_.delete_others || is_own(series) || absorbed_.contains(as_rolled(series));
  }

  /// Whether the roll speaks for that series when it drops one of its own keys. Additions never roll.
  [[nodiscard]] bool drops_for(SeriesId series) const {
    return is_own(series) || (additions_.contains(as_rolled(series)) && replaces(series));
  }

  /// A key is deleted only when no other series lists it.
  void keep_others_keys() {
    keep_if(differences_, [&](const std::string& key) {
      const Listers listers = roll_.ledger.listers_of(key);
      if (!is_among(listers)) return true;
      dropped_.push_back(key);
      return !std::ranges::all_of(listers, [&](SeriesId series) { return drops_for(series); });
    });
    plan_.released = dropped_.size() - differences_.deletes.size();
  }

  void plan_moves() {
    for (const std::string& key : differences_.deletes)
      roll_.ledger.plan(plan_.deleted_moves, key, {plan_.series});
    for (std::size_t index = 0; index < roll_.keys.size(); ++index) {
      const std::string_view key = roll_.keys[index];
      if (is_new_[index] || !scope_.may_claim(key)) continue;
      Listers listers = roll_.ledger.listers_of(key);
      // It never leaves such a key, which another file of its source may still have.
      if (!scope_.has(key)) {
        if (!is_among(listers)) roll_.ledger.plan_join(plan_.moves, key, plan_.series);
        continue;
      }
      // What a program listed stays its own.
      if (listers.empty() && !takes_over()) continue;
      const auto is_replaced = [&](SeriesId series) { return replaces(series); };
      const auto place = std::ranges::find_if(listers, is_replaced) - listers.begin();
      std::erase_if(listers, is_replaced);
      listers.insert(listers.begin() + place, plan_.series);
      roll_.ledger.plan(plan_.moves, key, std::move(listers));
    }
  }

  void plan_releases() {
    if (plan_.doubt || plan_.released == 0) return;
    for (const std::string& key : differences_.kept) {
      Listers listers = roll_.ledger.listers_of(key);
      if (!scope_.has(key) || !is_among(listers)) continue;
      std::erase_if(listers, [&](SeriesId series) { return drops_for(series); });
      roll_.ledger.plan(plan_.moves, key, std::move(listers));
    }
  }

  /// A series' first file may have held the records of several sources.
  void check_deletes_are_alike() {
    const std::string_view start = namespace_of(roll_.file.records);
    for (const std::string& key : differences_.deletes) {
      if (key.starts_with(start) || !options_.prefixes.empty()) continue;
      refuse_unknown_source(fmt::format(
          "the file lacks {}, and has only keys under {}, to which --prefix would confine the roll",
          in_quotes(key), in_quotes(start)));
    }
    // An earlier release did not record the columns, so the records must show them.
    const bool knows_columns = SeriesParts::of(earlier_).kind != SeriesParts::kNoKind;
    const std::set<std::string> unlike =
        unlike_deletes(knows_columns ? Likeness::kSameWords : Likeness::kNoOtherFields);
    if (unlike.empty()) return;
    refuse_unknown_source(
        fmt::format("the file lacks {}, whose record is unlike its rows", in_quotes(*unlike.begin())));
  }

  std::set<std::string> unlike_deletes(Likeness likeness) {
    return unlike_records(roll_.link, roll_.schema, roll_.file, differences_.deletes, likeness);
  }

  /// Holds the file against its source's earlier ones, and plans what is remembered of it.
  void judge_file(const SeriesChoice& choice) {
    const std::string prefix = scope_.note_prefix(roll_.file.records);
    // A take-over that was cut short has noted the file under its new series.
    std::vector<FileMemory> memories = memories_of(roll_.ledger, earlier_, prefix);
    if (memories.empty()) memories = memories_of(roll_.ledger, plan_.series, prefix);
    // A few additions do not show what a source's whole files are like.
    if (named_ && choice.outgrows(earlier_) && dropped_.empty()) memories.clear();
    const bool is_known = !memories.empty();
    if (!is_known) memories.emplace_back();
    const auto fitting = std::ranges::find_if(memories, [&](const FileMemory& it) {
      return memories.size() > 1 && !FileComparison(roll_.file, is_new_, dropped_, it).doubt();
    });
    const FileMemory& usual = fitting == memories.end() ? memories.front() : *fitting;
    const FileComparison comparison(roll_.file, is_new_, dropped_, usual);
    const bool is_forgotten =
        !is_known && SeriesParts::of(earlier_).kind != SeriesParts::kNoKind && choice.is_rolled(earlier_);
    if (!roll_.file.is_trusted) check(comparison, is_forgotten);
    if (is_known) plan_.usually_ends_open = usual.outline.ends_open;
    const bool sets_outline = options_.new_ending || !is_known || (takes_over() && roll_.file.is_trusted);
    if (!plan_.doubt && (options_.new_ending || !is_forgotten))
      plan_.note = {plan_.series, prefix, comparison.next_memory(sets_outline).to_note()};
  }

  /// Only a roll that deletes must be certain that its file is whole.
  void check(const FileComparison& comparison, bool is_forgotten) {
    if (!dropped_.empty()) plan_.doubt = doubt_of_file(comparison, is_forgotten);
    if (plan_.doubt && !differences_.deletes.empty())
      throw InputError("nothing was changed: " + *plan_.doubt);
    if (options_.new_ending || !differences_.deletes.empty() ||
        std::ranges::all_of(differences_.writes, &RecordToWrite::is_new))
      return;
    if (const std::optional<std::string> line = comparison.rewording()) {
      throw InputError(fmt::format(
          "nothing was changed: {}\nIts values may mean something else. If they do not, give --trust-file{}",
          *line, kOrNewEnding));
    }
  }

  [[nodiscard]] std::optional<std::string> doubt_of_file(const FileComparison& comparison,
                                                         bool is_forgotten) const {
    const auto advised = [](std::string_view doubt, std::string_view more = "") {
      return fmt::format(
          "{}\nThe file may lack records. If every one was read, give --trust-file{}. "
          "Without --replace, its values are loaded and nothing is deleted",
          doubt, more);
    };
    for (const std::string& key : dropped_) {
      if (const std::optional<std::uint64_t> line = roll_.file.passed_over.line_with(key))
        return advised(
            fmt::format("line {} was passed over, and may be the record of {}", *line, in_quotes(key)));
    }
    if (const auto doubt = doubt_of_new_keys(roll_.schema, roll_.file, is_new_, dropped_))
      return advised(*doubt);
    if (const auto doubt = doubt_of_row_numbers(roll_.link, roll_.schema, roll_.file, dropped_))
      return advised(*doubt);
    if (options_.new_ending) return std::nullopt;
    if (is_forgotten) return advised("the feed has no note of how its source's files end", kOrNewEnding);
    if (const auto doubt = comparison.doubt()) return advised(*doubt, kOrNewEnding);
    return std::nullopt;
  }

  /// A later roll deletes what this one wrote only within the series and the scope. Of the other keys it must
  /// write the same ones.
  void measure_reach() {
    plan_.own_keys = dropped_.size();
    plan_.bounds = scope_.hash() + plan_.series + (options_.delete_others ? 1 : 0);
    plan_.reach = plan_.bounds;
    const auto is_replaced = [&](SeriesId series) { return replaces(series); };
    for (std::size_t index = 0; index < roll_.keys.size(); ++index) {
      const std::string_view key = roll_.keys[index];
      const Listers listers = roll_.ledger.listers_of(key);
      const bool is_listed = takes_over() || std::ranges::any_of(listers, is_replaced);
      plan_.own_keys += is_listed && !is_new_[index] && scope_.has(key) ? 1 : 0;
      const bool is_first = is_new_[index] || (listers.empty() ? takes_over() : replaces(listers.front()));
      if (is_first && scope_.has(key)) continue;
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
  std::vector<bool> is_new_ = new_records(roll_, differences_);
  SeriesId earlier_ = kNoSeries;      ///< The series that the file follows.
  std::set<SeriesId> own_;            ///< That one, and the one that it becomes.
  std::set<SeriesId> absorbed_;       ///< Those that lose the file's keys to it, and keep their others.
  std::set<SeriesId> additions_;      ///< Those of plain loads that were its source's.
  std::vector<std::string> dropped_;  ///< The series' keys that the file lacks.
  RollPlan plan_{.lists_every_key = true};
};

}  // namespace

RollPlan plan_roll(const Roll& roll, Differences& differences) {
  return RollPlanner(roll, differences).plan();
}

RollPlan plan_plain_load(const Roll& load, const Differences& differences) {
  const bool named = !load.options.source.empty();
  const SeriesChoice choice(load.ledger, SeriesParts::of(load.schema, load.file, load.options.source),
                            load.keys, {});
  RollPlan plan{.series = named ? choice.of_named_source() : choice.for_load()};
  const SeriesId series = as_rolled(plan.series);
  const std::string prefix = RollScope(load.link, load.file.records, {}).note_prefix(load.file.records);
  const std::vector<FileMemory> memories = memories_of(load.ledger, series, prefix);
  const std::vector<bool> is_new = new_records(load, differences);
  const auto added = static_cast<std::size_t>(std::ranges::count(is_new, true));
  std::size_t own = 0;
  if (!memories.empty()) {
    plan.usually_ends_open = memories.front().outline.ends_open;
  } else if (added > 0 && !choice.is_rolled(series) && !load.ledger.notes().is_half_full()) {
    // The other half of the notes is left to rolls.
    plan.note = {series, prefix, FileMemory::of(load.file).to_note()};
  }
  for (const std::string_view key : load.keys) {
    own += std::ranges::count(load.ledger.listers_of(key), series, as_rolled) > 0 ? 1 : 0;
  }
  // A correction, or a file of prices, would keep others' keys for good, since no roll of its own drops them.
  plan.lists_every_key = named || 2 * own >= load.keys.size() || 2 * (own + added) > load.keys.size();
  for (const std::string_view key : load.keys) {
    if (plan.lists_every_key || (added > 0 && may_be_second_source(load.ledger.listers_of(key), series)))
      load.ledger.plan_join(plan.moves, key, plan.series);
  }
  return plan;
}

}  // namespace kestrel::loader
