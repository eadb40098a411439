// Turns one channel's datagrams into the frames that a signature vouches for. They may be lost, repeated,
// reordered, damaged or foreign.
#pragma once

#include "format/repair/bulk_receiver.h"
#include "format/repair/seal_flow.h"
#include "format/wire/seal_checker.h"

namespace kestrel::repair {

class AirReceiver {
 public:
  /// Gets each block, and each frame of the bulk streams.
  using OnBlock = BulkReceiver::OnBlock;
  /// Gets each row and sum of the reports, in its place among their blocks. Nothing vouches for it yet.
  using OnRow = std::function<void(const wire::RowPacket&, Instant arrival)>;

  /// Refuses signing keys below `least_key_serial`, and every other channel.
  AirReceiver(FeedId feed, const wire::PublicKey& root, std::uint32_t least_key_serial = 0,
              ReceiverMemory memory = {}, std::uint8_t channel = 0);

  /// With `may_hold`, a seal of reports and the rows behind it may wait for flush(), so that one signature
  /// check does for many. It also says that the reports so far need no repair, so long sums go unread.
  void receive(ByteView datagram, Instant arrival, const OnBlock& on_block, const OnRow& on_row = nullptr,
               bool may_hold = false);
  void flush(const OnBlock& on_block, const OnRow& on_row = nullptr);
  /// Says whether the header of an enciphered datagram shows that it is of no use, and if so counts it.
  bool passes_over(ByteView enciphered, bool may_hold);

  /// Gives up blocks that can no longer complete.
  void expire(Instant now);
  /// Gives up on repair until the receiver takes at most `bytes`, or has only what is arriving and
  /// the unfinished blocks of new reports.
  void shrink(std::size_t bytes);
  /// Gives up those blocks.
  void drop_new_reports() { seals_.drop_unfinished(); }
  /// Frees up to `bytes` by giving up on the oldest rows that the streams of pages have lost.
  void drop_backlog(std::size_t bytes) { bulk_.drop_backlog(bytes); }
  /// While it is set, only the usual loss is mended, since more costs a hundred times as much for each row.
  void set_short_of_time(bool is_short) { bulk_.set_short_of_time(is_short); }
  /// From now on it takes only these pages of the flat stream, and mends none. Null ends that.
  void skim(WantsPage wants) { bulk_.skim(std::move(wants)); }
  [[nodiscard]] std::uint64_t rows_skipped() const { return bulk_.rows_skipped(); }
  void set_cache_bytes(std::size_t bytes);
  void retire_keys_below(std::uint32_t serial) { checker_.retire_keys_below(serial); }

  [[nodiscard]] wire::ByBulkStream<Duration> mending_times() const { return bulk_.mending_times(); }
  [[nodiscard]] std::vector<HeardRows> heard_rows() const { return bulk_.heard_rows(); }
  [[nodiscard]] std::uint32_t key_serial() const { return checker_.key_serial(); }
  [[nodiscard]] std::size_t memory_bytes() const;
  [[nodiscard]] wire::ReceiverCounters counters() const;
  void check_invariants() const { bulk_.check_invariants(); }

 private:
  /// A packet that waits for flush(). Its body lies in `held_bodies_`.
  struct Held {
    wire::PacketId id;
    std::uint32_t at = 0;
    std::uint32_t size = 0;
    Instant arrival;
  };

  [[nodiscard]] bool is_spare_sum(wire::Flow flow, bool may_hold) const {
    return flow == wire::Flow::kLongSums && may_hold && held_.empty();
  }
  /// The packet, if it is sound and of this channel.
  std::optional<wire::AirPacket> read(ByteView datagram);
  /// Whether it is a seal that may retire the present key.
  void flush_before_new_key(const wire::AirPacket& packet, const OnBlock& on_block, const OnRow& on_row);
  void take(const wire::AirPacket& packet, Instant arrival, const OnBlock& on_block, const OnRow& on_row);
  /// Says whether it is true.
  bool take_seal(SealFlow& flow, const wire::AirPacket& packet, Instant arrival, const OnBlock& on_block);

  FeedId feed_;
  std::uint8_t channel_;
  std::size_t most_held_bytes_ = 0;
  wire::SealChecker checker_;
  SealFlow seals_{wire::Flow::kSeals};
  SealFlow manifests_{wire::Flow::kManifests};
  BulkReceiver bulk_;
  std::vector<Held> held_;
  Bytes held_bodies_;
  std::size_t last_held_bytes_ = 0;
  /// Only seals name their feed, so other packets are told by these tags.
  std::optional<std::uint8_t> own_sender_;
  std::optional<std::uint8_t> earlier_sender_;  ///< Its seals may come late, after a takeover.
  std::optional<std::uint8_t> foreign_sender_;
  wire::ReceiverCounters counters_;
};

}  // namespace kestrel::repair
