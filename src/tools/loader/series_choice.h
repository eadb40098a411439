// Finds the series that a file continues, or says that it is in doubt.
#pragma once

#include <set>

#include "tools/loader/feed_ledger.h"
#include "tools/loader/series_id.h"

namespace kestrel::loader {

/// How a file stands to the series in the ledger.
class SeriesChoice {
 public:
  /// `fresh` describes the series that the file would start. `lacking` are the live keys that the file lacks
  /// and that a roll might delete.
  SeriesChoice(const FeedLedger& ledger, const SeriesParts& fresh, std::span<const std::string_view> keys,
               std::span<const std::string> lacking);

  /// The series of the named source. Its id says `is_added` unless it has been rolled.
  [[nodiscard]] SeriesId of_named_source() const;
  [[nodiscard]] bool is_rolled(SeriesId series) const;
  [[nodiscard]] std::size_t size_of(SeriesId series) const;
  /// Whether this entry of a key says only that a series which rolls may list it, as its next roll will show.
  [[nodiscard]] bool is_guess(SeriesId series, const Listers& listers) const;
  /// Whether only plain loads have made this series, and the file is at least twice as long.
  [[nodiscard]] bool outgrows(SeriesId series) const;
  /// For a load that deletes nothing: a series of the file's kind, if the file has most of its keys.
  /// Its id says `is_added` unless it has been rolled.
  [[nodiscard]] SeriesId for_load() const;
  /// The series of the file's kind that has most of the file's keys. If there is none, and choosing another
  /// would delete keys, it throws InputError.
  [[nodiscard]] SeriesId for_roll() const;

  /// The series that a roll continues without an option. It may be none.
  [[nodiscard]] SeriesId continued() const;

  /// The series that were additions to `source`: only plain loads with its columns have made them, and the
  /// file has all their keys, but for some that `source` drops.
  [[nodiscard]] std::set<SeriesId> additions(SeriesId source) const;
  /// Whether at least half of the series' keys are in the file, or are dropped by `source`.
  [[nodiscard]] bool is_mostly_within(SeriesId series, SeriesId source) const;
  /// The unnamed series that roll with the file's columns. A plain load may have come from any of them.
  [[nodiscard]] std::vector<SeriesId> rolled_alike() const;
  /// The unnamed series with other columns that first listed half of their keys, which the file has. They may
  /// be its source's earlier files.
  [[nodiscard]] std::set<SeriesId> forerunners() const;

  /// The closest series that has most of the file's keys, whose keys the file mostly has, or for which
  /// `for_roll` advises a take-over. It may be none. It has another's name only if no other has most of them.
  [[nodiscard]] SeriesId to_take_over() const;
  /// The series that gets the keys which are taken over.
  [[nodiscard]] SeriesId after_taking_over(bool named) const;
  /// The unnamed series that a take-over may replace as well, since the file has half of their keys.
  [[nodiscard]] std::set<SeriesId> superseded() const;

 private:
  struct Overlap {
    SeriesId series = kNoSeries;
    std::size_t size = 0;
    std::size_t listed = 0;   ///< Its keys that the file has.
    std::size_t shared = 0;   ///< Those of them by which it `may_be_continued`.
    std::size_t lacking = 0;  ///< Such keys that a roll of it would drop.
    std::size_t first = 0;    ///< The file's keys that it listed before any other.
    std::size_t guessed = 0;  ///< The file's keys for which it `is_guess`. They count nowhere else.
    bool is_rolled = false;   ///< Not all of its keys are `is_added`.
    /// Its keys that the file lacks, by each series that lists them, itself included.
    std::map<SeriesId, std::size_t> lacking_with;

    [[nodiscard]] std::size_t lacking_in(SeriesId other) const;
  };

  /// A file of another kind can only follow the series that listed a key first.
  [[nodiscard]] bool may_be_continued(SeriesId series, const Listers& listers) const;
  /// An empty one, if the series has no keys.
  [[nodiscard]] const Overlap& overlap_of(SeriesId series) const;
  [[nodiscard]] std::set<SeriesId> all_that(const std::function<bool(const Overlap&)>& fits) const;
  /// The first that shares keys with the file and fits.
  [[nodiscard]] const Overlap* closest(const std::function<bool(const Overlap&)>& fits) const;
  [[nodiscard]] bool may_be_of_kind(const Overlap& overlap) const;
  [[nodiscard]] bool has_most_keys(const Overlap& overlap) const { return 2 * overlap.shared >= keys_; }
  [[nodiscard]] bool is_doubtful(const Overlap& overlap) const;
  /// These may be null. The first is the series that a roll continues.
  [[nodiscard]] const Overlap* own() const;
  /// If only plain loads have made that one, the rolled series that they may have been additions to.
  /// `lacks_keys` says whether the file lacks any of its keys that the roll could delete.
  [[nodiscard]] const Overlap* outgrown(bool lacks_keys) const;
  /// The series that a plain load continues.
  [[nodiscard]] const Overlap* included() const;
  [[nodiscard]] SeriesId new_series() const;

  SeriesParts fresh_;
  std::size_t keys_;
  std::set<SeriesId> rolled_;
  std::vector<Overlap> overlaps_;  ///< Every series, those that share most keys first.
};

/// Refuses a roll, and says how to name its source.
[[noreturn]] void refuse_unknown_source(std::string_view doubt);

}  // namespace kestrel::loader
