// What a feed has committed about the loads of files. docs/formats/log.md describes its bytes.
#pragma once

#include "base/record/commit.h"
#include "base/record/for_each.h"
#include "base/record/schema.h"
#include "server/loads/key_filter.h"
#include "server/loads/key_ledger.h"
#include "server/loads/sources.h"
#include "server/loads/streams.h"
#include "server/loads/turns.h"
#include "server/loads/unfinished_loads.h"

namespace kestrel::loads {

/// Beyond about this many retired keys, those that were dropped first are kept only in a filter.
inline constexpr std::size_t kMostRetiredKeys = std::size_t{1} << 22U;

/// Whether release 0.4.0 had a note of a series' files under a prefix. Each prefix may be another provider's.
using SeriesPrefixes = std::map<std::pair<SeriesId, std::string>, bool>;

struct LedgerChanges {
  std::vector<LedgerChange> keys;
  std::vector<LedgerChange> retired;
  SourceChanges sources;

  bool operator==(const LedgerChanges&) const = default;
};

/// What one version's batches do to that state.
struct LoadChanges {
  std::optional<UnfinishedLoads> unfinished;  ///< All of them, if any has changed.
  LedgerChanges ledger;
  Turns turns;                     ///< Those that were taken.
  SeriesPrefixes series_prefixes;  ///< Only from release 0.4.0.
  WrittenFields streamed;          ///< Those that each publisher writes outside a load for the first time.
  KeyWrites streamed_keys;         ///< Only from release 0.7.0.
  OriginChanges origins;

  bool operator==(const LoadChanges&) const = default;
};

struct LoadState {
  UnfinishedLoads unfinished;
  KeyLedger ledger;  ///< Of the keys that are listed.
  /// Of the keys that a source dropped and that have since been deleted. A write lists one again with its
  /// mark.
  KeyLedger retired;
  KeyFilter long_retired;  ///< Those for which `retired` had no more room.
  Sources sources;
  Turns turns;
  Day today;                       ///< Of the last version. It is not stored, since that version's time is.
  SeriesPrefixes series_prefixes;  ///< All are true.
  Streams streams;

  void set_time(FeedTime time) {
    today = Day(std::chrono::floor<std::chrono::days>(time.time_since_epoch()));
  }
  void apply(const LoadChanges& changes, std::size_t most_retired = kMostRetiredKeys);
  /// Completes the next version once it has its time: the commit says what is unfinished after `changes`,
  /// and the loads that have a batch in it take its time.
  void stamp(LoadChanges& changes, Commit& commit) const;
  /// The next schema, if the feed has a source but not yet the mark's field.
  [[nodiscard]] std::optional<Schema> schema_wanted(const Schema& present) const;

  /// For a new feed: declares the source of its records, or enters one of them with its mark's value.
  void declare_first_source(std::string name, std::string text);
  /// Several threads may ask for rows at once. `mark` is the field of their drop marks. The unmarked ones
  /// go to `lister`. An export has the keys of every source and program, so its marked ones are spared.
  void enter_first_records(std::size_t count, const std::function<Row(std::size_t)>& row_at, FieldIndex mark,
                           const ForEach& for_each, SeriesId lister = Membership().id());
};

void write_load_changes(Writer& out, const LoadChanges& changes);
void write_load_state(Writer& out, const LoadState& state);
/// The day, the sources and the series' prefixes, as a loader is told them.
void write_dated_sources(Writer& out, const LoadState& state);
/// These throw FormatError.
LoadChanges read_load_changes(Reader& in);
LoadState read_load_state(Reader& in);
LoadState read_dated_sources(Reader& in);

}  // namespace kestrel::loads
