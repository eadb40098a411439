#include "terminal/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

constexpr std::size_t kRecords = 20'000;

void tick_prices(Rig& rig) {
  rig.traffic = [&rig] {
    std::vector<Command> commands;
    for (const std::string& key : rig.some_keys(10, kRecords))
      commands.push_back(set_bid(key, static_cast<std::int64_t>(rig.random() % 100'000)));
    return commands;
  };
}

CoreStatus status(const Rig& rig) { return rig.terminal->status(rig.now); }

std::uint64_t passed_over_in(Rig& rig, Duration span) {
  const std::uint64_t before = status(rig).receiver.blocks_passed_over;
  rig.run(span);
  return status(rig).receiver.blocks_passed_over - before;
}

/// A terminal that holds the whole market with room to spare.
class WholeCache : public testing::Test {
 protected:
  void SetUp() override {
    tick_prices(rig);
    rig.run(15s);
    ASSERT_EQ(status(rig).pages_held, status(rig).pages_on_air);
    ASSERT_GT(passed_over_in(rig, 5s), 0U);
  }
  void TearDown() override { EXPECT_EQ(status(rig).contradictions, 0U); }

  Rig rig{loaded_store(kRecords)};
};

TEST_F(WholeCache, PassesOverBulkBlocksAndStillAnswersAtOnce) {
  for (int round = 0; round < 4; ++round) {
    EXPECT_GT(passed_over_in(rig, 5s), 0U);
    EXPECT_TRUE(rig.read({.keys = rig.some_keys(2000, 2 * kRecords)}, 0s)) << rig.pending.reason;
  }
  EXPECT_EQ(status(rig).gaps, 0U);
}

TEST_F(WholeCache, RepairsShortGapsBySecondChances) {
  const std::uint64_t loaded = status(rig).pages_loaded;
  // The shorter ones end before the terminal would call the air silent.
  for (const Duration fade : {300ms, 500ms, 1000ms, 400ms}) {
    const std::uint64_t gaps = status(rig).gaps;
    rig.black_out(fade);
    rig.run(3s);  // With no read open, only the gap can make it listen.
    EXPECT_GT(status(rig).gaps, gaps);
    EXPECT_TRUE(rig.read({.keys = rig.some_keys(2000, kRecords)}, 0s)) << rig.pending.reason;
    EXPECT_GT(passed_over_in(rig, 5s), 0U);
  }
  EXPECT_EQ(status(rig).gaps_abandoned, 0U);
  EXPECT_EQ(status(rig).pages_loaded, loaded);
}

TEST_F(WholeCache, PassesOverNothingUntilItHasRecoveredFromALongGap) {
  rig.black_out(20s);
  const std::uint64_t passed = status(rig).receiver.blocks_passed_over;
  const auto recovered = [&] { return status(rig).gaps_abandoned == 1 && status(rig).pages_suspect == 0; };
  for (const Instant end = rig.now + 20s; rig.now < end && !recovered();) rig.run(5ms);
  ASSERT_TRUE(recovered());
  EXPECT_EQ(status(rig).receiver.blocks_passed_over, passed);
  rig.run(10s);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(2000, kRecords)}, 0s)) << rig.pending.reason;
  EXPECT_GT(passed_over_in(rig, 5s), 0U);
}

TEST_F(WholeCache, PassesOverNothingWhileAPinNeedsOldVersions) {
  const PinId pin = rig.terminal->pin(std::nullopt);
  rig.run(5ms);
  const std::uint64_t passed = status(rig).receiver.blocks_passed_over;
  const auto first = rig.read({.keys = rig.some_keys(100, kRecords), .pin = pin}, 90s);
  ASSERT_TRUE(first) << rig.pending.reason;
  rig.run(1s);
  const Query later{.keys = rig.some_keys(2000, kRecords), .pin = pin};
  ASSERT_FALSE(rig.read(later, 0s)) << "these must come from the air";
  const auto second = rig.read(later, 90s);
  ASSERT_TRUE(second) << rig.pending.reason;
  EXPECT_EQ(second->version, first->version);
  EXPECT_EQ(status(rig).receiver.blocks_passed_over, passed);
  rig.terminal->unpin(pin);
  EXPECT_GT(passed_over_in(rig, 5s), 0U);
}

Store market_of_four_megabytes() {
  StoreBuilder builder(quote_schema());
  std::mt19937_64 random(2);  // NOLINT(cert-*): tests must repeat
  for (std::size_t number = 0; number < kRecords; ++number) {
    std::string name(200, ' ');
    for (char& character : name) character = static_cast<char>(random());
    builder.add({numbered_key(number), std::int64_t{1}, Value(), name});
  }
  return builder.finish();
}

TEST(PartialCache, PassesOverNothingWhetherOrNotTheScheduleCountsOnALargerOne) {
  constexpr std::size_t kCacheBytes = 3'000'000;
  for (const std::size_t counted_on : {kCacheBytes, 4 * kCacheBytes}) {
    Rig rig(market_of_four_megabytes(), counted_on, 8'000'000);
    rig.settings.cache_bytes = kCacheBytes;
    rig.power_on();
    tick_prices(rig);
    rig.run(20s);
    rig.run(3 * status(rig).cycle);
    EXPECT_LT(status(rig).pages_held, status(rig).pages_on_air);
    EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 60s)) << rig.pending.reason;
    EXPECT_EQ(status(rig).receiver.blocks_passed_over, 0U) << counted_on;
  }
}

}  // namespace
}  // namespace kestrel::terminal_testing
