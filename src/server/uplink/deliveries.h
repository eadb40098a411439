// Follows how far every destination has vouched for each channel. Nothing is acknowledged before that.
//
// What a destination has lost is made up by a replay, which the beacons promise meanwhile. Once terminals
// would no longer wait for that, the reports are given up, and the pages must air again.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/record/limits.h"
#include "server/sequencer/delivery_watermark.h"

namespace kestrel::sequencer {
struct Entry;
}

namespace kestrel::uplink {

/// Destinations vouch for the air that was sent up to some time. A version that a monitor had heard by then
/// was part of it.
class HeardVersions {
 public:
  void note(const ByChannel<Version>& heard, Instant now);
  /// Zeros if that is too long ago.
  [[nodiscard]] const ByChannel<Version>& by(Instant time) const;

 private:
  std::deque<std::pair<Instant, ByChannel<Version>>> notes_;
};

/// What one destination is known to have carried.
struct Evidence {
  /// It has had all that was sent after that time, up to that version's report.
  struct Stretch {
    Instant lost_until;
    Version through = 0;
    bool flows = false;         ///< It has carried some of that air, so a replay would reach it.
    bool is_behind = false;     ///< It seems to have missed some of the rest.
    bool is_witnessed = false;  ///< A terminal there has read that version, whatever was lost.
    Instant came_too_late{};    ///< When a report last came after terminals may have stopped waiting.
  };

  ByChannel<Stretch> channels;
  ChannelSet needed;  ///< Nothing on these is acknowledged without it.
};

/// Safe to call from any thread.
class Deliveries {
 public:
  using Vouch = std::function<std::vector<Evidence>(Lineage, const HeardVersions&)>;

  /// A replay is promised to a destination until the monitors are this far ahead of it. Terminals wait for
  /// longer than the on-air deadline, which leaves the replay time to air.
  static constexpr Duration kLongestPromise = kOnAirDeadline * 6 / 10;

  /// Where a server joins the log.
  struct Start {
    Lineage lineage = 0;
    Lineage inherited = 0;  ///< All that is known of this earlier one is true of it too.
    Version base = 0;       ///< This server has no report up to this one.
    bool is_new = false;    ///< Nor does any terminal wait for one.
  };

  /// What is told of another lineage is ignored from then on.
  void join(const Start& start);
  /// Call for each entry. It is by these that a start of all the servers knows what had been delivered.
  void applied(const sequencer::Entry& entry);
  void heard(Lineage lineage, const sequencer::Watermarks& watermarks);
  /// Takes this server's own evidence, and the `oldest` reports that it could send again. If a receipt may
  /// have waited for that, gives what has been heard.
  std::optional<std::pair<Lineage, sequencer::Watermarks>> review(const Vouch& vouch,
                                                                  const ByChannel<Version>& oldest,
                                                                  Instant now);
  /// Takes another server's word.
  void merge(Lineage lineage, const ByChannel<Version>& delivered);
  /// Call as this server takes the air, or begins a replay. Gives the version after which to send, in place
  /// of `wanted`, so that every destination gets what it has yet to vouch for.
  Version send_after(ChannelIndex channel, Version wanted);

  /// Zeros for another lineage.
  [[nodiscard]] ByChannel<Version> delivered(Lineage lineage) const;
  /// A destination may need a replay of the reports after these. The air must go by them, as if the monitors
  /// had heard no more.
  [[nodiscard]] ByChannel<std::optional<Version>> owed_after() const;
  /// A destination is ready for that replay.
  [[nodiscard]] ChannelSet wanting_replay() const;
  /// The reports that a destination has lost for good, though the monitors heard them. They must be
  /// given up, and nothing more is delivered on their channel until its pages have aired again.
  [[nodiscard]] std::optional<sequencer::Watermarks> beyond_replay(Lineage lineage) const;
  [[nodiscard]] Version last_with_receipts() const;

 private:
  /// One destination's progress on one channel.
  struct Row {
    /// It may lack any report up to `last`, which can have been sent up to `until`.
    struct Gap {
      Instant until;
      Version last = 0;
      bool is_replayed = false;  ///< They have all been sent again since, or are being.
    };

    Version vouched = 0;
    std::optional<Instant> lost_until;  ///< As its evidence last had it.
    Instant came_too_late;              ///< Likewise.
    std::optional<Gap> gap;
    bool takes_replays = true;
  };

  void advance(Row& row, const Evidence::Stretch& stretch, ChannelIndex channel);
  /// The version after which it may lack reports that pages do not make up for.
  [[nodiscard]] Version had(const Row& row, ChannelIndex channel) const;
  [[nodiscard]] bool may_replay(const Row& row, ChannelIndex channel) const;
  /// An entry's report may air just before the entry is applied.
  [[nodiscard]] Version last_sent() const { return newest_ + 1; }
  [[nodiscard]] bool awaits_pages(ChannelIndex channel) const {
    return skipped_[channel] > std::max(heard_[channel].reaired, delivered_[channel]);
  }
  bool raise(const ByChannel<Version>& delivered);

  mutable std::mutex mutex_;
  Lineage lineage_ = 0;
  Version newest_ = 0;
  FeedTime newest_time_;
  /// For each version up to that, how long the feed had been running. A stop of the feed does not count.
  std::deque<Duration> running_times_;
  ChannelSet channels_;
  Version last_with_receipts_ = 0;
  sequencer::Watermarks heard_;
  HeardVersions history_;
  Instant reviewed_;
  ByChannel<Version> oldest_{};
  std::vector<ByChannel<Row>> rows_;  ///< By destination.
  ByChannel<std::optional<Version>> owed_after_{};
  ChannelSet wanting_replay_;
  ByChannel<Version> skipped_{};
  ByChannel<Version> delivered_{};
};

}  // namespace kestrel::uplink
