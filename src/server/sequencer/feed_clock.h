// The feed clock: it runs on the local monotonic clock, and is steered by the servers' wall clocks.
// A reading that is behind makes terminals stale, and one that is ahead makes old data look fresh. So in
// doubt it takes the earlier time, and has publishing refused. It owns no clock.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/record/limits.h"
#include "server/sequencer/clock_record.h"

namespace kestrel::sequencer {

/// The wall clock of a server that is in touch.
struct ServerClock {
  std::string server;
  Duration offset{};          ///< Its reading less this server's local time.
  bool synchronised = false;  ///< By its kernel's word.
};

class FeedClock {
 public:
  /// Terminals count on this bound, in parts per million.
  static constexpr std::int64_t kMostSlew = 100;
  /// Clocks that are this close agree.
  static constexpr Duration kAgreement = std::chrono::milliseconds(250);
  /// How long a start waits for the clocks beyond a majority.
  static constexpr Duration kStartWait = std::chrono::seconds(3);
  /// A step back waits out a heartbeat that was held up.
  static constexpr Duration kBackWait = std::chrono::seconds(2);
  /// Another time must last as long as the present one has, within these limits, before it is believed.
  static constexpr Duration kLeastTrial = std::chrono::seconds(7);
  static constexpr Duration kMostTrial = std::chrono::minutes(2);
  static_assert(kLeastTrial < kOnAirDeadline, "a batch from just before a correction is readable in time");

  /// How the next entry is timed.
  struct Review {
    Duration offset{};  ///< The reading less local time.
    ClockRecord record;
    std::string doubt;  ///< If not empty, why terminals may be unable to answer from it.

    /// Fills in the commit's times. Its stamp passes `last_stamp`, whatever the reading.
    void stamp(Commit& commit, FeedTime last_stamp, Instant now) const;
  };

  explicit FeedClock(std::size_t servers) : servers_(servers) {}
  void set_servers(std::size_t servers) { servers_ = servers; }

  /// This server's own, for observe().
  void note_wall_clock(FeedTime wall, Instant now);
  /// Takes another server's commit, which must be known to be recent. One that seems late sets the reading
  /// back only as far as the wall clock agrees.
  void observe(const Commit& commit, Instant arrival);
  /// Takes another server's reading. Of two that have been set back equally far, the later counts.
  void keep_up_with(FeedTime reading, SetBack set_back, Instant now);
  /// None until this clock has followed another or timed a commit.
  [[nodiscard]] std::optional<FeedTime> read(Instant now) const;
  [[nodiscard]] SetBack set_back() const { return set_back_; }

  /// Whether it runs, or else has heard enough wall clocks to start from. Call until it has.
  bool may_lead(std::size_t clocks, const ClockRecord& committed, Instant now);
  /// `clocks` includes this server's. `last_stamp` is zero before a lineage's first entry.
  Review review(std::span<const ServerClock> clocks, const ClockRecord& committed, FeedTime last_stamp,
                Instant now);
  /// The entry of the last review has committed. Until then that review changes no reading.
  void confirm();

 private:
  class Panel;
  /// A spell in which the wall clocks have all along called for a step the same way.
  struct Trial {
    Duration lasted{};
    Duration step{};  ///< The least that they have called for.
  };
  struct Setting {
    Duration offset{};
    SetBack set_back{};
    Instant at;
  };

  [[nodiscard]] bool continues(const ClockRecord& committed) const;
  Review start(const Panel& panel, const ClockRecord& committed, FeedTime last_stamp, Instant now) const;
  Review steer(const Panel& panel, const ClockRecord& committed, Duration offset, Instant now);
  /// The step to make now, if the one that is `wanted` has been so for long enough.
  Duration step_due(Duration wanted, Duration trial, Instant now);
  void set(const Setting& setting);

  std::size_t servers_;
  std::optional<Duration> offset_;  ///< The reading less local time.
  std::optional<Duration> wall_offset_;
  SetBack set_back_{};
  Instant adjusted_;
  Setting reviewed_;
  std::optional<Trial> trial_;
  std::optional<Instant> majority_since_;
};

}  // namespace kestrel::sequencer
