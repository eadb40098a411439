#include "terminal/core/report_sequence.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

class Sequence : public testing::Test {
 protected:
  Sequence() { sequence.hear({.report_interval = 25ms, .repeat_delay = 2s}, now); }

  void deliver(Version version, std::uint32_t part = 0, std::uint32_t parts = 1) {
    sequence.offer({version, part, parts, as_bytes("report")}, now);
    while (sequence.next()) sequence.advance();
  }

  Instant now{100s};
  ReportSequence sequence{1000};
};

TEST_F(Sequence, StaysInAGapUntilEveryMissedVersionIsCovered) {
  for (const Version version : {1, 2, 5, 3}) deliver(version);
  EXPECT_EQ(sequence.applied(), 3U);
  EXPECT_TRUE(sequence.in_gap(now));
  deliver(4);
  EXPECT_EQ(sequence.applied(), 5U);
  EXPECT_FALSE(sequence.in_gap(now));
}

TEST_F(Sequence, ALargeReportOnItsWayIsNoGap) {
  deliver(1);
  for (std::uint32_t part = 0; part < 4; ++part) {
    EXPECT_FALSE(sequence.in_gap(now += 400ms));
    deliver(2, part, 4);
  }
  EXPECT_EQ(sequence.applied(), 2U);
}

TEST_F(Sequence, ABeaconOrSilenceRevealsALostLastReport) {
  deliver(1);
  EXPECT_TRUE(sequence.in_gap(now + 700ms));
  sequence.hear({.version = 2}, now);
  EXPECT_TRUE(sequence.in_gap(now));
}

TEST_F(Sequence, OldReportsDoNotEndASilence) {
  deliver(1);
  now += 700ms;
  deliver(1);
  EXPECT_TRUE(sequence.in_gap(now));
}

TEST_F(Sequence, WaitsForTheSecondChanceAndNoLonger) {
  deliver(1);
  deliver(3);
  EXPECT_FALSE(sequence.skip_lost(now + 2s));
  EXPECT_TRUE(sequence.skip_lost(now + 3s));
  EXPECT_EQ(sequence.applied(), 2U);
}

TEST_F(Sequence, DoesNotWaitForASecondChanceThatHasPassed) {
  deliver(1);
  now += 10s;
  deliver(400);
  sequence.hear({.version = 400, .report_interval = 25ms, .repeat_delay = 2s}, now += 250ms);
  EXPECT_TRUE(sequence.skip_lost(now));
  EXPECT_EQ(sequence.applied(), 399U);
}

TEST_F(Sequence, WaitsForAReplayThatTheBeaconPromisesButNotForEver) {
  deliver(1);
  now += 10s;
  deliver(400);
  EXPECT_FALSE(sequence.skip_lost(now));
  sequence.hear({.version = 400, .report_interval = 25ms, .repeat_delay = 20s}, now += 250ms);
  EXPECT_FALSE(sequence.skip_lost(now += 8s));
  deliver(2);
  sequence.hear({.report_interval = 25ms, .repeat_delay = 2s}, now);
  EXPECT_FALSE(sequence.skip_lost(now + 1s)) << "the replay has begun";
  sequence.hear({.report_interval = 25ms, .repeat_delay = 60s}, now);
  EXPECT_TRUE(sequence.skip_lost(now + 13s));
}

TEST_F(Sequence, StopsWaitingWhenItsMemoryIsFull) {
  deliver(1);
  for (Version version = 3; version < 30; ++version) deliver(version);
  EXPECT_TRUE(sequence.skip_lost(now));
}

}  // namespace
}  // namespace kestrel::core
