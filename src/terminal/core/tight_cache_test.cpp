// Watches on prefixes, in a cache that several channels share and that has no room to spare.
#include "terminal/core/test_channel_rig.h"

namespace kestrel::terminal_testing {
namespace {

/// Why a watch that was not refused waited for 2 s while keys came and went, or nothing.
std::string setback_of_watches_in(std::size_t cache_bytes) {
  ChannelRig rig(3000, 200);
  for (ChannelRig::Carrier& carrier : rig.carriers) carrier.loss = 0;
  rig.settings.cache_bytes = cache_bytes;
  rig.power_on();
  std::vector<core::ReadId> watches;
  for (const char letter : ChannelRig::kLetters)
    watches.push_back(rig.terminal->open({.prefix = std::string{letter, ':'}, .limit = 100, .watch = true}));
  const auto is_refused = [&](core::ReadId watch) { return rig.terminal->is_refused(watch); };
  for (const core::ReadId watch : watches) {
    if (!rig.await(watch, 60s) && !is_refused(watch)) return rig.pending.reason;
  }
  rig.run(10s);
  for (std::size_t step = 0; step < 200; ++step) {
    const std::string key = ChannelRig::key(ChannelRig::kLetters[step % 5], 3 + step * 7 % 150);
    rig.commit({step % 3 == 0 ? store_testing::delete_key(key) : set_bid(key, 1)});
    rig.run(50ms);
    for (const core::ReadId watch : watches) {
      if (!rig.await(watch, 2s) && !is_refused(watch)) return rig.pending.reason;
    }
  }
  return 2 * std::ranges::count_if(watches, is_refused) > std::ssize(watches) ? "most were refused" : "";
}

TEST(TightCache, KeepsAWatchLiveOrRefusesIt) {
  ASSERT_EQ(setback_of_watches_in(1'200'000), "");
  // The watches only just fit these.
  for (std::size_t bytes = 850'000; bytes >= 650'000; bytes -= 25'000)
    EXPECT_EQ(setback_of_watches_in(bytes), "") << bytes;
}

}  // namespace
}  // namespace kestrel::terminal_testing
