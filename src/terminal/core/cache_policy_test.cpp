// What a terminal keeps when memory is short, when pages miss their airings, and when they come in slices.
#include "terminal/cache/heard_disks.h"
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

core::Query some_bids(Rig& rig) { return {.keys = rig.some_keys(500, kRecords), .fields = {{"bid"}}}; }

void run_within_cache(Rig& rig, Duration span) {
  for (const Instant end = rig.now + span; rig.now < end;) {
    rig.run(5ms);
    ASSERT_LE(rig.status().cache_bytes, rig.settings.cache_bytes);
  }
}

void miss_every_page(Rig& rig) {
  rig.drops = [](ByteView datagram) { return wire::traffic_of(datagram) == wire::Traffic::kBulk; };
}

TEST(CachePolicy, ASmallerCacheThanPlannedKeepsPricesAndGivesUpNames) {
  Rig rig(noisy_store(kRecords, 100), 4'000'000);
  rig.settings.cache_bytes = 1'000'000;
  rig.power_on();
  tick_prices(rig);
  run_within_cache(rig, 30s);
  EXPECT_LT(rig.status().pages_held, rig.status().pages_on_air);
  EXPECT_GT(rig.status().page_bytes, rig.settings.cache_bytes / 3);
  EXPECT_TRUE(rig.read(some_bids(rig), 0s));
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 3 * rig.status().cycle));
}

TEST(CachePolicy, TheLeastCacheAnswersUnderHeavyTraffic) {
  Rig rig(noisy_store(kRecords, 100), 256'000, 2'000'000);
  churn(rig);
  rename_too(rig, 20, 100);
  run_within_cache(rig, 20s);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(200, kRecords)}, 4 * rig.status().cycle)) << rig.pending.reason;
}

TEST(CachePolicy, TheLatestReportsMakeWayForALargeWatch) {
  Rig rig(noisy_store(kRecords, 150), 800'000);
  rig.terminal->open({.keys = rig.some_keys(1000, kRecords), .watch = true});
  rig.run(30s);
  tick_prices(rig, 1000);
  rename_too(rig, 80, 150);
  run_within_cache(rig, 10s);
  EXPECT_GT(rig.status().cache_bytes, rig.settings.cache_bytes / 10 * 9);
}

TEST(CachePolicy, ALargeReadEvictsNothing) {
  Rig rig(noisy_store(kRecords, 100), 3'000'000);
  tick_prices(rig);
  rig.run(40s);
  ASSERT_GT(rig.status().cache_bytes, 2'000'000U);
  const std::size_t held = rig.status().pages_held;
  ASSERT_TRUE(rig.read({.keys = rig.some_keys(7000, kRecords), .fields = {{"bid"}}}, 0s))
      << rig.pending.reason;
  run_within_cache(rig, 100ms);
  EXPECT_GE(rig.status().pages_held, held);
}

// The reports that go by take several times the cache, so the pages last only by being coded afresh.
TEST(CachePolicy, PagesThatNeverAirAgainAreRecodedAndStayCurrent) {
  Rig rig(noisy_store(kRecords, 100), 3'600'000);
  rig.loss = 0;
  rig.run(30s);
  ASSERT_EQ(rig.status().pages_held, rig.status().pages_on_air);
  miss_every_page(rig);
  tick_prices(rig);
  rename_too(rig, 30, 100);
  for (int round = 0; round < 10; ++round) {
    run_within_cache(rig, 8s);
    ASSERT_EQ(rig.status().pages_held, rig.status().pages_on_air) << round;
    ASSERT_TRUE(rig.read({.keys = rig.some_keys(300, kRecords)}, 100ms)) << round;
  }
}

TEST(CachePolicy, PagesThatNeverAirAgainFollowSplitsAndMerges) {
  Rig rig(loaded_store(kRecords / 2, 2));
  rig.loss = 0;
  rig.run(10s);
  miss_every_page(rig);
  churn(rig);
  for (int round = 0; round < 12; ++round) {
    run_within_cache(rig, 5s);
    ASSERT_TRUE(rig.read({.keys = rig.some_keys(1000, kRecords)}, 100ms)) << round;
  }
  EXPECT_TRUE(rig.read({.prefix = "K0001", .limit = 5000}, 100ms));
}

TEST(CachePolicy, AFirstReadWaitsInProportionToWhatDoesNotFit) {
  for (const std::size_t cache_bytes : {3'000'000, 2'400'000, 1'600'000}) {
    Rig rig(noisy_store(kRecords, 150), cache_bytes);
    tick_prices(rig);
    rig.run(20s);
    const wire::DiskPlan names = rig.broadcaster.status().disks.at(2);
    for (int round = 0; round < 5; ++round, rig.run(1700ms)) {
      const double missing =
          1 - static_cast<double>(rig.status().page_bytes) / static_cast<double>(names.bytes);
      const Instant asked = rig.now;
      ASSERT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 30s));
      EXPECT_NEAR(seconds(rig.now - asked), missing * seconds(names.period), 0.8) << cache_bytes;
    }
  }
}

TEST(CachePolicy, AGroupWhoseFrameIsLateCostsTheOthersNoPage) {
  Rig rig(noisy_store(kRecords, 150), 3'000'000);
  const FieldIndex lot = rig.add_field("lot");
  std::vector<Command> lots;
  for (std::size_t number = 0; number < kRecords; ++number)
    lots.push_back({Command::Kind::kSet, numbered_key(number), {{lot, static_cast<std::int64_t>(number)}}});
  rig.commit_now(std::move(lots));
  tick_prices(rig);
  rig.run(30s);
  const Duration turn = rig.broadcaster.status().disks.at(2).period;
  for (int round = 0; round < 10; ++round, rig.run(1700ms))
    EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, turn / 2)) << round;
}

TEST(CachePolicy, EvictionStartsBeyondAPageThatOnlySomeGroupsHaveHeard) {
  core::HeardDisks disks;
  const GroupSet groups = only(2) | only(3);
  wire::BeaconFrame beacon;
  beacon.page_count = 100;
  beacon.disks.push_back({.kind = wire::DiskPlan::Kind::kPages, .groups = groups, .period = 10s});
  disks.hear(beacon);
  for (PageNumber turn = 0; turn < 200; ++turn) {
    const PageNumber page = turn % 100;
    for (const GroupIndex group : {2, 3}) {
      if (turn % 7 != group) disks.hear(wire::PageFrame{.version = turn + 1U, .page = page, .group = group});
    }
    ASSERT_EQ(disks.next_page_of_any(groups), page + 1) << turn;
  }
}

/// A market that fits, until a burst of updates brings more reports than there is room for.
std::size_t fewest_pages_in_a_burst(const Executor& background) {
  Rig rig(noisy_store(kRecords, 150), 4'400'000);
  rig.settings.background = background;
  rig.power_on();
  rig.run(20s);
  rename_too(rig, 150, 150);
  std::size_t fewest = rig.status().pages_held;
  for (int round = 0; round < 30; ++round) {
    run_within_cache(rig, 500ms);
    fewest = std::min(fewest, rig.status().pages_held);
    EXPECT_TRUE(rig.read(some_bids(rig), 200ms));
  }
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 2 * rig.status().cycle));
  return fewest;
}

TEST(CachePolicy, ABurstEvictsPagesOnlyIfThereIsNoTimeToRecodeThem) {
  const std::size_t all = Rig(noisy_store(kRecords, 150)).store.page_count() * 3;
  EXPECT_EQ(fewest_pages_in_a_burst(at_once), all);
  EXPECT_LT(fewest_pages_in_a_burst([](const auto&) {}), all);
}

TEST(CachePolicy, AMarketThatFitsOnlyWithAShortRingIsKeptWhole) {
  Rig rig(noisy_store(kRecords, 450), 10'400'000);
  rig.loss = 0;
  rig.power_on();
  rename_too(rig, 8, 450);
  rig.run(3 * rig.status().cycle + 60s);
  for (int round = 0; round < 40; ++round) {
    run_within_cache(rig, 500ms);
    ASSERT_EQ(rig.status().pages_held, rig.status().pages_on_air) << round;
  }
}

// A turn's reports take over 4 MB, and the pages leave room for about 3.
TEST(CachePolicy, CutsAloneKeepAMarketThatFitsOnlyWithAShortRing) {
  Rig rig(noisy_store(kRecords, 450), 12'500'000);
  rig.settings.background = [](const auto&) {};
  rig.loss = 0;
  rig.power_on();
  const FieldIndex volume = rig.add_field("volume");
  rig.traffic = [&] {
    std::vector<Command> commands;
    for (std::string& key : rig.some_keys(600, kRecords))
      commands.push_back(
          {Command::Kind::kSet, std::move(key), {{volume, static_cast<std::int64_t>(rig.random() >> 32U)}}});
    return commands;
  };
  rig.run(100s);
  for (int round = 0; round < 20; ++round) {
    run_within_cache(rig, 1s);
    ASSERT_EQ(rig.status().pages_held, rig.status().pages_on_air) << round;
    ASSERT_TRUE(rig.read({.keys = rig.some_keys(300, kRecords), .watch = round % 2 == 0}, 50ms));
  }
}

// A turn's reports on prices take several times the cache.
TEST(CachePolicy, PricesStayCachedAtAnyRateWithNoTimeToSpare) {
  Rig rig(noisy_store(kRecords, 100), 1'000'000, 8'000'000);
  rig.settings.background = [](const auto&) {};
  rig.loss = 0;
  rig.power_on();
  rig.run(15s);
  rig.terminal->set_short_of_time(true);
  miss_every_page(rig);
  tick_prices(rig, 2000);
  for (int round = 0; round < 20; ++round) {
    run_within_cache(rig, 1s);
    ASSERT_TRUE(rig.read(some_bids(rig), 50ms)) << round << ": " << rig.pending.reason;
  }
}

TEST(CachePolicy, PricesStayCachedThoughTheirRecodingTakesTime) {
  Rig rig(noisy_store(kRecords, 100), 1'000'000, 8'000'000);
  std::vector<std::function<void()>> jobs;
  rig.settings.background = [](const auto&) {};
  rig.settings.foreground = [&](std::function<void()> job) { jobs.push_back(std::move(job)); };
  rig.loss = 0;
  rig.power_on();
  rig.run(15s);
  miss_every_page(rig);
  tick_prices(rig, 2000);
  for (int round = 0; round < 100; ++round) {
    run_within_cache(rig, 100ms);
    for (const auto& job : std::exchange(jobs, {})) job();
    ASSERT_TRUE(rig.read(some_bids(rig), 50ms)) << round << ": " << rig.pending.reason;
  }
}

TEST(CachePolicy, InAFloodOfReportsSnapshotsCostNoPages) {
  const auto least_page_bytes = [](bool pins) {
    Rig rig(noisy_store(kRecords, 30), 1'000'000, 2'000'000);
    tick_prices(rig);
    rename_too(rig, 420, 30);
    core::PinId pin = 0;
    std::size_t least = SIZE_MAX;
    for (int second = 0; second < 45; ++second, rig.run(1s)) {
      if (pins && second % 8 == 0) rig.terminal->unpin(std::exchange(pin, rig.pin()));
      if (second >= 35) least = std::min(least, rig.status().page_bytes);
    }
    return least;
  };
  EXPECT_GT(least_page_bytes(true), least_page_bytes(false) * 3 / 4);
}

TEST(CachePolicy, PricesStayCachedThoughASecondOfOtherReportsWouldFillTheCache) {
  Rig rig(noisy_store(kRecords, 100), 1'000'000, 40'000'000);
  rig.loss = 0;
  tick_prices(rig);
  rig.run(10s);
  miss_every_page(rig);
  rename_too(rig, 250, 100);
  for (int round = 0; round < 5; ++round) {
    run_within_cache(rig, 1s);
    ASSERT_TRUE(rig.read(some_bids(rig), 50ms)) << round << ": " << rig.pending.reason;
  }
}

TEST(CachePolicy, SnapshotsThatOverlapDoNotFillTheCacheWithReports) {
  Rig rig(noisy_store(kRecords, 100), 3'500'000);
  rig.settings.background = [](const auto&) {};
  rig.loss = 0;
  rig.power_on();
  tick_prices(rig, 300);
  rig.run(20s);
  const std::size_t whole = rig.status().page_bytes;
  core::PinId pin = rig.pin();
  for (int round = 0; round < 100; ++round, rig.run(1s)) {
    rig.terminal->unpin(std::exchange(pin, rig.pin()));
    ASSERT_GT(rig.status().page_bytes, whole * 3 / 4) << round;
  }
}

TEST(CachePolicy, AWholeCacheGivesUpLostRowsBeforeAnyPage) {
  Rig rig(noisy_store(kRecords, 450));
  rig.loss = 0;
  rig.settings.cache_bytes = 20'000'000;
  rig.power_on();
  rig.run(60s);
  rig.settings.cache_bytes = rig.status().cache_bytes + 200'000;
  rig.power_on();
  rig.run(60s);
  rig.loss = 0.1;
  for (int round = 0; round < 300; ++round) {
    run_within_cache(rig, 100ms);
    ASSERT_EQ(rig.status().pages_held, rig.status().pages_on_air) << round;
  }
}

TEST(CachePolicy, GustsOfUpdatesAloneCauseNoRecoding) {
  Rig rig(noisy_store(kRecords, 450), 10'400'000);
  std::size_t jobs = 0;
  rig.settings.background = [&](const auto& job) {
    ++jobs;
    job();
  };
  rig.loss = 0;
  rig.power_on();
  for (int gust = 0; gust < 12; ++gust) {
    for (const auto& [names, span] : {std::pair(10, 3s), {2, 9s}}) {
      rig.traffic = [] { return std::vector<Command>(); };
      rename_too(rig, names, 450);
      rig.run(span);
    }
  }
  EXPECT_GT(rig.status().cache_bytes, rig.settings.cache_bytes / 20 * 19);
  EXPECT_EQ(jobs, 0U);
}

TEST(CachePolicy, RecodingThatEndsLateChangesNoAnswer) {
  Rig rig(noisy_store(kRecords, 150), 4'400'000);
  std::vector<std::function<void()>> jobs;
  rig.settings.background = [&](std::function<void()> job) { jobs.push_back(std::move(job)); };
  rig.power_on();
  rig.run(20s);
  rename_too(rig, 150, 150);
  std::size_t done = 0;
  for (int round = 0; round < 12; ++round, rig.run(2500ms)) {
    done += jobs.size();
    for (const auto& job : std::exchange(jobs, {})) job();
    rig.run(5ms);
    ASSERT_TRUE(rig.read({.keys = rig.some_keys(2000, kRecords)}, 2 * rig.status().cycle));
  }
  EXPECT_GT(done, 10U);
}

TEST(CachePolicy, WithNoTimeToSpareKeysOutlastTheirReports) {
  Rig rig(loaded_store(kRecords), 600'000);
  rig.settings.background = [](const auto&) {};
  rig.loss = 0;
  rig.power_on();
  rig.run(10s);
  miss_every_page(rig);
  rig.commit_now({delete_key(numbered_key(7))});
  tick_prices(rig, 1000);
  run_within_cache(rig, 60s);
  const auto read_key = [&](std::size_t number) {
    return rig.read({.keys = {numbered_key(number)}, .fields = {{rig.store.schema().fields[kKeyField].name}}},
                    100ms);
  };
  EXPECT_TRUE(read_key(10'000));
  EXPECT_TRUE(read_key(7));
}

TEST(CachePolicy, APageThatComesAfterItsReportsHaveLeftTheRingIsNotTaken) {
  Rig rig(loaded_store(kRecords));
  rig.loss = 0;
  rig.run(10s);
  miss_every_page(rig);
  tick_prices(rig);
  std::vector<Bytes> late;
  rig.tap = [&](ByteView datagram) { late.emplace_back(datagram.begin(), datagram.end()); };
  rig.run(5s);
  rig.tap = [](ByteView) {};
  rig.run(2 * kLongestRepairWindow);
  for (const Bytes& datagram : late) rig.terminal->receive(datagram, rig.now);
  EXPECT_TRUE(rig.read(some_bids(rig), 100ms));
}

/// A page of these names is many times larger than a frame.
class SlicedPages : public testing::Test {
 public:
  static constexpr std::size_t kWideRecords = 1000;
  static constexpr std::size_t kNameBytes = 2000;

  SlicedPages() { rig.run(30s); }

  core::Query some_records() { return {.keys = rig.some_keys(300, kWideRecords + 100)}; }

  Rig rig{noisy_store(kWideRecords, kNameBytes), 8'000'000};
};

TEST_F(SlicedPages, AreCachedAndFollowChangesOfSize) {
  rig.traffic = [this] {
    const std::vector<std::string> keys = rig.some_keys(2, kWideRecords + 100);
    if (rig.random() % 4 == 0) return std::vector{delete_key(keys[0])};
    return std::vector{set_name(keys[1], noise(rig.random, rig.random() % (2 * kNameBytes)))};
  };
  rig.loss = 0;
  for (int round = 0; round < 40; ++round) {
    ASSERT_TRUE(rig.read(some_records(), 100ms)) << round << ": " << rig.pending.reason;
    rig.run(1s);
  }
}

TEST_F(SlicedPages, AreSavedAndRevalidated) {
  rename_too(rig, 1, 10, kWideRecords);
  rig.run(3s);
  rig.traffic = [] { return std::vector<Command>(); };
  rig.run(10s);
  const SavedCache cache = rig.save_cache();
  rig.remembered = {};
  rig.restart_with(cache);
  EXPECT_TRUE(rig.read(some_records(), 3500ms)) << rig.pending.reason;
  EXPECT_GT(rig.status().pages_revalidated, 50U);
}

TEST(CachePolicy, ACacheSmallerThanTheModelsKeepsTheReportsForPagesInFlight) {
  Rig rig(noisy_store(kRecords, 200), 64'000'000, 40'000'000);
  rig.settings.cache_bytes = 4000;
  rig.loss = 0;
  rig.power_on();
  tick_prices(rig, 4000);
  rig.run(1s);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(50, kRecords)}, 2 * rig.status().cycle)) << rig.pending.reason;
}

TEST(CachePolicy, ACacheSmallerThanTheBlocksInFlightKeepsItsBoundAndAnswers) {
  Rig rig(noisy_store(kRecords, 1000), 64'000'000, 40'000'000);
  rig.settings.cache_bytes = 900'000;
  rig.power_on();
  tick_prices(rig);
  run_within_cache(rig, 6s);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(5, kRecords)}, 20 * rig.status().cycle)) << rig.pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
