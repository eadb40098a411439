#include "server/broadcast/turn_meter.h"

#include <gtest/gtest.h>

#include <random>

#include "server/broadcast/disk_cursor.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

TEST(TurnMeter, NeverOverstatesTheLongestWaitWhileTheDiskGrowsAndShrinks) {
  std::mt19937_64 random(1);  // NOLINT(cert-*): tests must repeat
  TurnMeter meter;
  std::vector<Duration> aired(5);
  Duration now{};
  for (PageNumber page = 0; now < 24h; page = page + 1 < aired.size() ? page + 1 : 0) {
    now += 1s * (1 + random() % 5);
    ASSERT_LE(meter.longest_wait(now), now - std::ranges::min(aired)) << seconds(now);
    if (random() % 50 == 0) aired.resize(page + 1 + random() % 40, now);
    meter.aired(page, aired.size(), now);
    aired[page] = now;
  }
}

TEST(TurnMeter, MissesAtMostASectorOfASteadyTurnAndGoesOnInASuccessor) {
  constexpr PageNumber kPages = 160;
  TurnMeter meter;
  Duration now{};
  for (PageNumber step = 0; step < 5 * kPages; ++step) {
    if (step % 50 == 0) {
      const TurnMeter::Waits waits = meter.waits(now);
      meter.start(waits, now += 1h);
    }
    meter.aired(step % kPages, kPages, now += 1s);
    if (step < kPages) continue;
    EXPECT_GE(meter.longest_wait(now), 150s);
    EXPECT_LE(meter.longest_wait(now), 160s);
  }
}

TEST(DiskCursor, KnowsOfAWholeTurnThatWasGivenOutInOneMoment) {
  constexpr PageNumber kPages = 3;
  const Instant start(1000s);
  DiskCursor cursor;
  cursor.start(0, start);
  std::size_t given = 0;
  for (const Instant now : {start + 10s, start + 10s + 1ms}) {
    for (; given < 100 && !cursor.has_aired_within(1s, now); ++given) cursor.advance(kPages, now);
  }
  EXPECT_EQ(given, kPages);
}

}  // namespace
}  // namespace kestrel::broadcast
