// What the servers may assume of a terminal's patience.
#pragma once

#include "base/record/basics.h"

namespace kestrel::repair {

/// The wait for a promised replay while reports keep being lost, since each try of it may be lost as well.
inline constexpr Duration kLongestWaitInLoss = std::chrono::seconds(60);

}  // namespace kestrel::repair
