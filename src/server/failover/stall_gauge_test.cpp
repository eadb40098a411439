#include "server/failover/stall_gauge.h"

#include <gtest/gtest.h>

namespace kestrel::failover {
namespace {

using namespace std::chrono_literals;

TEST(StallGauge, AFewFaultsLeaveTheTimeoutAlone) {
  StallGauge gauge;
  for (Instant now{1h}; now < Instant(1h + 1min); now += 3s) {
    gauge.note(2s, now);
    EXPECT_EQ(gauge.timeout(300ms), 300ms);
  }
}

TEST(StallGauge, CommonStallsStretchItUntilTheyStop) {
  StallGauge gauge;
  Instant now{1h};
  for (int stall = 0; stall < 5; ++stall) gauge.note(200ms, now += 1s);
  EXPECT_EQ(gauge.timeout(300ms), 600ms);
  for (int stall = 0; stall < 5; ++stall) gauge.note(900ms, now += 1s);
  EXPECT_EQ(gauge.timeout(300ms), StallGauge::kLongestTimeout);
  gauge.note(0ms, now + StallGauge::kMemory);
  EXPECT_EQ(gauge.timeout(300ms), 300ms);
}

}  // namespace
}  // namespace kestrel::failover
