// Reed-Solomon parity over the shards of one block.
#pragma once

#include "base/record/bytes.h"

namespace kestrel::wire {

struct Shard {
  std::uint8_t index = 0;
  ByteView bytes;
};

/// The parity shards, joined, of data that is a whole number of shards.
Bytes make_parity(ByteView data, std::size_t shard_bytes, std::size_t count);

/// Puts the data shards among `shards` in their places in `data`, which has room for them all.
void place_shards(std::span<const Shard> shards, std::span<std::uint8_t> data);

/// Given as many distinct shards as there are data shards, rebuilds the data shards that are not among them,
/// in their places in `data`. Gives how many those were.
std::size_t rebuild_shards(std::span<const Shard> shards, std::span<std::uint8_t> data);

/// The least parity that loses a block with at most the chance `residual`, under independent `loss`.
/// It stops where the block would pass kMaxBlockPackets.
std::size_t parity_for(std::size_t data_packets, double loss, double residual);

}  // namespace kestrel::wire
