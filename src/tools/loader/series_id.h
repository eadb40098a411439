// What the id of a series says about its files.
#pragma once

#include "base/record/load_step.h"
#include "tools/importer/read_records.h"

namespace kestrel::loader {

/// The parts of a SeriesId, from its highest bits down. A series of an earlier release has no kind, and then
/// its other parts mean nothing.
struct SeriesParts {
  static constexpr std::uint32_t kNoKind = 0;
  static constexpr unsigned kNumberBits = 14;

  std::uint32_t kind = kNoKind;  ///< A hash of the source's name, or else of its files' columns.
  /// The `guest_tag` of another source whose last roll had the key too, or 0. The series is the same either
  /// way.
  std::uint32_t guest = 0;
  /// A plain load listed the key, and no roll of the series has had it. The series is the same either way.
  bool is_added = false;
  importer::Outline outline;  ///< That of the series' whole files.
  std::uint32_t number = 0;   ///< It tells the series of one kind apart.

  static SeriesParts of(SeriesId series);
  /// For a series that starts with this file. `source` is empty unless the source has a name.
  static SeriesParts of(const Schema& schema, const importer::ImportedFile& file, std::string_view source);

  [[nodiscard]] SeriesId id() const;
  [[nodiscard]] std::optional<importer::Outline> known_outline() const {
    return kind == kNoKind ? std::nullopt : std::optional(outline);
  }
};

/// The id without `is_added` and `guest`.
SeriesId as_rolled(SeriesId series);
SeriesId with_guest(SeriesId series, std::uint32_t guest);
/// A few bits that stand for the series' source, whatever its outline. They are never 0.
std::uint32_t guest_tag(SeriesId series);
/// A source has several ids if a roll renewed its outline under one prefix, or was cut short.
bool is_same_source(SeriesId one, SeriesId other);

/// The same for any order of the records.
std::uint64_t hash_of_keys(const importer::RecordSet& records);

}  // namespace kestrel::loader
