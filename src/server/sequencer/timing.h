// The server's deadlines, and the relations between them.
#pragma once

#include <algorithm>

#include "base/record/limits.h"

namespace kestrel::sequencer {

/// How long a batch is held for want of a broadcaster, before it is refused.
inline constexpr Duration kHoldLimit = std::chrono::seconds(4);
/// The same once its connection has ended, since its publisher may be sending it again elsewhere.
inline constexpr Duration kEndedHoldLimit = kTakeoverTimeout;
/// A write that may have been held up while another committed waits this long, for a close that trails it.
inline constexpr Duration kCloseGrace = std::chrono::milliseconds(50);
/// A connection's first writes wait this long, for its close and for any write that races them.
inline constexpr Duration kRaceWait = std::chrono::milliseconds(10);
/// A write may have been held up if it came this long after its connection was last known to be open. That is
/// never longer than TCP's least wait before it sends again, since a round trip may have been held up too.
constexpr Duration doubtful_silence(Duration round_trip) {
  return std::min<Duration>(kCloseGrace + round_trip, std::chrono::milliseconds(200));
}
/// After an outage TCP starts again from one segment, so a close comes several round trips behind a backlog.
constexpr Duration close_grace(Duration round_trip) {
  return std::min<Duration>(kCloseGrace + 10 * round_trip, std::chrono::milliseconds(900));
}
/// A server that has missed the versions of this long was out of touch. Its publishers may have given up and
/// written through another, so the writes that waited meanwhile are refused.
inline constexpr Duration kMostLag = std::chrono::seconds(1);
/// The time allowed for each byte on its way to the broadcaster, which is 5 MB a second.
inline constexpr Duration kForwardingForByte = std::chrono::nanoseconds(200);
/// How long a batch waits for room on the air.
inline constexpr Duration kRoomWaitLimit = std::chrono::seconds(1);
/// How long it waits at the broadcaster for any other reason.
inline constexpr Duration kQueueWaitLimit = std::chrono::seconds(3);
/// How long a publisher waits for any receipt.
inline constexpr Duration kReceiptDeadline = std::chrono::seconds(9);

/// Standbys bear this much silence in the log from a broadcaster whose heartbeats still come.
inline constexpr Duration kStallPatience = std::chrono::seconds(1);

/// A broadcaster of which monitors hear nothing for this long hands over. It doubles while handovers do not
/// help. A slow link holds reports for longer, to fill its blocks, and a block with a beacon is long on it.
constexpr Duration least_patience(Duration report_interval) {
  return std::chrono::milliseconds(200) + 6 * report_interval;
}
/// The same where monitors listen to a downlink, which fades.
inline constexpr Duration kFadePatience = std::chrono::seconds(2);
inline constexpr Duration kMostPatience = std::chrono::seconds(8);
/// No batch is committed once the air has gone unheard for this long.
inline constexpr Duration kUnheardLimit = std::chrono::milliseconds(1200);
/// An unheard report is given up once it is this old, and has nearly too much after it to be replayed.
inline constexpr Duration kGiveUpAge = std::chrono::seconds(9);
/// A new broadcaster replays this many reports that were heard already, for terminals that fared worse.
inline constexpr Version kReplayMargin = 4;
/// It replays fewer where they would take more air than this, since every new version waits behind them.
inline constexpr Duration kMostReplayMarginAir = std::chrono::milliseconds(15);

/// A starting server listens this long for another site before it sends, and for up to the second span while
/// it hears its feed's packets but has no certificate for them yet.
inline constexpr Duration kLeastFirstListen = 2 * kTakeoverTimeout;
inline constexpr Duration kMostFirstListen = std::chrono::seconds(4);

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);
/// A peer that has been quiet for longer may be dead.
inline constexpr Duration kHeartbeatFreshness = 5 * kHeartbeatInterval / 2;
/// What a peer said of itself counts for this long.
inline constexpr Duration kHeartbeatLifetime = std::chrono::seconds(1);

static_assert(kHoldLimit + kQueueWaitLimit < kReceiptDeadline, "a refusal arrives before the deadline");
static_assert(kReceiptDeadline < kOnAirDeadline);
static_assert(close_grace(kReceiptDeadline) < kRoomWaitLimit, "the wait alone refuses nobody");
static_assert(kGiveUpAge < kOnAirDeadline, "the broadcaster still holds every report that may be replayed");

static_assert(least_patience(std::chrono::milliseconds(100)) + kTakeoverTimeout < kUnheardLimit,
              "one handover refuses nobody");
static_assert(kHeartbeatFreshness < kTakeoverTimeout, "a dead broadcaster earns no patience");

}  // namespace kestrel::sequencer
