// The channels that a terminal hears, kept at one version and within one memory limit.
#pragma once

#include <list>

#include "terminal/core/heard_channel.h"
#include "terminal/reception/common_version.h"
#include "terminal/reception/seat_watch.h"

namespace kestrel::core {

/// There is always at least one, and none is ever removed or moved.
class HeardChannels final : FeedListener {
 public:
  /// `wall` is the wall clock at `now`.
  HeardChannels(const CoreSettings& settings, const Remembered& remembered, Instant now, FeedTime wall);

  [[nodiscard]] auto begin() { return channels_.begin(); }
  [[nodiscard]] auto end() { return channels_.end(); }
  [[nodiscard]] auto begin() const { return channels_.begin(); }
  [[nodiscard]] auto end() const { return channels_.end(); }
  [[nodiscard]] ChannelSet heard() const { return heard_; }
  /// As in CommonVersion. A read of one has it catch up, and it says nothing of the terminal's health.
  [[nodiscard]] ChannelSet excused() const { return version_.excused(); }
  /// Null if it is not heard.
  [[nodiscard]] HeardChannel* find(ChannelIndex index) const {
    return heard_.has(index) ? by_index_[index] : nullptr;
  }
  /// A channel that is at the terminal's version, or any while there is none.
  [[nodiscard]] HeardChannel& lead() const;
  /// The heading of the terminal's version, which is the same on every channel. Null while there is none.
  [[nodiscard]] const Commit* head() const;
  /// The routes at a version, or the newest if it is null.
  [[nodiscard]] std::shared_ptr<const KeyRouter> router_at(const Commit* commit) const {
    return feed_.router(commit != nullptr ? commit->schema_version : KeyRouter::kNewest);
  }
  [[nodiscard]] std::shared_ptr<const Schema> schema() const { return feed_.schema(); }
  /// Of those that are heard among these.
  [[nodiscard]] Duration longest_cycle(ChannelSet channels) const;
  [[nodiscard]] std::uint32_t key_serial() const { return key_serial_; }
  [[nodiscard]] std::size_t memory_bytes() const;
  /// The largest that any channel is planned for.
  [[nodiscard]] std::size_t planned_cache_bytes() const;
  /// For the models heard so far and the least room of each channel, but never more than is planned for.
  [[nodiscard]] std::size_t least_cache_bytes() const;

  [[nodiscard]] FollowedFeed& feed() { return feed_; }
  [[nodiscard]] const FollowedFeed& feed() const { return feed_; }
  [[nodiscard]] Pins& pins() { return shared_.pins; }
  [[nodiscard]] TrailUses& trails() { return shared_.trails; }
  [[nodiscard]] const SeatWatch& seat() const { return seat_; }

  /// A datagram of a channel that is not heard is dropped unread.
  void receive(ByteView datagram, Instant arrival);
  /// Applies the reports that have come, as far as the channels can go together.
  void flush(Instant now);
  /// Flushes, and runs the timers of reception.
  void advance(Instant now);
  /// Does a little for each read. Throws FormatError.
  void maintain(Instant now);
  /// Shares out the memory afresh, and brings each channel within its share. Throws FormatError.
  void fit(Instant now);
  /// The same, if they are over the limit. A watch takes its memory between two batches of packets, and so do
  /// the records that a closed read leaves.
  void make_room(Instant now);

 private:
  void on_reset() override;
  void on_new_lineage() override { pins().begin_lineage(); }
  void on_schema(const Schema& schema) override;

  void add(ChannelSet channels);
  /// The feed has these channels, so a terminal that hears all must hear them.
  void discover(ChannelSet channels);
  /// Those that nobody has read lately, while somebody has read others.
  [[nodiscard]] ChannelSet unread(Instant now) const;
  void move_on(Instant now);
  void share_out();
  /// Tells each channel whether the ranges that are read repeatedly are a small part of the whole market.
  void share_favour(std::span<const MemoryNeed> needs);
  /// Has the keys that reads hold in one channel tracked also in that to which a split moves them.
  void follow_moves();
  bool free_spare();
  /// A signing key that one channel has seen replaced must not go on serving on another, which may be dark.
  void retire_keys(Instant now);

  FollowedFeed feed_;
  SeatWatch seat_;
  ChannelSet dropped_;  ///< Those that the seat lacks, and whose caches have gone.
  SharedByReads shared_{[this] { return free_spare(); }};
  Instant moves_followed_;
  std::uint32_t key_serial_;  ///< The highest that any channel has heard.
  std::optional<Instant> key_changed_;
  std::list<HeardChannel> channels_;
  ChannelSet heard_;
  std::array<HeardChannel*, kMaxChannels> by_index_{};
  std::vector<Tuner*> tuners_;
  CommonVersion version_;
};

}  // namespace kestrel::core
