// What the servers may assume of a terminal's patience.
#pragma once

#include "base/record/basics.h"

namespace kestrel::repair {

/// How late a report may be by itself: through reordering, or on a second line that lags the first. After
/// that it waits only for repair, or for a promised replay.
inline constexpr Duration kWaitForLateReport = std::chrono::milliseconds(500);
/// A report that the monitors have not heard for this long is promised again in every beacon.
inline constexpr Duration kUnheardForTooLong = std::chrono::milliseconds(1100);
/// The wait for a promised replay while reports keep being lost, since each try of it may be lost as well.
inline constexpr Duration kLongestWaitInLoss = std::chrono::seconds(60);

}  // namespace kestrel::repair
