// Moves a terminal's channels from version to version together, at the pace of the slowest that has no gap.
// Otherwise answers from a quick channel would keep the floor above a late one. See journal/tuners.md.
#pragma once

#include "terminal/reception/tuner.h"

namespace kestrel::core {

class CommonVersion {
 public:
  /// A channel that trails the quickest by more than this is left behind, as for a gap. Its reports may queue
  /// at the sender for nearly as long, and go on doing so while the link is full.
  static constexpr Duration kMostLag = std::chrono::seconds(5);
  /// So is one whose carrier is this much later than the quickest, or whose beacon is overdue while it trails
  /// by this much more than the last one showed to be queued.
  static constexpr Duration kMostSkew = std::chrono::milliseconds(1500);

  /// A queue holds up the others for only this long, if nobody reads its channel.
  static constexpr Duration kMostUnreadQueue = std::chrono::milliseconds(500);

  /// Has the tuners apply as many reports as they can together. With `is_crowded` the reports that wait take
  /// too much memory, so no channel is waited for. Nor is the queue of one that is `unread`.
  void move_on(std::span<Tuner* const> tuners, bool is_crowded, ChannelSet unread, Instant now);
  /// Those that are sound, and behind only because they were unread while their reports queued.
  [[nodiscard]] ChannelSet excused() const { return excused_; }

 private:
  struct Arrival {
    Version version = 0;
    Instant at;
  };

  void note_arrivals(std::span<Tuner* const> tuners, Instant now);
  /// For how long the quickest channel has had a later version than this.
  [[nodiscard]] Duration lag(Version version, Instant now) const;
  /// Whether the others are to wait for a channel's next report.
  bool sets_pace(const Tuner& tuner, bool is_unread, Instant now);

  Version ceiling_ = 0;
  ChannelSet near_;  ///< Those that are waited for, or would be if they were read.
  ChannelSet excused_;
  Duration quickest_transit_{};   ///< Among the channels that have no gap.
  std::deque<Arrival> arrivals_;  ///< On the quickest channel. Only the first may be older than kMostLag.
};

}  // namespace kestrel::core
