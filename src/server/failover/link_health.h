// Judges whether one channel is being heard. Every server keeps one, so back-off outlasts a handover.
#pragma once

#include <deque>
#include <optional>

#include "base/record/limits.h"
#include "server/sequencer/delivery_watermark.h"

namespace kestrel::failover {

class LinkHealth {
 public:
  struct Report {
    Version version = 0;
    FeedTime time;
    std::size_t bytes = 0;
    Duration air_time{};  ///< At the link's whole rate.
  };
  enum class Verdict : std::uint8_t {
    kCarryOn,
    kReplay,   ///< The monitors hear this sender, but have missed a report.
    kLastTry,  ///< A large report has time for one more airing, which is better left to another server.
    kUnheard,  ///< They hear nothing new.
    kStuck,    ///< Replays have not brought a report.
  };

  /// `link_delay` is the least time from the sender to a monitor, until that has been measured.
  explicit LinkHealth(Duration link_delay) : link_delay_(link_delay), delay_(link_delay) {}

  /// `fresh` is false for an entry that may have committed long ago.
  void committed(const Report& report, bool fresh, Instant now);
  /// `newest` is the newest report of which any monitor has heard a part, even beyond a hole.
  void heard(const sequencer::DeliveryWatermark& watermark, Version newest, Instant now);
  void epoch_began();
  /// The link's rate has changed, and every report now takes `factor` times as long.
  void slowed(double factor);
  /// This server has begun to send, or has resumed after falling silent.
  void sending_from(Instant now);

  /// For the broadcaster, which must then replay, hand over or call sending_from(). It may pass over
  /// kLastTry. `unwatched` is for how long no monitor is known to have looked at the air, which is no
  /// silence.
  Verdict judge(Duration report_interval, Instant now, Duration unwatched = {});
  /// How many broadcasters have taken over since it was last heard.
  [[nodiscard]] unsigned fruitless_epochs() const { return fruitless_epochs_; }
  /// For how long the oldest unheard report has been overdue.
  [[nodiscard]] Duration unheard_for(Instant now) const;
  /// How long ago that report should have been heard, had it left at once. Progress does not shorten this.
  [[nodiscard]] Duration behind_by(Instant now) const;
  /// The version after which a new broadcaster begins to send, given the last that was heard.
  [[nodiscard]] Version replay_after(Version heard) const;
  /// The newest report that may soon be impossible to replay at `time`, or zero.
  [[nodiscard]] Version too_old(FeedTime time) const;
  /// Terminals may have stopped waiting for reports up to this one, and would then ignore their replay.
  [[nodiscard]] Version maybe_skipped() const { return maybe_skipped_; }

 private:
  struct Kept : Report {
    Instant committed;
    bool fresh = false;
    unsigned epochs = 0;  ///< That had begun by then.
  };
  static constexpr std::size_t kMostReports = 2 * kReplayableVersions;

  void measure_delay(Duration delay, Instant now);
  /// By how much the reports up to `last` are late, if none left before `sent` and `news` was the last sign.
  [[nodiscard]] Duration overdue(Version last, Instant sent, Instant news, Instant now) const;
  /// Whether the oldest unheard report is large, has had no other sender, and is near its deadline.
  [[nodiscard]] bool is_last_try(Instant now) const;
  /// Whether the monitors listen to a downlink, which fades, and not beside the servers. It is assumed at
  /// first.
  [[nodiscard]] bool distant() const;
  [[nodiscard]] Duration backed_off(Duration patience) const;

  Duration link_delay_;
  Duration delay_;
  std::deque<std::pair<Instant, Duration>> delays_;
  std::deque<Kept> reports_;  ///< The unheard ones, after the few that a takeover would replay as well.
  Version heard_ = 0;
  Version newest_ = 0;
  Instant progress_;  ///< When `heard_` last rose.
  Instant news_;      ///< When either did.
  std::optional<Instant>
      stuck_since_;  ///< Since then, reports beyond the oldest unheard one have been heard.
  Version maybe_skipped_ = 0;
  Instant sending_from_;
  Instant replayed_at_;
  std::optional<Instant> mending_since_;  ///< The first replay since the monitors last had no hole.
  unsigned epochs_ = 0;
  unsigned fruitless_epochs_ = 0;
};

}  // namespace kestrel::failover
