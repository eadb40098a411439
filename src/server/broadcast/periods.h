// Divides the air among the page disks.
#pragma once

#include <vector>

#include "base/record/basics.h"

namespace kestrel::broadcast {

/// The pages of one group that terminals keep.
struct KeptDisk {
  double bytes = 0;
  double log_rate = 0;  ///< The bytes a second that changes add to a terminal's logs of them.
};

struct DiskLoads {
  std::vector<KeptDisk> kept;  ///< By group.
  double unkept_bytes = 0;     ///< What terminals' caches cannot hold.
};

/// In seconds.
struct Periods {
  std::vector<double> kept;  ///< By group. They bound a cold terminal's reads.
  double unkept = 1;         ///< It bounds every first read of a warm terminal.
};

/// Whether `air` bytes a second can turn every disk within its target.
bool meets_targets(const DiskLoads& loads, double air);

/// The periods that give a warm terminal the shortest wait while the kept disks meet their targets. If the
/// unkept disk would miss its own, the kept disks slow down first.
Periods choose_periods(const DiskLoads& loads, double air);

}  // namespace kestrel::broadcast
