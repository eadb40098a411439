#include "broadcast/periods.h"

#include <algorithm>

namespace kestrel {

// The hot disk airs only while this holds.
bool meets_targets(const DiskLoads& /*loads*/, double /*air*/) { return false; }

Periods choose_periods(const DiskLoads& loads, double air) {
  double bytes = loads.unkept_bytes;
  for (const KeptDisk& disk : loads.kept) bytes += disk.bytes;
  const double period = std::max(1.0, bytes / air);
  return {std::vector(loads.kept.size(), period), period};
}

}  // namespace kestrel
