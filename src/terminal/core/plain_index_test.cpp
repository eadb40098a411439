// Reads from a cache that has room for the plain index. The rig checks every answer.
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

class PlainIndexTest : public testing::Test {
 public:
  explicit PlainIndexTest(store::Store market = loaded_store(kRecords)) : rig(std::move(market)) {
    rig.settings.for_each = [this](std::size_t count, const auto& task) {
      tasks_ += count;
      one_by_one(count, task);
    };
    rig.loss = 0;
    rig.power_on();
    tick_prices(rig, 50);
    rig.run(8s);
  }

  /// Reads prices, of absent keys too. Returns whether that took no decoding.
  bool reads_plainly(std::optional<core::PinId> pin = std::nullopt) {
    const core::Query query{
        .keys = rig.some_keys(1000, kRecords + 500), .fields = {{"ask", "bid"}}, .pin = pin};
    tasks_ = 0;
    EXPECT_TRUE(rig.read(query, 30s)) << rig.pending.reason;
    return tasks_ == 0;
  }

  Rig rig;

 private:
  std::size_t tasks_ = 0;
};

TEST_F(PlainIndexTest, FollowsPricesAndServesWholeRecordsToo) {
  for (int round = 0; round < 10; ++round) {
    rig.run(300ms);
    EXPECT_TRUE(reads_plainly());
    EXPECT_TRUE(rig.read({.keys = rig.some_keys(100, kRecords + 500)}, 5s));
  }
}

TEST_F(PlainIndexTest, FollowsListingsRemovalsSplitsAndMerges) {
  churn(rig);
  for (int round = 0; round < 30; ++round) {
    rig.run(500ms);
    reads_plainly();
  }
  rig.traffic = [] { return std::vector<Command>(); };
  rig.run(1s);
  EXPECT_TRUE(reads_plainly());
}

TEST_F(PlainIndexTest, IsMadeAfreshAfterVersionsWereMissed) {
  churn(rig);
  rig.black_out(10s);
  rig.traffic = [] { return std::vector<Command>(); };
  rig.black_out(2 * kLongestRepairWindow);
  rig.run(10s);
  ASSERT_GT(rig.status().gaps_abandoned, 0);
  EXPECT_TRUE(reads_plainly());
}

TEST_F(PlainIndexTest, IsKeptThroughAGapThatIsRepaired) {
  rig.black_out(1s);
  rig.run_until([&] { return rig.status().condition == core::Condition::kLive; });
  ASSERT_EQ(rig.status().gaps_abandoned, 0);
  EXPECT_TRUE(reads_plainly());
}

TEST_F(PlainIndexTest, DoesNotServeASnapshotOfAnEarlierVersion) {
  const core::PinId pin = rig.pin();
  EXPECT_TRUE(reads_plainly(pin));
  std::vector<Command> commands;
  for (std::size_t number = 0; number < kRecords; number += 20) {
    commands.push_back(delete_key(numbered_key(number)));
    commands.push_back(set_bid(numbered_key(number + 1), 7));
  }
  rig.commit_now(commands);
  rig.run(500ms);
  EXPECT_FALSE(reads_plainly(pin));
}

TEST_F(PlainIndexTest, GoesOnWhenTheSchemaGrows) {
  const FieldIndex added = rig.add_field("yield");
  std::vector<Command> commands;
  for (std::size_t number = kRecords - 400; number < kRecords + 10; ++number)
    commands.push_back(
        {Command::Kind::kSet, numbered_key(number), {{kAsk, std::int64_t{3}}, {added, std::int64_t{5}}}});
  rig.commit_now(commands);
  rig.run(3s);
  EXPECT_TRUE(reads_plainly());
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords + 10), .fields = {{"yield", "ask"}}}, 10s));
}

TEST_F(PlainIndexTest, GoesWhileNobodyReadsAndComesBack) {
  rig.traffic = [] { return std::vector<Command>(); };
  rig.run(1s);
  // The link is left out, since only the terminal's own timer is at stake.
  rig.terminal->advance(rig.now += 11min);
  rig.run(10s);
  EXPECT_FALSE(reads_plainly());
  rig.run(2s);
  EXPECT_TRUE(reads_plainly());
}

class PlainIndexNearTheLimit : public PlainIndexTest {
 public:
  PlainIndexNearTheLimit() : PlainIndexTest(noisy_store(kRecords, 80)) {}
};

TEST_F(PlainIndexNearTheLimit, GivesWayToWatchesBeforeAnyPageDoesAndComesBack) {
  rig.run_until([&] { return rig.status().pages_held == rig.status().pages_on_air && reads_plainly(); }, 1s);
  std::vector<core::ReadId> watches;
  do {
    watches.push_back(rig.terminal->open({.keys = rig.some_keys(200, kRecords), .watch = true}));
    ASSERT_TRUE(rig.await(watches.back(), 1s));
    rig.run(25ms);
    ASSERT_LE(rig.status().cache_bytes, rig.settings.cache_bytes);
    ASSERT_EQ(rig.status().pages_held, rig.status().pages_on_air);
  } while (reads_plainly());
  EXPECT_GT(rig.status().cache_bytes, rig.settings.cache_bytes * 9 / 10);
  for (const core::ReadId watch : watches) rig.terminal->close(watch);
  rig.run(6s);
  EXPECT_TRUE(reads_plainly());
}

class NamesAmongPrices : public PlainIndexTest {
 public:
  /// Every other page has too many names for the index to hold.
  static store::Store market() {
    Schema schema = quote_schema();
    schema.groups = {{kKeyField}, {kBid, kAsk, kName}};
    store::StoreBuilder builder(schema);
    for (std::size_t number = 0; number < kRecords; ++number) {
      builder.add({numbered_key(number), std::int64_t{1}, Value(),
                   std::to_string(number / kLoadedSlotsPerPage % 2 * number)});
    }
    return builder.finish();
  }
  NamesAmongPrices() : PlainIndexTest(market()) {}
};

TEST_F(NamesAmongPrices, AreReadFromTheIndexAndThePagesTogether) {
  rename_too(rig, 5, 4);
  for (int round = 0; round < 10; ++round) {
    rig.run(500ms);
    EXPECT_TRUE(rig.read({.keys = rig.some_keys(1000, kRecords)}, 5s));
  }
}

}  // namespace
}  // namespace kestrel::terminal_testing
