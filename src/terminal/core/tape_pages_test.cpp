// What a cache that is far smaller than a tape keeps for the tape's follower.
#include "base/record/tape.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

struct Following {
  std::size_t cache_bytes;
  bool beside_a_stalled_one;
  std::uint64_t from, to;
  int steps_in_a_cycle;
};

void expect_entries_in_hand(const Following& following) {
  std::mt19937_64 random(2);  // NOLINT(cert-*): tests must repeat
  store::StoreBuilder builder(quote_schema());
  for (std::uint64_t number = 1; number <= 40'000; ++number)
    builder.add({entry_key("tape:A", {1, number}), std::int64_t{1}, Value(), noise(random, 60)});
  Rig rig(builder.finish(), following.cache_bytes);
  rig.loss = 0;
  const auto watch_after = [&](std::uint64_t number) {
    return rig.terminal->open({.prefix = entry_prefix("tape:A"),
                               .limit = 100,
                               .after = entry_key("tape:A", {1, number}),
                               .watch = true});
  };
  if (following.beside_a_stalled_one) {
    ASSERT_TRUE(rig.await(watch_after(100), 60s)) << rig.pending.reason;
  }
  core::ReadId watch = watch_after(following.from);
  ASSERT_TRUE(rig.await(watch, 60s)) << rig.pending.reason;
  rig.run(2 * rig.status().cycle);
  for (std::uint64_t number = following.from + 100; number < following.to; number += 100) {
    const core::ReadId next = watch_after(number);
    ASSERT_TRUE(rig.await(next, 0s)) << number << " " << rig.pending.reason;
    rig.terminal->close(std::exchange(watch, next));
    EXPECT_LE(rig.status().cache_bytes, rig.settings.cache_bytes);
    rig.run(rig.status().cycle / following.steps_in_a_cycle);
  }
}

TEST(TapeBeyondTheCache, HasTheEntriesAheadOfAFollowerInHandAfterATurn) {
  expect_entries_in_hand({.cache_bytes = 1'000'000,
                          .beside_a_stalled_one = true,
                          .from = 25'000,
                          .to = 25'900,
                          .steps_in_a_cycle = 6});
}

TEST(TapeBeyondTheCache, KeepsUpWithALoneFollowerInASmallerCache) {
  expect_entries_in_hand({.cache_bytes = 700'000,
                          .beside_a_stalled_one = false,
                          .from = 5000,
                          .to = 6500,
                          .steps_in_a_cycle = 10});
}

}  // namespace
}  // namespace kestrel::terminal_testing
