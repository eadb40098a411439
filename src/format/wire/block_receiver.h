// Rebuilds and verifies blocks from datagrams that may be lost, repeated, reordered, damaged or foreign.
#pragma once

#include <optional>

#include "format/wire/block_encoder.h"
#include "format/wire/shard_collector.h"

namespace kestrel::wire {

struct Block {
  BlockLabel label;
  ByteView payload;  ///< Whole frames that the signature vouches for. Good until the receiver's next call.
  Instant arrival;   ///< Of its last datagram.
};

/// Nothing vouches for it yet. The row points into its datagram.
struct RepairPacket {
  BlockId id = 0;
  ByteView row;
};

using Received = std::variant<std::monostate, Block, RepairPacket>;

struct ReceiverCounters {
  std::uint64_t datagrams = 0;
  std::uint64_t damaged = 0;  ///< Truncated, or with a bad checksum.
  std::uint64_t other_feed = 0;
  std::uint64_t unknown_format = 0;  ///< Packets of another format, and blocks under a cipher.
  std::uint64_t earlier_format = 0;  ///< Of those, the packets of an earlier release.
  std::uint64_t bad_signature = 0;   ///< Blocks, including those under an unknown or retired key.
  std::uint64_t before_key = 0;      ///< Of those, the ones that only came before their key's certificate.
  std::uint64_t blocks = 0;
  std::uint64_t blocks_repaired = 0;
  std::uint64_t blocks_lost = 0;
  std::uint64_t blocks_salvaged = 0;  ///< Times that some frames were taken from a block that was not whole.
  /// Of the frames in the bulk blocks that were opened: the bytes of all, and of those that could be used.
  std::uint64_t bulk_bytes = 0;
  std::uint64_t bulk_bytes_intact = 0;
};

class BlockReceiver {
 public:
  /// Refuses signing keys below `least_key_serial`.
  BlockReceiver(FeedId feed, const PublicKey& root, std::uint32_t least_key_serial);

  /// Gives the block that this datagram completes, once, and only if its signature holds.
  Received receive(ByteView datagram, Instant arrival);
  /// Gives what can be vouched for of the next block that has stopped short. Call until there is none.
  std::optional<Block> salvage(Instant now);

  /// Gives up blocks that can no longer complete.
  void expire(Instant now);
  /// Gives up the remains of a fade sooner, until the receiver takes at most `bytes`.
  void shed(std::size_t bytes, Instant now);
  /// Gives up whatever else it must to the same end, apart from one block in each channel.
  void shrink(std::size_t bytes, Instant now);

  [[nodiscard]] std::uint32_t key_serial() const { return key_serial_; }
  [[nodiscard]] std::size_t memory_bytes() const;
  [[nodiscard]] const ReceiverCounters& counters() const { return counters_; }

 private:
  /// Puts the data shards in `joined_`, rebuilding all of them or just the head, and says which are there.
  ShardFlags join(const OpenBlock& shards);
  std::optional<Block> open(const OpenBlock& shards);
  bool verify(BlockId id, const SealedBlock& block);

  FeedId feed_;
  PublicKey root_;
  std::uint32_t key_serial_;
  std::optional<PublicKey> key_;
  ShardCollector collector_;
  Bytes joined_;
  ReceiverCounters counters_;
};

}  // namespace kestrel::wire
