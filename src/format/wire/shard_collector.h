// Gathers each block's shards until there are enough, within a bound on memory.
#pragma once

#include <deque>
#include <optional>
#include <unordered_set>

#include "format/wire/block_seal.h"
#include "format/wire/shard_set.h"

namespace kestrel::wire {

/// The shards of one block that have come.
struct OpenBlock {
  BlockId id = 0;
  BlockShape shape;
  std::size_t shard_bytes = 0;
  ShardSet shards;
  ShardFlags present;
  std::size_t whole_shards = 0;    ///< Data, and parity over all of it.
  std::size_t packets_passed = 0;  ///< One more than the highest index among those.
  Instant first_arrival;
  Instant last_arrival;
  bool salvaged = false;  ///< Since its last shard came.
};

/// Packets are not yet verified here, so none of them moves a window or says what comes next.
/// A false one can spoil the block that it names or push out the idlest block, and no more.
class ShardCollector {
 public:
  /// Eight of the largest blocks at once, and half as much again for blocks that wait for a slower line.
  static constexpr std::size_t kMaxHeldShards = 12 * (kMaxBlockPackets + 1);
  static constexpr std::size_t kMaxOpenBlocks = 256;
  /// How long a block is kept without a new shard.
  static constexpr Duration kPatience = std::chrono::seconds(4);

  /// Gives up the block when this packet makes its shards enough.
  std::optional<OpenBlock> add(const AirPacket& packet, Instant arrival);
  /// A block with a manifest whose packets have stopped short, once. It stays open for a slower line, and the
  /// pointer is good until the next call.
  const OpenBlock* next_stalled(Instant now);

  /// Takes back the memory of shards that have been used.
  void recycle(ShardSet shards) { std::move(shards).retire(spares_); }

  /// Ignores this block's packets for a while: its spare parity, and its copy on another line.
  void settle(BlockId block, Instant now);

  void expire(Instant now);
  /// Gives up bulk blocks that have stalled, until those left take at most `bytes`. Only a slower line could
  /// still complete them.
  void shed(std::size_t bytes, Instant now);
  /// The last resort: gives up blocks that are still arriving too, all but one in each channel.
  void shrink(std::size_t bytes, Instant now);

  /// Blocks of which some packets came, but too few.
  [[nodiscard]] std::uint64_t blocks_lost() const { return blocks_lost_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  using OpenBlocks = std::vector<OpenBlock>;

  OpenBlocks::iterator find_open(const AirPacket& packet);
  OpenBlock close(OpenBlocks::iterator block);
  template <typename Test>
  void give_up_if(const Test& test);
  void make_room();
  void forget_oldest_settled();

  OpenBlocks open_;
  std::vector<Bytes> spares_;
  std::size_t held_shards_ = 0;
  std::size_t held_bytes_ = 0;
  std::unordered_set<BlockId> settled_;
  std::deque<std::pair<Instant, BlockId>> settled_in_order_;
  std::uint64_t blocks_lost_ = 0;
};

}  // namespace kestrel::wire
