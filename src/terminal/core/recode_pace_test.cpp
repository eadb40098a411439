#include "terminal/core/recode_pace.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

using namespace std::chrono_literals;

/// In a minute of steps 25 ms apart.
int batches_if_each_takes(Duration span) {
  RecodePace pace;
  int batches = 0;
  for (Instant now{1h}; now < Instant{1h + 60s}; now += 25ms) {
    pace.observe(now);
    if (!pace.take_turn(now)) continue;
    pace.began_batch(now);
    pace.observe(now);
    now += span;
    ++batches;
  }
  return batches;
}

TEST(RecodePace, QuickBatchesKeepTheirInterval) { EXPECT_EQ(batches_if_each_takes(50ms), 300); }

TEST(RecodePace, AStarvedTerminalSpendsLittleOfItsTimeOnThem) {
  EXPECT_LE(batches_if_each_takes(500ms), 6);
  EXPECT_GE(batches_if_each_takes(10s), 2);
}

}  // namespace
}  // namespace kestrel::core
