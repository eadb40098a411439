// What a cache that is far smaller than a tape keeps for the tape's follower.
#include "base/record/tape.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

TEST(TapeBeyondTheCache, HasTheEntriesAheadOfAFollowerInHandAfterATurn) {
  std::mt19937_64 random(2);  // NOLINT(cert-*): tests must repeat
  store::StoreBuilder builder(quote_schema());
  for (std::uint64_t number = 1; number <= 40'000; ++number)
    builder.add({entry_key("tape:A", {1, number}), std::int64_t{1}, Value(), noise(random, 60)});
  Rig rig(builder.finish(), 1'000'000);
  rig.loss = 0;
  const auto watch_after = [&](std::uint64_t number) {
    return rig.terminal->open({.prefix = entry_prefix("tape:A"),
                               .limit = 100,
                               .after = entry_key("tape:A", {1, number}),
                               .watch = true});
  };
  const core::ReadId stalled = watch_after(100);
  ASSERT_TRUE(rig.await(stalled, 60s)) << rig.pending.reason;
  core::ReadId watch = watch_after(25'000);
  ASSERT_TRUE(rig.await(watch, 60s)) << rig.pending.reason;
  rig.run(2 * rig.status().cycle);
  for (std::uint64_t number = 25'100; number < 25'900; number += 100, rig.run(rig.status().cycle / 6)) {
    const core::ReadId next = watch_after(number);
    ASSERT_TRUE(rig.await(next, 0s)) << number << " " << rig.pending.reason;
    rig.terminal->close(std::exchange(watch, next));
    EXPECT_LE(rig.status().cache_bytes, rig.settings.cache_bytes);
  }
}

}  // namespace
}  // namespace kestrel::terminal_testing
