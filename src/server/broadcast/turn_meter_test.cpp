#include "server/broadcast/turn_meter.h"

#include <gtest/gtest.h>

#include <random>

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

TEST(TurnMeter, ASuccessorDoesNotChargeAnOldWaitToANewPage) {
  TurnMeter meter;
  Duration now{};
  for (PageNumber page = 0; page < 2; ++page) meter.aired(page, 2, now += 1s);
  TurnMeter successor;
  successor.start(meter.waits(now), now);
  // The disk has grown, and takeovers keep its new pages from their first turn.
  for (PageNumber step = 0; step < 20; ++step) successor.aired(step % 2, 7, now += 1s);
  EXPECT_LE(successor.longest_wait(now), 2s);
}

}  // namespace
}  // namespace kestrel::broadcast
