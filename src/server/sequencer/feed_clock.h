// Feed time: it runs on the local monotonic clock, and is steered by the servers' wall clocks.
// It slews either way, and steps only forward.
#pragma once

#include <optional>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::sequencer {

class FeedClock {
 public:
  /// Terminals count on this bound, in parts per million.
  static constexpr std::int64_t kMostSlew = 100;
  /// Wall clocks that are this close agree.
  static constexpr Duration kAgreement = std::chrono::milliseconds(250);
  /// How long a start waits for agreeing clocks, once it has a majority that disagree.
  static constexpr Duration kAgreementWait = std::chrono::seconds(5);
  /// How long a majority of agreeing wall clocks must be ahead before feed time steps to them.
  static constexpr Duration kStepWait = std::chrono::seconds(1);
  /// Unless its clock is synchronised, a lone server has no second opinion. It then steps only this soon
  /// after its start, when clocks get corrected, and no further than this.
  static constexpr Duration kLoneCorrection = std::chrono::minutes(10);

  explicit FeedClock(std::size_t servers) : servers_(servers) {}

  /// Feed time had reached at least `time` by `arrival`. Only for news that is known to be recent.
  void observe(FeedTime time, Instant arrival);
  /// Another server's reading. It can only move this clock forward.
  void keep_up_with(FeedTime time, Instant now);
  /// None until this clock has followed another or stamped an entry.
  [[nodiscard]] std::optional<FeedTime> read(Instant now) const;

  /// Starts from the wall clocks when no server has a running feed clock. Says whether it is now running.
  /// `walls` holds the present reading of each server that is in touch, this one included.
  bool start(std::vector<FeedTime> walls, FeedTime last_stamp, Instant now);

  /// The time for the next entry. The clock must be running. `synchronised` is the kernel's word on this
  /// server's wall clock.
  FeedTime stamp(std::vector<FeedTime> walls, FeedTime last_stamp, Instant now, bool synchronised = false);

 private:
  [[nodiscard]] std::size_t majority() const { return servers_ / 2 + 1; }
  /// The latest time that a majority of agreeing clocks have all reached, if any agree.
  [[nodiscard]] std::optional<FeedTime> agreed_time(const std::vector<FeedTime>& sorted) const;
  /// How far `time` should step forward now.
  Duration step(const std::vector<FeedTime>& sorted, FeedTime time, Instant now, bool synchronised);
  /// How far `time` must move to have no majority on either side of it.
  [[nodiscard]] Duration error(const std::vector<FeedTime>& sorted, FeedTime time) const;
  void set(FeedTime time, Instant now);

  std::size_t servers_;
  std::optional<Duration> offset_;  ///< Feed time less local time.
  Instant adjusted_;
  Instant started_;
  std::optional<Instant> behind_since_;
  std::optional<Instant> disagreed_since_;
  bool tentative_ = false;  ///< Started but not yet used, so it yields to whichever server takes over.
};

}  // namespace kestrel::sequencer
