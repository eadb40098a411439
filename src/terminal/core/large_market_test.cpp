// A market so large for its link that a turn of the uncached disk takes minutes.
#include <algorithm>

#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

constexpr std::size_t kManyRecords = 150'000;

store::Store store_with_long_names() {
  store::StoreBuilder builder(quote_schema());
  std::mt19937_64 random(3);  // NOLINT(cert-*): tests must repeat
  std::string name(120, ' ');
  for (std::size_t number = 0; number < kManyRecords; ++number) {
    std::ranges::generate(name, [&] { return static_cast<char>(random()); });
    builder.add({numbered_key(number), static_cast<std::int64_t>(random()), Value(), name});
  }
  return builder.finish();
}

TEST(LargeMarket, PricesThatTheCacheCannotHoldDoNotWaitForWholeRecords) {
  Rig rig(store_with_long_names(), 1, 1'000'000);
  rig.loss = 0;
  rig.run(10s);
  const Duration cycle = std::ranges::max(rig.broadcaster.status().disks, {}, &wire::DiskPlan::period).period;
  ASSERT_GT(cycle, 160s);
  // One turn for the keys and one for the prices, or for the records.
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kManyRecords), .fields = {{"bid"}}}, 120s));
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kManyRecords)}, 60s + cycle * 11 / 10));
}

}  // namespace
}  // namespace kestrel::terminal_testing
