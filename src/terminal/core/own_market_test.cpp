// A desk that works with a part of a market which is several times its cache.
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

}  // namespace
}  // namespace kestrel::terminal_testing
