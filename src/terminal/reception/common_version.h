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

  /// Has the tuners apply as many reports as they can together. With `is_crowded` the reports that wait take
  /// too much memory, so no channel is waited for.
  void move_on(std::span<Tuner* const> tuners, bool is_crowded, Instant now);

 private:
  struct Arrival {
    Version version = 0;
    Instant at;
  };

  void note_arrivals(std::span<Tuner* const> tuners, Instant now);
  /// For how long the quickest channel has had a later version than this.
  [[nodiscard]] Duration lag(Version version, Instant now) const;
  /// Whether the others are to wait for a channel's next report.
  bool sets_pace(const Tuner& tuner, Instant now);

  Version ceiling_ = 0;
  ChannelSet pace_setters_;
  Duration quickest_transit_{};   ///< Among the channels that have no gap.
  std::deque<Arrival> arrivals_;  ///< On the quickest channel. Only the first may be older than kMostLag.
};

}  // namespace kestrel::core
