// Works out when a missing slice will next air, from when its cached neighbours did.
#pragma once

#include "terminal/cache/page_table.h"

namespace kestrel::core {

/// How far a group's disks have turned, and how fast. A page's version tells when it aired.
class DiskClock {
 public:
  /// `old` is the cached slice that the airing repeats, or null. Periods are as announced, in versions.
  void aired(Version version, const CachedPage* old, double period);
  /// The share of the period until a slice airs again.
  [[nodiscard]] double until_next(const CachedPage& cached, double period) const;

 private:
  Version latest_ = 0;
  double real_share_ = 1;  ///< Of the announced period, which is a bound, what a turn takes.
};

/// The share of the period until each gap in the table that holds one of these records airs again. Nothing
/// unless all are known: the neighbours on both sides of a gap must agree.
std::optional<std::vector<double>> next_airings(const PageTable& table, std::span<const RecordId> ids,
                                                const DiskClock& clock, double period);

/// The median of the turns until all have come, if each airing is lost with that chance.
double turns_until_all_come(std::vector<double> next_airings, double loss);

}  // namespace kestrel::core
