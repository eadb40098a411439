// What the id of a series says about its files.
#pragma once

#include "base/record/load_step.h"
#include "tools/importer/read_records.h"

namespace kestrel::loader {

/// The parts of a SeriesId. A series of an earlier release has no kind, and its id is just a number.
struct SeriesParts {
  static constexpr std::uint32_t kNoKind = 0;
  static constexpr unsigned kNumberBits = 14;

  std::uint32_t kind = kNoKind;  ///< A hash of the source's name, or else of its files' columns.
  /// A plain load listed the key, and no roll of the series has had it. The series is the same either way.
  bool is_added = false;
  std::uint32_t number = 0;  ///< It tells the series of one kind apart. A named source has 0.

  static SeriesParts of(SeriesId series);
  /// For a series that starts with this file. `source` is empty unless the source has a name.
  static SeriesParts of(const Schema& schema, const importer::ImportedFile& file, std::string_view source);

  [[nodiscard]] SeriesId id() const;
  /// The same series once a file has shown its kind.
  [[nodiscard]] SeriesParts of_kind(std::uint32_t known) const;
};

/// The one id that stands for a series, whichever of its ids a key has.
SeriesId as_rolled(SeriesId series);
bool is_named(SeriesId series);

/// What an id held before the ledger had sets and notes. A roll gives its keys ids without it.
struct PackedId {
  bool had_lines = true;  ///< Its files had lines round the table, or the id does not tell.
  bool ended_open = false;
  std::uint32_t guest = 0;  ///< The `tag` of another series that listed the key, or 0.
  std::uint32_t tag = 0;

  static PackedId of(SeriesId series);
};

/// The same for any order of the records.
std::uint64_t hash_of_keys(const importer::RecordSet& records);

}  // namespace kestrel::loader
