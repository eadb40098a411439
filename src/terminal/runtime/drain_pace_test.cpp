#include "terminal/runtime/drain_pace.h"

#include <gmock/gmock.h>

namespace kestrel::runtime {
namespace {

using namespace std::chrono_literals;

/// Drains as the pace says for a minute, and gives the most packets that were ever waiting.
double follow(DrainPace& pace, Instant& now, double packets_a_second) {
  double most = 0;
  for (const Instant end = now + 60s; now < end;) {
    const Duration pause = pace.pause(Awaited::kNothing, {}, now);
    now += pause;
    most = std::max(most, packets_a_second * seconds(pause));
    pace.drained(static_cast<std::size_t>(packets_a_second * seconds(pause)), now);
  }
  return most;
}

TEST(DrainPace, NeverLetsTheSourceFillEvenAfterAFade) {
  for (const std::size_t capacity : {97, 500, 2000}) {
    for (const double rate : {400, 3500, 10'000}) {
      DrainPace pace(capacity);
      Instant now(1h);
      EXPECT_LT(follow(pace, now, rate), static_cast<double>(capacity) * 0.6);
      follow(pace, now, 0);
      EXPECT_LT(follow(pace, now, rate), static_cast<double>(capacity) * 0.6);
    }
  }
}

TEST(DrainPace, LeavesMostOfTheSourceFreeOnAGigabitLinkFromTheStart) {
  DrainPace pace(3600);
  Instant now(1h);
  EXPECT_LT(follow(pace, now, 85'000), 3600 / 3);
}

TEST(DrainPace, BoundsHowOftenReportsWakeTheReceiver) {
  DrainPace pace(2000);
  EXPECT_EQ(pace.least_pause(10us), 500us);
  EXPECT_EQ(pace.least_pause(1ms), 6ms);
  for (int wake = 0; wake < 100; ++wake) pace.woke(20ms);
  EXPECT_GT(pace.least_pause(10us), 100ms);
}

TEST(DrainPace, SleepsLongOnlyWithASourceThatSaysItHasRoom) {
  DrainPace roomy(2000);
  DrainPace unknown(0);
  Instant now(1h);
  follow(roomy, now, 3500);
  follow(unknown, now, 10);
  EXPECT_EQ(roomy.pause(Awaited::kNothing, {}, now), 250ms);
  EXPECT_LT(unknown.pause(Awaited::kNothing, {}, now), 30ms);
}

TEST(DrainPace, LeavesPagesLongerOnlyWhereTheyFitAndNobodyWaits) {
  DrainPace pace(2000);
  Instant now(1h);
  follow(pace, now, 3500);
  EXPECT_LT(seconds(pace.pause_for_pages(Awaited::kNothing)) * 3500, 2000 * 0.6);
  pace.set_capacity(5000);
  EXPECT_GT(pace.pause_for_pages(Awaited::kNothing), 2 * pace.longest_pause());
  EXPECT_LT(pace.pause_for_pages(Awaited::kPages), pace.longest_pause());
}

TEST(DrainPace, FindsAnAwaitedVersionSoonAfterItComes) {
  DrainPace pace(2000);
  Instant due(1h);
  follow(pace, due, 3500);
  for (const Duration delay : {0ms, 1ms, 3ms, 9ms, 600ms}) {
    Instant now = due - 23ms;
    while (now < due + delay) now += pace.pause(Awaited::kVersion, due, now);
    EXPECT_LE(now - due - delay, std::clamp<Duration>(2 * delay, 3ms, 28ms));
  }
}

TEST(DrainPace, WakesLessOftenOnlyWhileTheProcessorIsShort) {
  DrainPace pace(100'000);
  Instant now(1h);
  follow(pace, now, 3500);
  const auto pause_after = [&](Duration lateness) {
    for (int wake = 0; wake < 100; ++wake) pace.woke(lateness);
    return pace.pause(Awaited::kVersion, now + 20ms, now);
  };
  EXPECT_EQ(pause_after(50ms), pace.longest_pause());
  EXPECT_TRUE(pace.wakes_late());
  EXPECT_GT(pace.pause_for_pages(Awaited::kPages), pace.longest_pause());
  EXPECT_EQ(pause_after(1ms), 23ms);
  EXPECT_FALSE(pace.wakes_late());
}

TEST(DrainPace, WaitsForTheTimerOnlyWhileLargeVersionsKeepTheFullInterval) {
  DrainPace pace(2000);
  Instant now(1h);
  Version version = 1;
  const auto look_after = [&](Duration gap, std::size_t packets) {
    for (const Instant end = now + 3s; now < end;) pace.heard(packets, ++version, now += gap);
    return pace.steady_look(now + 25ms, now);
  };
  EXPECT_EQ(look_after(5ms, 10), std::nullopt);
  EXPECT_EQ(look_after(25ms, 3), std::nullopt);
  const std::optional<Instant> look = look_after(25ms, 10);
  EXPECT_EQ(look, now + 26ms);
  EXPECT_EQ(pace.steady_look(now - 1ms, now), std::nullopt) << "a late version wakes it as it comes";
}

TEST(DrainPace, LacksASpareCoreLongBeforeItWakesLate) {
  DrainPace pace(2000);
  for (int wake = 0; wake < 100; ++wake) pace.woke(3ms);
  EXPECT_TRUE(pace.lacks_spare_core());
  EXPECT_FALSE(pace.wakes_late());
  for (int wake = 0; wake < 100; ++wake) pace.woke(200us);
  EXPECT_FALSE(pace.lacks_spare_core());
}

}  // namespace
}  // namespace kestrel::runtime
