// Turns datagrams into the frames that a signature vouches for, and recovers those that the bulk traffic has
// lost.
#pragma once

#include "format/repair/bulk_decoder.h"
#include "format/repair/vouchers.h"

namespace kestrel::repair {

/// What a receiver may keep.
struct ReceiverMemory {
  std::size_t cache_bytes = 64'000'000;  ///< Its copies of rows take a part of this.
  RecallPage recall;                     ///< Without it, only running sums are of use in a long window.
  /// Whether the cache has room for every page. A page that it lets go is then no sign that it will lack
  /// others.
  std::function<bool()> has_room_for_all;
  /// Whether it has any use for the lineage of a block that it has just been given. Without this it takes the
  /// rows of the highest.
  std::function<bool(const wire::BlockLabel&)> follows;
};

class AirReceiver {
 public:
  /// Gets each block, and each frame of the bulk streams' rows.
  using OnBlock = std::function<void(const wire::Block&)>;

  /// Refuses signing keys below `least_key_serial`, and every other channel.
  AirReceiver(FeedId feed, const wire::PublicKey& root, std::uint32_t least_key_serial = 0,
              ReceiverMemory memory = {}, std::uint8_t channel = 0);

  /// Gives back a row or a sum of the reports. With `may_hold`, a report block may wait for flush(), so
  /// that one signature check does for many.
  std::optional<wire::RowPacket> receive(ByteView datagram, Instant arrival, const OnBlock& on_block,
                                         bool may_hold = false);
  void flush(const OnBlock& on_block);

  /// Gives up blocks that can no longer complete.
  void expire(Instant now) { blocks_.expire(now); }
  /// Gives up on repair until the receiver takes at most `bytes`, or has only what is arriving and
  /// the unfinished blocks of new reports.
  void shrink(std::size_t bytes, Instant now);
  /// Frees up to `bytes` by giving up those blocks.
  void drop_new_reports(std::size_t bytes, Instant now);
  /// Frees up to `bytes` by giving up on the oldest rows that the streams of pages have lost.
  void drop_backlog(std::size_t bytes);
  /// While it is set, only the usual loss is mended, since more costs a hundred times as much for each row.
  void set_short_of_time(bool is_short) { short_of_time_ = is_short; }
  /// Changes ReceiverMemory::cache_bytes, for a terminal whose channels share one limit.
  void set_cache_bytes(std::size_t bytes) { memory_.cache_bytes = bytes; }
  /// For when another channel has shown a later signing key.
  void retire_keys_below(std::uint32_t serial) { blocks_.retire_keys_below(serial); }

  [[nodiscard]] std::uint32_t key_serial() const { return blocks_.key_serial(); }
  [[nodiscard]] std::size_t memory_bytes() const;
  [[nodiscard]] wire::ReceiverCounters counters() const;

 private:
  /// What a manifest says of a packet.
  struct Role {
    std::variant<std::uint64_t, BulkSum> row_or_sum;
    wire::Checksum checks = 0;
    wire::BulkStream stream = wire::kQuickStream;
  };

  void take_block(const wire::Block& block, const OnBlock& on_block);
  /// Says whether the manifest is of the newest streams, and moves on to them if they are new.
  bool follow_streams(const wire::ManifestFrame& manifest, const wire::BlockLabel& label);
  void take_manifest(const wire::ManifestFrame& manifest, const wire::Block& block, const OnBlock& on_block);
  void use(const Role& role, const wire::RowPacket& packet, Instant arrival, const OnBlock& on_block);
  [[nodiscard]] BulkDecoder::Room room_of(wire::BulkStream stream) const;
  /// What a stream's equations and the rows around its holes take under the usual loss, at most.
  [[nodiscard]] std::size_t usual_solving_bytes() const;

  ReceiverMemory memory_;
  wire::BlockReceiver blocks_;
  Vouchers<Role> vouchers_;
  std::size_t last_stream_ = 0;      ///< Of the last row that came.
  std::deque<BulkDecoder> streams_;  ///< Empty until a manifest has come.
  std::uint32_t serial_ = 0;
  std::uint16_t row_bytes_ = 0;
  bool short_of_time_ = false;
  wire::BlockLabel label_;  ///< Of their manifests, with the latest schema version.
  wire::ReceiverCounters earlier_streams_;
};

}  // namespace kestrel::repair
