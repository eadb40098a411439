// Reed-Solomon parity over the shards of one block.
#pragma once

#include "base/record/bytes.h"

namespace kestrel::wire {

struct Shard {
  std::uint8_t index = 0;
  ByteView bytes;
};

/// The parity shards, joined, of data that is a whole number of shards.
Bytes make_parity(ByteView data, std::size_t shard_bytes, std::size_t parity_shards);

/// Joins a block's data from as many distinct shards, of one size, as it has data shards.
/// Gives how many it had to rebuild. `data` is reused: it grows if it must, and is never cut short.
std::size_t join_shards(std::span<const Shard> shards, Bytes& data);

/// The least parity that loses a block with at most the chance `residual`, under independent `loss`.
/// It stops where the block would pass kMaxBlockPackets.
std::size_t parity_for(std::size_t data_packets, double loss, double residual);

}  // namespace kestrel::wire
