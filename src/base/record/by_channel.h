// One value for each channel that a feed can have.
#pragma once

#include <array>

#include "base/record/channel_set.h"

namespace kestrel {
inline namespace record {

template <typename Each>
using ByChannel = std::array<Each, kMaxChannels>;

}  // namespace record
}  // namespace kestrel
