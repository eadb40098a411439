// The order in which a group's columns are coded, so that each can lean on those that tell most about it.
#pragma once

#include "format/page_training/training.h"

namespace kestrel::page_training {

/// The orders worth trying. Categories come first, as contexts. Numbers follow, as declared or from small to
/// large, since a sum or a product is larger than its parts. Other text, which may spell out any of them, is
/// last.
std::vector<std::vector<int>> column_orders(std::span<const SamplePage> pages);

}  // namespace kestrel::page_training
