// Gathers each block's shards until there are enough, within a bound on memory.
#pragma once

#include <deque>
#include <optional>
#include <unordered_set>

#include "format/wire/packet.h"

namespace kestrel::wire {

/// What has come of a block, apart from the bytes of its shards.
struct Gathering {
  BlockId id = 0;
  BlockShape shape;
  std::size_t shard_bytes = 0;
  Bytes indexes;  ///< Of the shards that have come.
  /// A shard that differs from the one held for its index, so that one of the two is false. Empty if none
  /// has.
  Bytes rival;
  std::uint8_t rival_index = 0;
  std::uint8_t swaps = 0;  ///< How many rivals have been tried.

  [[nodiscard]] bool matches(const AirPacket& packet) const {
    return id == packet.block && shape == packet.shape && shard_bytes == packet.shard.size();
  }
};

/// A block's data shards, joined.
struct JoinedBlock {
  Gathering from;
  Bytes bytes;
  bool repaired = false;
};

/// The blocks that a receiver keeps however short of memory it is.
enum class Spared : std::uint8_t {
  kArriving,
  /// Those too, which follow the last whole block of reports. Nothing else has told of their versions yet.
  kNewReports,
};

/// Packets are not yet verified here, so none of them moves a window or says what comes next.
/// A false one holds its place only until the true one comes. Several can spoil the block that they name, or
/// push out the largest or idlest block, and no more.
class ShardCollector {
 public:
  /// Four of the largest blocks, some of which wait for a slower line.
  static constexpr std::size_t kMaxHeldShards = 4 * kMaxBlockPackets;
  static constexpr std::size_t kMaxOpenBlocks = 256;
  /// How long a block is kept without a packet.
  static constexpr Duration kPatience = std::chrono::seconds(4);

  /// Gives the block when this packet makes its shards enough.
  std::optional<JoinedBlock> add(const AirPacket& packet, Instant arrival);
  /// Takes back a block that has failed its check, and gives it again if a rival shard can be tried.
  /// Otherwise add() does so once one comes.
  std::optional<JoinedBlock> reject(JoinedBlock block, Instant now);
  /// Ignores this block's packets for a while: its spare parity, and its copy on another line.
  void settle(BlockId block, Instant now);

  void expire(Instant now);
  /// Gives up the idlest blocks until the rest take at most `bytes`, apart from those that are spared.
  void shrink(std::size_t bytes, Instant now, Spared spared);

  /// Blocks of which some packets came, but too few.
  [[nodiscard]] std::uint64_t blocks_lost() const { return blocks_lost_; }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  struct OpenBlock : Gathering {
    Bytes shards;  ///< In the order of `indexes`.
    Instant last_arrival;

    /// Empty if none has come with this index.
    [[nodiscard]] std::span<std::uint8_t> shard(std::uint8_t index);
    /// Keeps a packet's shard as the rival, if it is the first to be one. Says whether it did.
    bool take_rival(const AirPacket& packet);
    [[nodiscard]] std::size_t memory_bytes() const { return shards.capacity() + rival.capacity(); }
  };
  using OpenBlocks = std::vector<OpenBlock>;

  static JoinedBlock join(OpenBlock block);
  static JoinedBlock join_with_rival(OpenBlock block);
  std::optional<JoinedBlock> gather(const AirPacket& packet, Instant arrival);
  OpenBlock close(OpenBlocks::iterator block);
  void forget_oldest_settled();
  [[nodiscard]] bool is_new_report(BlockId block) const;

  OpenBlocks open_;      ///< From the idlest.
  OpenBlocks rejected_;  ///< From the oldest. Each waits for the true shard that a false one has displaced.
  std::size_t held_shards_ = 0;
  std::size_t held_bytes_ = 0;
  std::unordered_set<BlockId> settled_;
  std::deque<std::pair<Instant, BlockId>> settled_in_order_;
  std::optional<BlockId> last_report_;  ///< That was settled.
  std::uint64_t blocks_lost_ = 0;
};

}  // namespace kestrel::wire
