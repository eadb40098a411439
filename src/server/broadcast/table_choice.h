// Decides from the data which groups air in the live code, and lays out their table.
#pragma once

#include <span>
#include <vector>

#include "server/broadcast/air_settings.h"
#include "server/broadcast/live_disk.h"
#include "server/broadcast/meter.h"

namespace kestrel::broadcast {

/// The live code pays for groups that are far beyond the cache, that pages hardly compress, and whose changes
/// are nearly all masks. A change of table costs open reads what they have collected, so each of these tests
/// has a wide margin. See journal/live-code.md.
class TableChoice {
 public:
  /// `store` must outlive it.
  explicit TableChoice(const store::Store& store) : store_(store) {}

  void committed(const Layout& layout, const Changes& changes);
  void settle(Duration elapsed);

  /// The last sender had a table that this one has not heard. The next review then judges as if it stood.
  void inherit() { inherited_ = true; }

  struct Market {
    std::span<const double> group_bytes;  ///< As pages.
    GroupSet taken = 0;                   ///< Those that air in some third way.
  };
  /// Gives the table that is to air in place of the `present` one, if that is to change. Either may be null,
  /// for none.
  std::optional<TablePointer> review(const AirSettings& settings, const Market& market,
                                     const LiveDisk* present);

 private:
  /// The best table for a section as the records now are, or null if pages are better.
  [[nodiscard]] TablePointer lay_out(const AirSettings& settings, const Market& market, GroupSet present,
                                     Section section) const;
  [[nodiscard]] std::vector<live_code::Cell> fit_cells(GroupIndex group, double bytes) const;

  const store::Store& store_;
  std::vector<Meter> unmasked_;  ///< By group: the records that change other than by masks.
  bool inherited_ = false;
  /// At first it is long enough to see how the groups change.
  Duration until_review_ = std::chrono::seconds(2);
};

}  // namespace kestrel::broadcast
