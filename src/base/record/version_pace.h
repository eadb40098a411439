// Versions commit on demand, so their numbers are no clock. These relate the two where that is needed.
#pragma once

#include <algorithm>

#include "base/record/basics.h"

namespace kestrel {
inline namespace record {

/// Versions never commit closer together than this.
inline constexpr Duration kLeastVersionGap = std::chrono::milliseconds(2);

constexpr Version most_versions_in(Duration span) { return static_cast<Version>(span / kLeastVersionGap); }

}  // namespace record
}  // namespace kestrel
