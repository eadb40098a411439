// Tells how old a version is, on a terminal that cannot ask anybody the time.
#pragma once

#include "terminal/types/terminal_types.h"

namespace kestrel::core {

/// The air can only prove that feed time has reached a stamp, since any packet may be late. That it is no
/// later rests on the terminal's own clock. So the estimate is the later of the two, and a late link shows as
/// age. Lateness is put down to drift only as far as drift can explain it, gradually, and while listening.
/// A synchronised clock does not drift. docs/promises.md says what this assumes.
class TerminalClock {
 public:
  /// `wall` is the wall clock at `now`.
  TerminalClock(const CoreSettings& settings, const Remembered& remembered, Instant now, FeedTime wall);

  /// `error` is the kernel's bound on the wall clock's error, if it says that the clock is synchronised.
  void observe_wall(Instant now, FeedTime wall, std::optional<Duration> error);
  /// Takes a signed stamp. `oldest` is the greatest age that an answer may have.
  void observe_air(FeedTime stamped, Instant arrival, Duration oldest);
  /// Call before each stamp. If the feed clock has gone back, what the air proved until then is void.
  void follow(SetBack set_back);
  /// Forgets what the air has proved, which says nothing of another lineage's stamps.
  void begin_lineage();

  /// Whether this lineage has given a stamp.
  [[nodiscard]] bool heard() const { return proved_.has_value(); }
  /// Whether a reading is from before the feed clock last went back. Its age cannot be told.
  [[nodiscard]] bool is_void(SetBack set_back) const { return set_back < set_back_; }
  /// Whether this lineage's time has been near the terminal's own. Until then nothing may be answered.
  [[nodiscard]] bool agreed() const { return agreed_; }
  [[nodiscard]] bool synchronised() const { return error_.has_value(); }
  /// How far the terminal's own clock is ahead of the quickest stamp.
  [[nodiscard]] Duration skew() const { return own_ - proved_.value_or(own_); }

  [[nodiscard]] Duration age(FeedTime stamped, Instant now) const;
  /// How much older a version may be than age() says.
  [[nodiscard]] Duration doubt() const;
  /// An old state folder cannot be recognised, so nothing stamped before this may be an answer.
  [[nodiscard]] FeedTime earliest_answer() const { return feed_time(started_) + doubt(); }

  /// Fills in what the next start needs to know of the clock.
  void remember(Remembered& remembered, Instant now, FeedTime wall) const;

 private:
  /// About a minute of stamps. The quickest of them shows the link's delay without its jitter.
  struct Sample {
    Instant began;
    Duration listened{};
    std::optional<Duration> quickest;
  };

  /// What steps forward have changed since the air last bore the clock out. They may be wrong, and put back.
  struct Leap {
    Duration wall{};
    Duration own{};
    Duration borrowed{};
  };

  [[nodiscard]] Duration offset() const { return std::max(own_, proved_.value_or(own_)); }
  [[nodiscard]] FeedTime feed_time(Instant now) const { return FeedTime(now.time_since_epoch() + offset()); }
  void forget_air();
  void follow_step(Duration wall);
  void take_back_leap();
  void note_silence(Instant arrival);
  void compare_with_air(Duration oldest);
  void follow_drift(Duration lateness, Instant now, Duration oldest);
  void shift(Duration change);

  Duration link_delay_;
  Duration bound_;
  Instant started_;
  Instant last_heard_;
  std::optional<Duration> error_;
  std::optional<SetBack> set_back_;  ///< The greatest of this lineage.
  // These three are offsets: a time less the local clock, which never steps.
  Duration wall_;                   ///< The wall clock, without any step back that was ignored.
  Duration own_;                    ///< The wall clock, corrected for its drift.
  std::optional<Duration> proved_;  ///< The quickest stamp, corrected likewise.
  Duration allowance_;              ///< How much of a disagreement with the air may be drift.
  Duration
      borrowed_{};  ///< What the air has added to the correction, less the correction if that is positive.
  Duration lateness_{};  ///< Of the last sample.
  Sample sample_;
  Leap leap_;
  bool agreed_ = false;
};

}  // namespace kestrel::core
