// Rebuilds a block of formats 1 to 3 from its Reed-Solomon parity.
#pragma once

#include "base/record/bytes.h"

namespace kestrel::inspect::released {

struct Shard {
  std::uint8_t index = 0;
  ByteView bytes;
};

/// Puts the data shards among `shards` in their places in `data`, which has room for them all.
void place_shards(std::span<const Shard> shards, std::span<std::uint8_t> data);

/// Given as many distinct shards as there are data shards, rebuilds the data shards that are not among them,
/// in their places in `data`. Gives how many those were.
std::size_t rebuild_shards(std::span<const Shard> shards, std::span<std::uint8_t> data);

}  // namespace kestrel::inspect::released
