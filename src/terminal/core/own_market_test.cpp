// A desk that works with a part of a market which is several times its cache.
#include "expected_failure.h"
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

class DesksOwnMarket : public testing::Test {
 public:
  /// How many of eight reads, spread over more than a turn, are answered at once.
  int immediate_reads(std::size_t first, std::size_t count) {
    int immediate = 0;
    for (int round = 0; round < 8; ++round, rig.run(1700ms)) {
      core::Query query;
      while (query.keys.size() < 200) query.keys.push_back(numbered_key(first + rig.random() % count));
      immediate += rig.read(query, 50ms) ? 1 : 0;
      EXPECT_LE(rig.status().cache_bytes, rig.settings.cache_bytes);
    }
    return immediate;
  }

  void start(std::vector<std::string> keep) {
    rig.settings.cache_bytes = 1'500'000;
    rig.settings.keep = std::move(keep);
    rig.loss = 0;
    rig.power_on();
    rename_too(rig, 1, 200);
    rig.run(25s);
  }

  Rig rig{noisy_store(kRecords, 200), 6'000'000};
};

TEST_F(DesksOwnMarket, KeptPrefixesAreAnsweredAtOnceFromTheFirstRead) {
  start({"K00003", "K00015"});
  EXPECT_EQ(immediate_reads(0, kRecords), 0);
  EXPECT_EQ(immediate_reads(3000, 1000), 8);
  EXPECT_EQ(immediate_reads(15'000, 1000), 8);
}

TEST_F(DesksOwnMarket, KeepingMoreThanFitsCostsNeitherTheLimitNorPrices) {
  start({"K"});
  EXPECT_EQ(immediate_reads(0, kRecords), 0);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords), .fields = {{"bid"}}}, 50ms));
}

TEST_F(DesksOwnMarket, ARangeThatIsReadAgainAndAgainIsKeptUnasked) {
  start({});
  EXPECT_LT(immediate_reads(5000, 2000), 8);
  EXPECT_EQ(immediate_reads(5000, 2000), 8);
}

/// Its names are noise, and three times the cache.
class NoisyMarket : public testing::Test {
 public:
  static constexpr std::size_t kKeys = 60'000;

  NoisyMarket() {
    rename_too(rig, 6, 100, kKeys);
    rig.run(20s);
  }
  [[nodiscard]] double planned_wait() const { return seconds(rig.broadcaster.status().outlook.record_wait); }

  double portfolios_wait() {
    const Instant start = rig.now;
    EXPECT_TRUE(rig.read({.keys = rig.some_keys(40, kKeys)}, 120s)) << rig.pending.reason;
    return seconds(rig.now - start);
  }

  /// Reads ten pages of each of these keys' prefixes, by turns, and gives the seconds that it took.
  double page_through(const std::vector<std::size_t>& firsts) {
    const Instant start = rig.now;
    const auto page_of_prefix = [](std::size_t first, std::size_t page) {
      return core::Query{.prefix = numbered_key(first).substr(0, 6),
                         .limit = 100,
                         .after = numbered_key(first + 100 * page)};
    };
    const core::ReadId other = rig.terminal->open(page_of_prefix(firsts.back(), 0));
    for (std::size_t page = 0; page < 10; ++page) {
      for (const std::size_t first : firsts)
        EXPECT_TRUE(rig.read(page_of_prefix(first, page), 60s)) << rig.pending.reason;
    }
    rig.terminal->close(other);
    return seconds(rig.now - start);
  }

  Rig rig{noisy_store(kKeys, 100), 2'000'000};
};

TEST_F(NoisyMarket, AReadWaitsAsPlannedAndLossCostsLittleMoreThanItsShare) {
  const double clear = portfolios_wait();
  EXPECT_NEAR(clear, planned_wait(), planned_wait() / 4);
  rig.loss = 0.1;
  const double first = portfolios_wait();
  expect_failure("a further turn", [&] { EXPECT_LT(first, clear * 1.5) << "it takes a further turn"; });
  for (int read = 0; read < 3; ++read) EXPECT_LT(portfolios_wait(), clear * 1.5);
}

TEST_F(NoisyMarket, APrefixThatIsPagedThroughWaitsOnlyOnce) {
  EXPECT_LT(page_through({31'000}), planned_wait() * 1.3);
}

TEST_F(NoisyMarket, TwoPrefixesThatArePagedThroughTogetherWaitOnlyOnce) {
  EXPECT_LT(page_through({2000, 31'000}), planned_wait() * 1.3);
}

TEST_F(NoisyMarket, TheRecordsAfterACursorAreKeptOnlyWhileItIsInUse) {
  const auto reads_on_at_once = [&](std::size_t from) {
    return rig.read({.prefix = "K", .limit = 10, .after = numbered_key(from)}, 50ms).has_value();
  };
  const Duration cycle = rig.status().cycle;
  ASSERT_TRUE(rig.read({.prefix = "K", .limit = 10, .after = numbered_key(5000)}, 60s));
  for (std::size_t step = 1; step <= 8; ++step) {
    rig.run(cycle / 4);
    EXPECT_TRUE(reads_on_at_once(5000 + 200 * step)) << step;
  }

  rig.run(3 * cycle);
  int at_once = 0;
  for (std::size_t step = 0; step < 4; ++step, rig.run(cycle / 4))
    at_once += rig.read({.keys = {numbered_key(6700 + step)}}, 50ms) ? 1 : 0;
  EXPECT_LT(at_once, 4);
}

}  // namespace
}  // namespace kestrel::terminal_testing
