#include "server/failover/link_health.h"

#include <gtest/gtest.h>

#include "server/sequencer/timing.h"

namespace kestrel::failover {
namespace {

using namespace std::chrono_literals;

constexpr Instant kStart{1h};

TEST(ReportTally, CountsOnlyWholeReportsWithNoHoleBefore) {
  sequencer::ReportTally tally;
  const auto receive = [&](Version version, Section section, std::uint32_t at, std::uint32_t size) {
    tally.receive({.section = section, .version = version, .size = size, .at = at, .bytes = as_bytes("x")});
  };
  for (const Section section : kSections) {
    receive(2, section, 0, 1);
    tally.receive(section, 4);
  }
  receive(1, kFirstSection, 0, 1);
  EXPECT_EQ(tally.watermark().heard, 0) << "a section is missing";
  receive(1, kOtherSection, 1, 2);
  receive(1, kOtherSection, 1, 2);
  EXPECT_EQ(tally.watermark().heard, 0) << "a part is missing";
  receive(1, kOtherSection, 0, 2);
  EXPECT_EQ(tally.watermark().heard, 2);
  tally.merge({3, 0});
  EXPECT_EQ(tally.watermark(), (sequencer::DeliveryWatermark{4, 0}));
}

TEST(ReportTally, AwaitsTheWholeReplayOfAReportThatOneStreamHasGivenUp) {
  sequencer::ReportTally tally;
  const auto replay = [&](Section section) {
    tally.receive({.section = section, .version = 1, .size = 1, .bytes = as_bytes("x")});
  };
  tally.receive(kOtherSection, 1);
  replay(kFirstSection);
  EXPECT_EQ(tally.watermark().heard, 0);
  replay(kOtherSection);
  EXPECT_EQ(tally.watermark().heard, 1);
}

TEST(LinkHealth, ReplaysFewerOfTheReportsThatWereHeardTheLargerTheyAre) {
  for (const auto& [air_time, after] : {std::pair{1ms, 6}, {6ms, 8}, {100ms, 9}}) {
    LinkHealth link({});
    for (Version version = 1; version <= 12; ++version)
      link.committed({.version = version, .air_time = air_time}, true, kStart);
    link.heard({10, 0}, 10, kStart);
    EXPECT_EQ(link.replay_after(10), after);
  }
}

TEST(ReportTally, AReplayClosesAHoleHoweverManyReportsWaitBehindIt) {
  sequencer::ReportTally tally;
  const auto air_from = [&](Version first) {
    for (Version version = first; version <= kReplayableVersions; ++version) {
      for (const Section section : kSections) {
        for (const std::uint32_t at : {0, 1})
          tally.receive(
              {.section = section, .version = version, .size = 2, .at = at, .bytes = as_bytes("x")});
      }
    }
  };
  air_from(2);
  EXPECT_EQ(tally.watermark().heard, 0);
  air_from(1);
  EXPECT_EQ(tally.watermark().heard, kReplayableVersions);
}

using Verdict = LinkHealth::Verdict;

/// A report commits every 25 ms, and monitors hear each after `delay`.
class LinkHealthTest : public testing::Test {
 protected:
  Verdict commit() {
    link.committed({.version = ++version}, true, now += 25ms);
    return link.judge(25ms, now);
  }
  void hear_for_a_while(Duration delay) {
    for (int count = 0; count < 100; ++count) {
      commit();
      heard = version - std::min<Version>(version, delay / 25ms);
      link.heard({heard, 0}, heard, now);
    }
  }
  /// Gives the time until the first verdict that is not to carry on.
  Duration wait_for(Verdict wanted, bool hearing_beyond_a_hole) {
    const Instant began = now;
    Verdict verdict = Verdict::kCarryOn;
    while (verdict == Verdict::kCarryOn && now < began + 1min) {
      verdict = commit();
      if (hearing_beyond_a_hole) link.heard({heard, 0}, version, now);
    }
    EXPECT_EQ(verdict, wanted);
    return now - began;
  }

  LinkHealth link{0s};
  Instant now = kStart;
  Version version = 0;
  Version heard = 0;
};

TEST_F(LinkHealthTest, SilenceBesideTheServersSoonEndsInAHandover) {
  hear_for_a_while(25ms);
  EXPECT_EQ(wait_for(Verdict::kUnheard, false), 400ms);
}

TEST_F(LinkHealthTest, MonitorsThatProveDistantAreAllowedAFade) {
  hear_for_a_while(25ms);
  hear_for_a_while(275ms);
  EXPECT_EQ(wait_for(Verdict::kUnheard, false), sequencer::kFadePatience + 50ms);
}

TEST_F(LinkHealthTest, AHoleIsReplayedUntilThatProvesUseless) {
  hear_for_a_while(25ms);
  for (int replay = 0; replay < 9; ++replay) EXPECT_EQ(wait_for(Verdict::kReplay, true), 250ms);
  wait_for(Verdict::kStuck, true);
}

TEST_F(LinkHealthTest, ALargeReportThatReplaysDoNotBringIsLeftToAnotherServerInTime) {
  for (const Duration air_time : {250ms, 350ms, 500ms, 700ms, 900ms, 1300ms, 2000ms}) {
    SCOPED_TRACE(seconds(air_time));
    hear_for_a_while(275ms);
    link.heard({heard = version, 0}, version, now);
    link.committed({.version = ++version, .air_time = air_time}, true, now);
    const Instant missed = now;
    while (commit() <= Verdict::kReplay) {
      ASSERT_LT(seconds(now - missed + 1s + air_time * 4 / 3), seconds(kOnAirDeadline))
          << "a successor would be late";
      link.heard({heard, 0}, version, now);
    }
    link.epoch_began();
    link.sending_from(now);
    wait_for(Verdict::kReplay, true);
  }
}

TEST_F(LinkHealthTest, ASmallReportThatReplaysDoNotBringIsLeftToAnotherServerInTime) {
  hear_for_a_while(275ms);
  link.heard({heard = version, 0}, version, now);
  const Instant missed = now;
  while (now < missed + 4s) wait_for(Verdict::kReplay, true);
  // A replay of a backlog brings the monitors nothing new for seconds.
  wait_for(Verdict::kStuck, false);
  EXPECT_LE(now - missed, 6100ms);
  link.sending_from(now);
  wait_for(Verdict::kReplay, true);
}

TEST_F(LinkHealthTest, BacksOffUntilSomebodyIsHeard) {
  const auto patience = [&] {
    link.sending_from(now);
    return wait_for(Verdict::kUnheard, false) - 25ms;
  };
  hear_for_a_while(0ms);
  link.epoch_began();
  link.epoch_began();
  EXPECT_EQ(patience(), 725ms);
  for (int epoch = 0; epoch < 100; ++epoch) link.epoch_began();
  link.heard({heard + 1, heard + 1}, 0, now);
  EXPECT_EQ(patience(), sequencer::kMostPatience) << "giving up is no progress";
  link.heard({heard + 2, heard + 1}, 0, now);
  EXPECT_EQ(patience(), 350ms);
}

TEST(LinkHealth, AllowsForTheLinkAndForALargeReport) {
  LinkHealth link(270ms);
  link.committed({.version = 1, .air_time = 1s}, true, kStart);
  EXPECT_EQ(link.unheard_for(kStart + 3s), 0s);
  EXPECT_EQ(link.unheard_for(kStart + 4270ms), 1s);
  link.heard({1, 0}, 1, kStart + 5s);
  EXPECT_EQ(link.unheard_for(kStart + 1min), 0s);
}

TEST(LinkHealth, GivesUpOnlyWhatIsBothOldAndCrowdedOut) {
  LinkHealth link(0s);
  Version version = 0;
  while (version < 100) link.committed({.version = ++version}, true, kStart);
  EXPECT_EQ(link.too_old(FeedTime(1h)), 0);
  while (version < kReplayableVersions) link.committed({.version = ++version}, true, kStart);
  EXPECT_EQ(link.too_old(FeedTime(1s)), 0);
  EXPECT_GT(link.too_old(FeedTime(sequencer::kGiveUpAge)), 100);

  LinkHealth large(0s);
  large.committed({.version = 1}, true, kStart);
  large.committed({.version = 2, .time = FeedTime(1h), .bytes = kReplayableBytes}, true, kStart);
  EXPECT_EQ(large.too_old(FeedTime(1h)), 1);
}

}  // namespace
}  // namespace kestrel::failover
