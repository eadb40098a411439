#include "terminal/reception/reload_watch.h"

#include <gtest/gtest.h>

namespace kestrel::core {
namespace {

TEST(ReloadWatch, WaitsOneTurnOnAChannelThatSeldomAirsAPage) {
  const wire::BeaconFrame beacon{.record_count = 20, .disks = {{.period = std::chrono::seconds(27)}}};
  ReloadWatch watch;
  wire::ReceiverCounters counters;
  int second = 0;
  for (; second < 100 && !watch.has_made_up_for(7); ++second) {
    ++counters.blocks;
    if (second % 9 == 5) counters.bulk_bytes += 1000;
    watch.observe(7, counters, beacon, Instant(std::chrono::seconds(second)));
  }
  EXPECT_NEAR(second, 28, 1);
}

TEST(ReloadWatch, WaitsForSomePageUnlessTheChannelIsEmpty) {
  for (const std::uint64_t records : {0, 1}) {
    ReloadWatch watch;
    watch.observe(7, {.blocks = 1}, {.record_count = records}, Instant());
    EXPECT_EQ(watch.has_made_up_for(7), records == 0);
  }
}

}  // namespace
}  // namespace kestrel::core
