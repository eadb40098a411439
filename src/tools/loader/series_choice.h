// Finds the series that a file continues, or says that it is in doubt.
#pragma once

#include <set>

#include "tools/loader/feed_ledger.h"
#include "tools/loader/series_id.h"

namespace kestrel::loader {

/// How a file stands to one series.
struct Overlap {
  SeriesId series = kNoSeries;
  std::size_t size = 0;
  std::size_t listed = 0;   ///< Its keys that the file has.
  std::size_t shared = 0;   ///< Those of them by which it may be continued.
  std::size_t untaken = 0;  ///< Those of `listed` that the series which the file would start does not list.
  std::size_t absent = 0;   ///< Its keys that the file lacks, and that a roll might delete.
  std::size_t lacking = 0;  ///< Those of them by which it may be continued.
  std::size_t joined = 0;   ///< Those of `listed` and `absent` that another series listed before it.
  std::size_t created = 0;  ///< Those of `listed` that it listed first.
  bool is_rolled = false;   ///< Not all of its keys are `is_added`.
};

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
  /// Whether only plain loads have made this series, and the file is at least twice as long.
  [[nodiscard]] bool outgrows(SeriesId series) const;
  /// For a load that deletes nothing: a series of the file's kind, if the file has most of its keys.
  /// Its id says `is_added` unless it has been rolled.
  [[nodiscard]] SeriesId for_load() const;
  /// The series of the file's kind that has most of the file's keys. If there is none, and choosing another
  /// would delete keys, it throws InputError.
  [[nodiscard]] SeriesId for_roll() const;

  /// The series of that kind that only plain loads have made, and whose keys the file mostly has. They were
  /// additions to the file's source.
  [[nodiscard]] std::set<SeriesId> additions(std::uint32_t kind) const;

  /// The closest series that has most of the file's keys, whose keys the file mostly has, or for which
  /// `for_roll` advises a take-over. It may be null. It has another's name only if it has most of the file's
  /// keys, and either the file has a name or no unnamed series lists half of them.
  [[nodiscard]] const Overlap* to_take_over() const;
  /// The series that gets the keys which are taken over from `earlier`, which may be none.
  [[nodiscard]] SeriesId after_taking_over(SeriesId earlier) const;
  /// The rolled series that has most of the file's keys, and that a roll continues unasked. It may be null.
  [[nodiscard]] const Overlap* established() const;

  [[nodiscard]] std::span<const Overlap> overlaps() const { return overlaps_; }
  [[nodiscard]] const SeriesParts& fresh() const { return fresh_; }
  [[nodiscard]] std::size_t keys() const { return keys_; }
  /// The first that shares keys with the file and fits.
  [[nodiscard]] const Overlap* closest(const std::function<bool(const Overlap&)>& fits) const;
  [[nodiscard]] bool has_most_keys(const Overlap& overlap) const { return 2 * overlap.shared >= keys_; }

 private:
  /// A file of another kind can only follow the series that listed a key first.
  [[nodiscard]] bool may_be_continued(SeriesId series, const Listers& listers) const;
  [[nodiscard]] bool may_be_of_kind(const Overlap& overlap) const;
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
  std::vector<Overlap> overlaps_;  ///< Every series, those that share most keys first.
};

/// Refuses a roll, and says how to name its source.
[[noreturn]] void refuse_unknown_source(std::string_view doubt);

}  // namespace kestrel::loader
