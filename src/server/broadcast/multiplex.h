// One Broadcaster for each of a feed's channels, on one link. It owns no socket, thread or clock.
#pragma once

#include "server/broadcast/broadcaster.h"
#include "server/broadcast/meter.h"
#include "server/broadcast/pacer.h"
#include "server/seats/air_cipher.h"
#include "server/store/channel_stores.h"

namespace kestrel::broadcast {

class FileQueue;

/// The most bytes of changes that the next version may have, and that any may.
struct ReportRoom {
  std::size_t room = SIZE_MAX;
  std::size_t largest = SIZE_MAX;
};

struct LinkRoom {
  ReportRoom link{0, 0};
  ByChannel<ReportRoom> channels;  ///< Each within the link's. A lone channel has no limit of its own.
  ByChannel<report_codec::Forms> forms;
};

/// Reports go first, and busy channels get equal air for them, so a burst in one takes only what the others
/// leave. The disks share the rest as share_link says. A lone channel has the link to itself.
///
/// Calls may overlap only as a Broadcaster's may. Those that a Broadcaster has too go to every one.
class Multiplex {
 public:
  /// `stores` must outlive it.
  Multiplex(FeedId feed, Lineage lineage, const wire::SigningKey& key, AirSettings settings,
            const store::ChannelStores& stores, Executor executor, Threading threading = {});

  [[nodiscard]] ChannelSet channels() const { return ChannelSet::first(members_.size()); }
  [[nodiscard]] const store::ChannelStores& stores() const { return stores_; }
  Broadcaster& operator[](ChannelIndex channel) { return *members_[channel].broadcaster; }
  const Broadcaster& operator[](ChannelIndex channel) const { return *members_[channel].broadcaster; }

  /// Call for each channel in order, once its store has moved to the version. A channel that the version
  /// adds goes on air with it.
  void committed(ChannelIndex channel, const Commit& commit, const FlatChanges& changes, Instant now,
                 const ForEach& for_each = nullptr);
  void committed(ChannelIndex channel, const Commit& commit, const Changes& changes, const Replaced& replaced,
                 Instant now) {
    committed(channel, commit, FlatChanges(changes, replaced), now);
  }
  void continue_as(const Descent& descent);
  [[nodiscard]] LineageRank rank() const { return descent_.rank; }
  /// Starts one channel, or has it go back, with the reports after `heard`.
  void take_over(ChannelIndex channel, Epoch epoch, Version heard, Instant now);
  void stand_down();

  void poll(Instant now, std::vector<Bytes>& datagrams, Duration lead = {});
  [[nodiscard]] Instant next_poll() const;
  [[nodiscard]] Instant lease_end() const { return (*this)[kRestChannel].lease_end(); }
  void left_at(Instant time);
  /// In bits a second. It is the link's rate for a channel that has none.
  [[nodiscard]] std::uint64_t cap(ChannelIndex channel) const {
    return capped_rate(settings_, table(), channel);
  }
  /// Their packets come at their caps' pace, so they must not be queued behind others and then leave
  /// together.
  [[nodiscard]] ChannelSet capped() const;

  /// The shortest and the longest that any channel wants.
  [[nodiscard]] std::pair<Duration, Duration> report_intervals() const;
  [[nodiscard]] LinkRoom room() const;
  /// The same without the forms, and so without reading the schedule.
  [[nodiscard]] LinkRoom free_room() const;

  void change_settings(AirSettings settings);
  void change_key(const wire::SigningKey& key);
  /// Call with each revision of the feed's seats, if it has any. Polls then give their keys, and encipher.
  void follow_seats(const seats::SeatState& state);
  /// The feed must have seats.
  seats::AirCipher& cipher() { return cipher_.value(); }
  /// Polls give what is put there. It may be used without regard to the other calls.
  std::shared_ptr<FileQueue> file_queue();
  /// Of some channels together: their sizes add up, and their waits are the longest.
  [[nodiscard]] AirStatus status(ChannelSet together) const;

 private:
  struct Member {
    std::unique_ptr<Broadcaster> broadcaster;
    Version base = 0;  ///< It has no report up to this version.
    std::optional<Pacer> cap;
    LinkShare share;
  };
  /// Start-time fair queueing: the next turn goes to whoever has had least, and none saves turns up.
  class Turns {
   public:
    [[nodiscard]] ChannelIndex next(ChannelSet willing) const;
    void take(ChannelIndex channel, double cost);

   private:
    ByChannel<double> served_{};
    double clock_ = 0;
  };

  [[nodiscard]] bool lone() const { return members_.size() == 1; }
  [[nodiscard]] const ChannelTable& table() const { return stores_.schema().channels; }
  void add_member(Version base);
  [[nodiscard]] std::optional<Pacer> cap_for(AirSettings own) const;
  [[nodiscard]] AirSettings settings_of(ChannelIndex channel) const;
  /// A channel with a cap is taken for a carrier of its own, and the others share one.
  void add_keys(Instant now, std::vector<Bytes>& datagrams);
  void describe_link_to_files();
  /// On a feed with seats, a channel must then learn its models anew.
  void note_finished_splits();
  void add_files(Instant now, std::vector<Bytes>& datagrams);
  void poll_channels(Instant now, std::vector<Bytes>& datagrams, Duration lead);
  /// The bytes a second that the channels do not get.
  [[nodiscard]] double lost_air() const { return unused_air_.per_second() + files_air_.per_second(); }
  void replan(Instant now);
  /// The channels have one limit on what may be replayed, since a report is given up by the bytes of them
  /// all.
  void forget_old_reports(Instant now);
  /// The channel whose reports have waited longest, if they have waited too long.
  [[nodiscard]] std::optional<ChannelIndex> overdue(Instant now) const;
  /// Those that terminals might soon take for silent, because their last block is still leaving.
  [[nodiscard]] ChannelSet short_of_news(Instant now) const;
  /// Gives the bytes of air that the channel's next packet takes, or zero if it has none or is at its cap.
  double give_out(ChannelIndex channel, bool with_pages, Instant now, std::vector<Bytes>& datagrams);
  void take_turns(ChannelSet sending, Instant now, std::vector<Bytes>& datagrams, Duration lead);

  FeedId feed_;
  Descent descent_;
  wire::SigningKey key_;
  AirSettings settings_;
  const store::ChannelStores& stores_;
  Executor executor_;
  Threading threading_;
  std::shared_ptr<ModelShelf> shelf_;
  std::vector<Member> members_;
  std::optional<Epoch> epoch_;  ///< While it is the sender.
  std::optional<seats::AirCipher> cipher_;
  std::shared_ptr<FileQueue> files_;

  Pacer pacer_;
  Turns report_turns_;
  Turns page_turns_;
  double pages_owed_ = 0;
  bool favours_overdue_ = false;  ///< It does so for every second packet.
  bool stopped_by_rate_ = false;
  Meter unused_air_{std::chrono::seconds(10)};
  Meter files_air_{std::chrono::seconds(10)};
  std::optional<Instant> planned_;
};

}  // namespace kestrel::broadcast
