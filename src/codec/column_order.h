// The order in which a group's columns are coded, so that each can lean on those that tell most about it.
#pragma once

#include "codec/training.h"

namespace kestrel::codec {

/// Categories come first, as contexts. Numbers follow, and then other text, which may spell out any of them.
std::vector<int> order_columns(std::span<const SamplePage> pages);

}  // namespace kestrel::codec
