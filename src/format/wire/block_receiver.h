// Rebuilds and verifies blocks from datagrams that may be lost, repeated, reordered, damaged or foreign.
#pragma once

#include <optional>

#include "format/wire/block_encoder.h"
#include "format/wire/shard_collector.h"

namespace kestrel::wire {

struct Block {
  BlockLabel label;
  ByteView payload;  ///< Whole frames that a signature vouches for. Good until the receiver's next call.
  Instant arrival;   ///< Of its last datagram.
  bool from_rows = false;  ///< It is one frame out of a stream of rows, under the label of their manifest.
};

/// A row, or a sum of rows. Nothing vouches for it yet, and it points into its datagram.
struct RowPacket {
  BlockId id = 0;
  ByteView row;
};

using Received = std::variant<std::monostate, Block, RowPacket>;

struct ReceiverCounters {
  std::uint64_t datagrams = 0;
  std::uint64_t damaged = 0;  ///< Truncated, or with a bad checksum.
  std::uint64_t other_feed = 0;
  std::uint64_t other_channel = 0;
  std::uint64_t unknown_format = 0;  ///< Packets of another format, and blocks under a cipher.
  std::uint64_t earlier_format = 0;  ///< Of those, the packets of an earlier release.
  std::uint64_t bad_signature = 0;   ///< Blocks, including those under an unknown or retired key.
  std::uint64_t before_key =
      0;  ///< Blocks that could not be checked, since their key's certificate had not come.
  std::uint64_t signatures_checked = 0;
  std::uint64_t blocks = 0;
  std::uint64_t report_blocks = 0;  ///< Of those.
  std::uint64_t blocks_repaired = 0;
  std::uint64_t blocks_lost = 0;
  /// Of the bulk streams' frames: the bytes that repair has had time for, and those of them that have not
  /// come.
  std::int64_t bulk_bytes = 0;
  std::int64_t bulk_bytes_lost = 0;
  std::uint64_t rows_recovered = 0;  ///< From the bulk streams' sums.
  std::uint64_t rows_refused =
      0;  ///< Solved for, and failing their checks. Only a fault in a program makes any.

  /// Adds another channel's.
  ReceiverCounters& operator+=(const ReceiverCounters& other) {
    using Self = ReceiverCounters;
    for (const auto count :
         {&Self::datagrams, &Self::damaged, &Self::other_feed, &Self::unknown_format, &Self::earlier_format,
          &Self::bad_signature, &Self::before_key, &Self::signatures_checked, &Self::blocks,
          &Self::report_blocks, &Self::blocks_repaired, &Self::blocks_lost, &Self::rows_recovered,
          &Self::rows_refused})
      this->*count += other.*count;
    bulk_bytes += other.bulk_bytes;
    bulk_bytes_lost += other.bulk_bytes_lost;
    return *this;
  }
};

class BlockReceiver {
 public:
  /// Refuses signing keys below `least_key_serial`.
  BlockReceiver(FeedId feed, const PublicKey& root, std::uint32_t least_key_serial, std::uint8_t channel = 0);

  /// Gives the block that this datagram completes, once, and only if its signature holds.
  ///
  /// With `may_hold`, a report block that follows on from the last is held unchecked instead. The caller must
  /// then take the held blocks before it uses a report block that this gives.
  Received receive(ByteView datagram, Instant arrival, bool may_hold = false);
  /// The oldest held block that a signature vouches for. Each block names the digest of the one before, so
  /// one check does for all. Call until there is none.
  std::optional<Block> take_held();
  [[nodiscard]] std::size_t held_bytes() const { return held_bytes_; }

  /// Gives up blocks that can no longer complete.
  void expire(Instant now);
  /// Gives up more, until the receiver takes at most `bytes` or has only the blocks that are spared.
  void shrink(std::size_t bytes, Instant now, Spared spared = Spared::kArriving);

  void retire_keys_below(std::uint32_t serial) {
    if (serial <= key_serial_) return;
    key_serial_ = serial;
    key_.reset();
  }
  [[nodiscard]] std::uint32_t key_serial() const { return key_serial_; }
  [[nodiscard]] std::size_t memory_bytes() const;
  [[nodiscard]] const ReceiverCounters& counters() const { return counters_; }

 private:
  struct Whole {
    JoinedBlock joined;
    SealedBlock seal;  ///< It points into `joined`.
    Instant arrival;
    bool verified = false;
    std::vector<Bytes> later_packets;  ///< If a held block proves false, these may make the true one.

    [[nodiscard]] std::size_t memory_bytes() const;
  };

  /// The block that a packet completes, unchecked.
  std::optional<Whole> join(const AirPacket& packet, Instant arrival);
  /// Opens the seal, with a rival shard if it takes one.
  std::optional<Whole> parse(std::optional<JoinedBlock> joined, Instant arrival);
  /// Another way to join a block that has failed its check, unchecked.
  std::optional<Whole> rejoin(Whole block);
  /// The first way to join a block that passes its check.
  std::optional<Whole> first_true(std::optional<Whole> block);
  Received complete(const AirPacket& packet, Instant arrival, bool may_hold);
  [[nodiscard]] bool has_key_of(const SealedBlock& block) const;
  bool verify(const SealedBlock& block);
  /// Leaves only the held blocks that a signature vouches for.
  void verify_held();
  /// For a verified block, whose bytes it moves to `given`.
  std::optional<Block> give(Whole block, Bytes& given);

  FeedId feed_;
  std::uint8_t channel_;
  PublicKey root_;
  std::uint32_t key_serial_;
  std::optional<PublicKey> key_;
  ShardCollector collector_;
  std::deque<Whole> held_;
  std::size_t held_bytes_ = 0;
  ShortDigest last_report_block_{};
  Bytes given_;
  Bytes given_of_held_;
  ReceiverCounters counters_;
};

}  // namespace kestrel::wire
