// One channel's reports could fill the cache, and the other channels' prices fit in it.
#include "terminal/core/test_channel_rig.h"

namespace kestrel::terminal_testing {
namespace {

class PriceFloor : public testing::Test, protected ChannelRig {
 protected:
  /// The records of these letters get prices that take much room.
  explicit PriceFloor(std::string_view letters = "AB", std::size_t records = 6000,
                      std::size_t cache_bytes = 950'000)
      : ChannelRig(records, 600'000 / records), priced(letters), of_letter(records) {
    for (Carrier& carrier : carriers) carrier.loss = 0;
    for (const char letter : priced) {
      for (std::size_t first = 0; first < of_letter; first += 1000, run(200ms)) {
        std::vector<Command> bids;
        for (std::size_t number = first; number < first + 1000; ++number)
          bids.push_back(set_bid(key(letter, number), static_cast<std::int64_t>(random() >> 4U)));
        commit(bids);
      }
    }
    settings.cache_bytes = cache_bytes;
    power_on();
    run(20s);
  }

  void rename(std::size_t records) {
    std::vector<Command> names;
    while (names.size() < records)
      names.push_back({Command::Kind::kSet, key('D', renamed++ % of_letter), {{kName, noise(random, 100)}}});
    commit(names);
  }

  /// They have not been read before, and lie on most pages of those letters.
  bool has_new_prices() {
    core::Query query{.fields = {{"bid"}}};
    for (std::size_t number = ++reads; number < of_letter; number += of_letter / 30) {
      for (const char letter : priced) query.keys.push_back(key(letter, number));
    }
    return read(query, 0s).has_value();
  }

  void expect_prices_through_burst() {
    ASSERT_TRUE(has_new_prices()) << pending.reason;
    for (int step = 0; step < 80; ++step) {
      rename(140);
      run(100ms);
      ASSERT_TRUE(has_new_prices()) << step << ": " << pending.reason;
      ASSERT_LE(status().cache_bytes, settings.cache_bytes);
    }
    EXPECT_EQ(status().gaps_abandoned, 0U);
  }

  std::string_view priced;
  std::size_t of_letter;
  std::mt19937_64 random{2};  // NOLINT(cert-*): tests must repeat
  std::size_t renamed = 0;
  std::size_t reads = 0;
};

TEST_F(PriceFloor, KeepsTheQuietChannelsPricesThroughABurst) { expect_prices_through_burst(); }

class PriceFloorOfBusyChannel : public PriceFloor {
 protected:
  PriceFloorOfBusyChannel() : PriceFloor("D", 30'000, 1'200'000) {}
};

TEST_F(PriceFloorOfBusyChannel, KeepsItsOwnPricesThroughItsBurst) { expect_prices_through_burst(); }

TEST_F(PriceFloor, GivesWayToAReportOfAQuarterOfTheCache) {
  const core::ReadId watch = terminal->open({.keys = {key('D', 0)}, .watch = true});
  ASSERT_TRUE(await(watch, 30s)) << pending.reason;
  rename(settings.cache_bytes / 4 / 104);
  const Version large = version();
  for (int step = 0; step < 50; ++step, run(100ms)) ASSERT_LE(status().cache_bytes, settings.cache_bytes);
  const std::optional<core::CoreAnswer> answer = await(watch, 0s);
  ASSERT_TRUE(answer) << pending.reason;
  EXPECT_GE(answer->version, large);
  EXPECT_EQ(status().gaps_abandoned, 0U);
}

}  // namespace
}  // namespace kestrel::terminal_testing
