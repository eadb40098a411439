// Channels whose market is several times the cache, so that only what is kept or tracked is at hand.
#include "terminal/core/test_channel_rig.h"

namespace kestrel::terminal_testing {
namespace {

class ChannelsBeyondTheCache : public testing::Test, protected ChannelRig {
 protected:
  static constexpr std::size_t kOfLetter = 3000;

  ChannelsBeyondTheCache() : ChannelRig(kOfLetter, 600) {
    for (Carrier& carrier : carriers) carrier.loss = 0;
    settings.cache_bytes = 2'000'000;
    power_on();
  }

  static core::Query records(char letter, std::size_t first, std::size_t end, std::size_t step = 1) {
    core::Query query;
    for (; first < end; first += step) query.keys.push_back(key(letter, first));
    return query;
  }

  core::ReadId live_watch(core::Query query) {
    query.watch = true;
    const core::ReadId id = terminal->open(query);
    EXPECT_TRUE(await(id, 90s)) << pending.reason;
    return id;
  }

  /// Records that were read lately stay in hand, until others take their place.
  void read_other_prices(char letter) {
    for (std::size_t first = 1000; first < kOfLetter; first += 500, run(300ms))
      EXPECT_TRUE(read({.prefix = "", .limit = 499, .start = key(letter, first), .fields = {{"bid"}}}));
  }

  void TearDown() override { EXPECT_LE(status().cache_bytes, settings.cache_bytes); }
};

TEST_F(ChannelsBeyondTheCache, KeptRecordsComeBeforeAnotherChannelsPages) {
  settings.keep = {"B:01"};
  power_on();
  run(45s);
  for (std::size_t first = 1000; first < 1008; ++first, run(1700ms))
    EXPECT_TRUE(read(records('B', first, 2000, 20), 0s)) << pending.reason;
}

TEST_F(ChannelsBeyondTheCache, SoDoesARangeThatIsReadAgainAndAgain) {
  run(20s);
  for (std::size_t first = 1000; first < 1003; ++first) ASSERT_TRUE(read(records('B', first, 1700, 20), 60s));
  run(30s);
  for (std::size_t first = 1003; first < 1011; ++first, run(1700ms))
    EXPECT_TRUE(read(records('B', first, 1700, 20), 0s)) << pending.reason;
}

TEST_F(ChannelsBeyondTheCache, AStandingSnapshotsLaterStepStaysCurrentInAnotherChannel) {
  std::array steps{records('D', 0, 1000, 20), records('B', 0, 1000, 20)};
  live_watch(steps.front());
  for (const Duration wait : {60s, 0s, 0s}) {
    const core::PinId pin = terminal->pin({}, now);
    for (core::Query& step : steps) {
      step.pin = pin;
      EXPECT_TRUE(read(step, wait)) << pending.reason;
    }
    terminal->unpin(pin);
    read_other_prices('B');
    run(15s);
  }
}

TEST_F(ChannelsBeyondTheCache, APrefixWatchsReserveReachesIntoTheNextChannel) {
  const core::ReadId watch = live_watch({.prefix = "", .limit = 100, .start = key('A', kOfLetter - 105)});
  run(40s);
  for (std::size_t first = kOfLetter - 105; first < kOfLetter - 65; first += 10) {
    std::vector<Command> removals;
    for (std::string& name : records('A', first, first + 10).keys) removals.push_back(delete_key(name));
    commit(removals);
    run(2s);
    const std::optional<core::CoreAnswer> answer = await(watch, 0s);
    ASSERT_TRUE(answer) << pending.reason;
    EXPECT_EQ(answer->table.key(99), key('B', first + 109 - kOfLetter));
    EXPECT_TRUE(answer->more);
  }
}

TEST_F(ChannelsBeyondTheCache, AScanWaitsForNoRecordPastItsLimit) {
  live_watch(records('A', kOfLetter - 100, kOfLetter));
  for (int round = 0; round < 5; ++round, run(2s))
    EXPECT_TRUE(read({.prefix = "", .limit = 100, .start = key('A', kOfLetter - 100)}, 0s)) << pending.reason;
}

TEST_F(ChannelsBeyondTheCache, WatchesAndStandingSnapshotsGoOnThroughASplit) {
  std::array steps{records('D', 0, 1000, 20), records('A', 1150, 1200, 2)};
  const std::array watches{live_watch(records('A', 1100, 1150, 2)),
                           live_watch({.prefix = "A:0112", .limit = 5}), live_watch(steps.front())};
  const auto take_snapshot = [&](Duration wait) {
    const core::PinId pin = terminal->pin({}, now);
    for (core::Query& step : steps) {
      step.pin = pin;
      EXPECT_TRUE(read(step, wait)) << pending.reason;
    }
    terminal->unpin(pin);
  };
  take_snapshot(90s);
  split("A:011", 1, 40s);
  for (int step = 0; step < 400; ++step, run(5ms)) {
    for (const core::ReadId watch : watches) ASSERT_TRUE(await(watch, 0s)) << pending.reason;
  }
  EXPECT_EQ(await(watches.front()).value().touched.channels(), ChannelSet::only(1));
  take_snapshot(0s);
}

TEST_F(ChannelsBeyondTheCache, NoWatchIsRefusedForTheCopiesThatASplitNeeds) {
  const core::ReadId moving = live_watch(records('A', 1000, 1600));
  route({"A:01", 1, KeyRoute::kFilling});
  for (char digit = '0'; digit <= '9'; ++digit, run(3s)) copy(std::string("A:01") + digit);
  const core::ReadId other = live_watch(records('D', 0, 700));
  EXPECT_TRUE(await(moving, 0s) && await(other, 0s)) << pending.reason;
}

}  // namespace
}  // namespace kestrel::terminal_testing
