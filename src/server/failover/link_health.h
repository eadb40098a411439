// Judges whether the broadcaster is heard. Every server keeps one, so that back-off outlasts a handover.
#pragma once

#include <deque>

#include "base/record/commit.h"
#include "base/record/limits.h"
#include "server/failover/stall_gauge.h"
#include "server/sequencer/delivery_watermark.h"

namespace kestrel::failover {

class LinkHealth {
 public:
  /// `link_delay` is the least time from the sender to a monitor.
  explicit LinkHealth(Duration link_delay) : link_delay_(link_delay), delay_(link_delay) {}

  /// `air_time` is how long the report takes at the link's whole rate.
  void committed(const Commit& commit, Duration air_time, Instant now);
  void heard(const sequencer::DeliveryWatermark& watermark, Instant now);
  void epoch_began();
  /// This server has begun to send, or has resumed after falling silent.
  void sending_from(Instant now) { sending_from_ = now; }

  /// For how long the oldest unheard report has been overdue.
  [[nodiscard]] Duration unheard_for(Instant now) const;
  /// For how much of that this server has been sending.
  [[nodiscard]] Duration sent_unheard_for(Instant now) const;
  /// How long to be unheard before handing over, if `least` is enough on machines that keep up.
  [[nodiscard]] Duration patience(Duration least, bool backing_off) const;
  /// The newest report that may soon be impossible to replay at `time`, or zero.
  [[nodiscard]] Version too_old(FeedTime time) const;

 private:
  struct Report {
    Version version = 0;
    FeedTime time;
    Duration air_time{};
    Instant committed;
    std::size_t bytes = 0;
  };
  static constexpr std::size_t kMostReports = 2 * kReplayableVersions;

  [[nodiscard]] Duration overdue(Instant since, Instant now) const;

  Duration link_delay_;
  Duration delay_;              ///< Less than the link's, if the last report was heard sooner than that.
  std::deque<Report> reports_;  ///< The unheard ones, after the few that a takeover would replay as well.
  Version heard_ = 0;
  Instant progress_;
  Instant sending_from_;
  unsigned fruitless_epochs_ = 0;
  StallGauge stalls_;
};

}  // namespace kestrel::failover
