// What the key ledger records of one key and one source.
#pragma once

#include <chrono>

#include "base/record/load_step.h"

namespace kestrel::loads {

/// A source keeps its number for good, whatever it is called.
using SourceNumber = std::uint16_t;
using Day = std::chrono::sys_days;

/// A marked key has just one.
struct Membership {
  SourceNumber source = 0;
  /// Set if the feed has marked the key. It is the day of the drop, or of the last write since.
  std::optional<Day> dropped;
  /// Of a drop: a load made it. Release 0.5.0 also took a first file's own dates for drops.
  bool is_loaded = false;
  bool is_spared = false;  ///< The key may be somebody else's, so only a purge that names it deletes it.
  bool is_rebuilt =
      false;  ///< Only the file of a rebuild has had it, which may be an export that was cut down.

  /// None for a series.
  static std::optional<Membership> of(SeriesId id);
  /// None unless the listers are those of a dropped key.
  static std::optional<Membership> drop_in(std::span<const SeriesId> listers);
  /// A later drop has a higher id.
  [[nodiscard]] SeriesId id() const;
};

/// A marked key that nobody has written since before today has no live values.
inline bool is_dormant(std::span<const SeriesId> listers, Day today) {
  const std::optional<Membership> drop = Membership::drop_in(listers);
  return drop && drop->dropped < today;
}

/// The series of the keys that came with an export, which does not say whose they are. A key leaves it once
/// any source lists it. It has the form of a source's id, with a number that none can have.
inline constexpr SeriesId kExportSeries = 0x15'000000'FFFF;

}  // namespace kestrel::loads
