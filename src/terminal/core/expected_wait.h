// Tells a caller what a read is waiting for, and about how long that will take.
#pragma once

#include "terminal/reads/read.h"
#include "terminal/reception/loss_meter.h"

namespace kestrel::core {

/// For a read that lacks records. `between_skips` is how long the terminal has lately gone without giving up
/// a gap.
Pending describe_wait(const Read& read, const LocalCache& cache, const wire::BeaconFrame& beacon,
                      PageLoss loss, std::optional<Duration> between_skips);
/// For a terminal that loses reports faster than they are repaired.
Pending describe_losing();
/// For a terminal in a gap. `repair_time` is nothing if the gap is past repair, so that pages must be
/// reloaded.
Pending describe_gap(std::optional<Duration> repair_time, const wire::BeaconFrame& beacon, PageLoss loss);

}  // namespace kestrel::core
