// Divides the air among the three page disks.
#pragma once

#include "record/basics.h"

namespace kestrel {

/// The three page disks, in bytes or in seconds.
struct PerDisk {
  double prime = 0;   ///< Keys and the first group, where terminals keep them. They bound a cold price read.
  double kept = 0;    ///< The rest of what terminals keep. It bounds a cold read of whole records.
  double unkept = 0;  ///< What their caches cannot hold. It bounds every first read of a warm terminal.
};

/// Whether `air` bytes a second can turn every disk within its target.
bool meets_targets(const PerDisk& bytes, double air);

/// The kept disks turn just within their targets, and the unkept one gets all the rest. If that would leave
/// it beyond its own target, the kept disks slow down first.
PerDisk choose_periods(const PerDisk& bytes, double air);

}  // namespace kestrel
