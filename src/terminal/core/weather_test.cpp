// A broadcaster and a terminal under fades and heavy loss.
#include <gmock/gmock.h>

#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

// Disks that turn freely promise less: a report may leave one before it has come round again.
TEST(PacedLoops, MendAGapWithoutReloading) {
  Rig rig(loaded_store(kRecords));
  rig.broadcaster.change_settings({.rate_bits_per_second = 4'000'000,
                                   .terminal_cache_bytes = 4'000'000,
                                   .repair = broadcast::AirSettings::Repair::kPacedLoops});
  tick_prices(rig);
  rig.run(15s);
  rig.black_out(1s);
  rig.run(100ms);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 3s));
  EXPECT_EQ(rig.status().gaps_abandoned, 0U);
}

}  // namespace
}  // namespace kestrel::terminal_testing
