// Reads that have to end, and must not be refused, whatever else happens in the feed or on the terminal.
#include "expected_failure.h"
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

std::vector<std::string> keys_from(std::size_t first, std::size_t count) {
  std::vector<std::string> keys;
  while (keys.size() < count) keys.push_back(numbered_key(first + keys.size()));
  return keys;
}

/// The names are several times the cache, and a turn of the disks takes about ten seconds.
class UncachedRange : public testing::Test {
 public:
  static constexpr std::size_t kFirst = 15'000;

  UncachedRange() { rig.run(40s); }

  Rig rig{noisy_store(kRecords, 200), 1'000'000};
  core::Query query{.prefix = "K00015", .limit = 2000};
};

TEST_F(UncachedRange, IsReadInATurnOrTwoWhileKeysAreListedInIt) {
  rig.traffic = [&] {
    std::vector<Command> commands;
    for (const std::size_t offset : {0, 300, 600})
      commands.push_back(set_name(
          fmt::format("{}-{}", numbered_key(kFirst + offset + rig.random() % 300), rig.store.version()),
          "New"));
    return commands;
  };
  EXPECT_TRUE(rig.read(query, 2 * rig.status().cycle)) << rig.pending.reason;
}

TEST_F(UncachedRange, StaysLiveOnceItHasBeenReadWhileKeysAreListedInIt) {
  query.watch = true;
  query.limit = 500;
  const core::ReadId watch = rig.terminal->open(query);
  ASSERT_TRUE(rig.await(watch, 2 * rig.status().cycle));
  rig.loss = 0;
  for (std::size_t number = kFirst; number < kFirst + 100; ++number) {
    rig.commit_now({set_name(numbered_key(number) + "-new", "New")});
    rig.run(100ms);
    ASSERT_TRUE(rig.await(watch, 0s)) << rig.pending.reason;
  }
}

TEST_F(UncachedRange, ComesToStayLiveWhileRemovalsKeepBringingLaterKeysWithinItsLimit) {
  query.watch = true;
  query.limit = 300;
  rig.loss = 0;
  rig.traffic = [next = kFirst]() mutable { return std::vector{delete_key(numbered_key(next++))}; };
  const core::ReadId watch = rig.terminal->open(query);
  const auto live_for = [&](Duration span) {
    bool live = true;
    for (const Instant end = rig.now + span; rig.now < end; rig.run(100ms))
      live = rig.await(watch, 0s) && live;
    return live;
  };
  const Duration cycle = rig.status().cycle;
  live_for(3 * cycle);
  EXPECT_TRUE(live_for(cycle));
}

TEST_F(UncachedRange, StaysLiveThroughTheFirstRemovalsWithinItsLimit) {
  query.watch = true;
  query.limit = 50;
  rig.loss = 0;
  const core::ReadId watch = rig.terminal->open(query);
  ASSERT_TRUE(rig.await(watch, 2 * rig.status().cycle));
  rig.run(rig.status().cycle);
  for (std::size_t number = kFirst; number < kFirst + 150; ++number) {
    rig.commit_now({delete_key(numbered_key(number))});
    rig.run(100ms);
    ASSERT_TRUE(rig.await(watch, 0s)) << number << ": " << rig.pending.reason;
  }
}

TEST_F(UncachedRange, StaysLiveThroughMoreRemovalsThanItsReserve) {
  rig.loss = 0;
  const core::ReadId watch = rig.terminal->open({.prefix = "K", .limit = 50, .watch = true});
  ASSERT_TRUE(rig.await(watch, 2 * rig.status().cycle));
  rig.run(rig.status().cycle);
  // The cache has some of the later pages by chance, so the removals go further than those can.
  expect_failure("collecting records", [&] {
    for (std::size_t first = 0; first < kRecords / 2; first += 1000) {
      std::vector<Command> removals;
      for (const std::string& key : keys_from(first, 1000)) removals.push_back(delete_key(key));
      rig.commit_now(removals);
      rig.run(200ms);
      ASSERT_TRUE(rig.await(watch, 0s)) << rig.pending.reason;
    }
  });
}

TEST(RangeWatch, RegainsItsReserveOnceTheReadThatTookItIsRefused) {
  Rig rig(noisy_store(3000, 1000), 600'000);
  rig.loss = 0;
  rig.run(20s);
  const core::ReadId watch = rig.terminal->open({.prefix = "K", .limit = 20, .watch = true});
  ASSERT_TRUE(rig.await(watch, 60s)) << rig.pending.reason;
  const auto remove = [&](std::size_t first, std::size_t count) {
    std::vector<Command> removals;
    for (const std::string& key : keys_from(first, count)) removals.push_back(delete_key(key));
    rig.commit_now(removals);
    rig.run(300ms);
  };
  // These records are too large for a reserve that no removal has called for.
  remove(0, 15);
  ASSERT_TRUE(rig.await(watch, 60s)) << rig.pending.reason;
  ASSERT_FALSE(rig.read({.keys = keys_from(1000, 1500)}, 60s));
  ASSERT_EQ(rig.pending.condition, core::Condition::kRefused) << rig.pending.reason;
  rig.run(2 * rig.status().cycle);
  for (std::size_t first = 15; first < 95; first += 10) {
    remove(first, 10);
    ASSERT_TRUE(rig.await(watch, 0s)) << first << ": " << rig.pending.reason;
    rig.run(rig.status().cycle);
  }
}

TEST(RangeWatch, RegainsItsReserveBesideAStandingWatch) {
  // The passing watch is large enough for its end to be noticed, or else it is not.
  for (const auto& [standing, passing, wait] : {std::tuple(330, 250, 0s), std::tuple(440, 70, 60s)}) {
    Rig rig(noisy_store(4000, 1100), 1'000'000, 8'000'000);
    rig.loss = 0;
    rig.run(10s);
    const core::ReadId watch = rig.terminal->open({.prefix = "K", .limit = 20, .watch = true});
    ASSERT_TRUE(rig.await(rig.terminal->open({.keys = keys_from(3000, standing), .watch = true}), 60s));
    ASSERT_TRUE(rig.await(watch, 60s));
    const auto remove_ten = [&](std::size_t first) {
      std::vector<Command> removals;
      for (const std::string& key : keys_from(first, 10)) removals.push_back(delete_key(key));
      rig.commit_now(removals);
      rig.run(300ms);
    };
    remove_ten(0);
    ASSERT_TRUE(rig.await(watch, 60s));
    rig.read({.keys = keys_from(1000, passing), .watch = true}, 60s);
    rig.run(wait + 2 * rig.status().cycle);
    for (std::size_t first = 10; first < 50; first += 10, rig.run(rig.status().cycle)) {
      remove_ten(first);
      EXPECT_TRUE(rig.await(watch, 0s)) << standing << ": " << rig.pending.reason;
    }
  }
}

TEST(RangeWatch, OfLargeRecordsKeepsAsManySpareOnesAsFit) {
  Rig rig(noisy_store(6000, 1000), 1'000'000);
  rig.loss = 0;
  rig.run(20s);
  const core::ReadId watch = rig.terminal->open({.prefix = "K", .limit = 20, .watch = true});
  ASSERT_TRUE(rig.await(watch, 60s)) << rig.pending.reason;
  ASSERT_FALSE(rig.read({.keys = keys_from(1000, 2500)}, 60s));
  rig.run(2 * rig.status().cycle);
  for (std::size_t first = 0; first < 200; first += 10) {
    std::vector<Command> removals;
    for (const std::string& key : keys_from(first, 10)) removals.push_back(delete_key(key));
    rig.commit_now(removals);
    rig.run(300ms);
    ASSERT_TRUE(rig.await(watch, 0s)) << first << ": " << rig.pending.reason;
    rig.run(2s);
  }
}

TEST(RangeWatch, ThatFitsIsNotRefusedForTheReserveThatRemovalsCallFor) {
  // The first market fits the cache, and the second does not.
  for (const std::size_t name_bytes : {0, 250}) {
    Rig rig(noisy_store(kRecords, name_bytes));
    rig.loss = 0;
    rig.run(20s);
    const core::ReadId watch =
        rig.terminal->open({.prefix = "K", .limit = 5500, .fields = {{"bid"}}, .watch = true});
    ASSERT_TRUE(rig.await(watch, 30s)) << rig.pending.reason;
    std::vector<Command> removals;
    for (const std::string& key : keys_from(0, 3000)) removals.push_back(delete_key(key));
    rig.commit_now(removals);
    for (int second = 0; second < 5; ++second, rig.run(1s))
      ASSERT_TRUE(rig.await(watch, 30s)) << name_bytes << ": " << rig.pending.reason;
  }
}

TEST(RangeWatch, OfLargeRecordsGivesUpItsSpareOnesBeforeItIsRefused) {
  constexpr std::size_t kCacheBytes = 600'000;
  Rig rig(noisy_store(600, 4000), kCacheBytes);
  const core::ReadId watch = rig.terminal->open({.prefix = "K", .limit = 5, .watch = true});
  ASSERT_TRUE(rig.await(watch, 30s));
  for (const Instant end = rig.now + 2 * rig.status().cycle; rig.now < end; rig.run(20ms))
    ASSERT_LE(rig.status().cache_bytes, kCacheBytes);
  EXPECT_TRUE(rig.await(watch, 1s)) << rig.pending.reason;
}

/// Pages come seconds after their versions, and the cache has no room for the reports in between.
class LatePages : public testing::Test {
 public:
  static constexpr std::size_t kKeys = 1000;

  LatePages() {
    rig.traffic = [this] {
      std::vector<Command> commands;
      const auto version = static_cast<std::int64_t>(rig.store.version());
      // Bids move by differences, and half of the names never change, so only pages can bring either.
      for (std::size_t number = 0; number < kKeys * 3 / 4; ++number) {
        const auto step = static_cast<std::int64_t>(rig.random() >> 24U);
        commands.push_back(set_bid(numbered_key(number), bids_[number] += step));
      }
      for (const std::string& key : rig.some_keys(8, kKeys / 2))
        commands.push_back(set_name(key, noise(rig.random, 500)));
      // Every page has keys that come and go, and the last quarter's come back in other slots.
      const std::string moving = numbered_key(kKeys * 3 / 4 + rig.random() % (kKeys / 4));
      commands.push_back(rig.store.find(moving) ? delete_key(moving) : set_bid(moving, 1));
      const std::string passing = numbered_key(rig.random() % 20 * 50) + "+";
      commands.push_back(version % 2 == 0 ? set_bid(passing, 1) : delete_key(passing));
      return commands;
    };
    rig.drops = [this](ByteView datagram) {
      for (; !delayed_.empty() && delayed_.front().first <= rig.now; delayed_.pop_front())
        rig.terminal->receive(delayed_.front().second, rig.now);
      const bool is_bulk = wire::traffic_of(datagram) == wire::Traffic::kBulk;
      if (is_bulk) delayed_.emplace_back(rig.now + 4s, Bytes(datagram.begin(), datagram.end()));
      return is_bulk;
    };
    rig.loss = 0;
    rig.run(20s);
  }

  Rig rig{noisy_store(kKeys, 100), 200'000};

 private:
  std::array<std::int64_t, kKeys> bids_{};
  std::deque<std::pair<Instant, Bytes>> delayed_;
};

TEST_F(LatePages, ServeAReadByKeyAtTheirNextAiring) {
  for (int round = 0; round < 3; ++round)
    ASSERT_TRUE(rig.read({.keys = rig.some_keys(100, kKeys)}, 60s)) << rig.pending.reason;
}

TEST_F(LatePages, ServeAScanOfSeveralPagesWhoseKeysKeepChanging) {
  const core::Query query{.prefix = "", .limit = 400, .after = numbered_key(500), .fields = {{"bid"}}};
  for (int round = 0; round < 3; ++round) ASSERT_TRUE(rig.read(query, 60s)) << rig.pending.reason;
}

TEST_F(LatePages, ServeAScanAtTheirFirstAiringAfterAGap) {
  // Records are sought only once their keys are known, so any fields might need a further airing.
  const core::ReadId scan = rig.terminal->open({.prefix = "",
                                                .limit = 50,
                                                .after = numbered_key(500),
                                                .fields = std::vector<std::string>(),
                                                .watch = true});
  ASSERT_TRUE(rig.await(scan, 60s));
  const core::ReadId records =
      rig.terminal->open({.prefix = "", .limit = 50, .after = numbered_key(500), .watch = true});
  ASSERT_TRUE(rig.await(records, 60s));
  for (std::uint64_t gap = 0; gap < 3; ++gap) {
    rig.run(gap * 330ms);
    const std::uint64_t abandoned = rig.status().gaps_abandoned;
    rig.black_out(kLongestRepairWindow);
    rig.run_until([&] { return rig.status().all_groups_live; });
    ASSERT_GT(rig.status().gaps_abandoned, abandoned);
    // That further airing is as late as the first, so the fields' time runs from the gap too.
    const Instant for_records = rig.now + 4s + 2 * rig.status().cycle;
    EXPECT_TRUE(rig.await(scan, 4s + rig.status().cycle)) << gap << ": " << rig.pending.reason;
    EXPECT_TRUE(rig.await(records, for_records - rig.now)) << gap << ": " << rig.pending.reason;
  }
}

TEST_F(LatePages, LetTheTriesOfASnapshotWithAScanAddUpWhereNoOldValuesAir) {
  rig.broadcaster.change_settings(
      {.rate_bits_per_second = 4'000'000, .terminal_cache_bytes = 200'000, .history_share = 0});
  const auto try_both = [this] {
    const core::PinId pin = rig.pin({.with_first_answer = true});
    const bool finished = rig.read({.keys = keys_from(600, 10), .pin = pin}, 60s) &&
                          rig.read({.prefix = "", .limit = 10, .after = numbered_key(800), .pin = pin}, 60s);
    rig.terminal->unpin(pin);
    rig.run(100ms);
    return finished;
  };
  for (int tries = 0; !try_both(); ++tries) ASSERT_LT(tries, 10) << rig.pending.reason;
}

Command set_field(std::string key, FieldIndex field, std::int64_t value) {
  return {Command::Kind::kSet, std::move(key), {{field, value}}};
}

/// Adds a field, and has every version from then on give it a value in one of these records.
void add_and_fill_field(Rig& rig, const std::vector<std::string>& keys) {
  rig.traffic = [&rig, &keys, field = rig.add_field("volume")] {
    return std::vector{set_field(keys[rig.random() % keys.size()], field, std::ssize(rig.sent))};
  };
}

TEST(AddedField, KeepsNoReadOfWholeRecordsWaitingOnAWarmTerminal) {
  Rig rig(noisy_store(kRecords, 200), 8'000'000);
  rig.loss = 0;
  rig.run(40s);
  const std::vector<std::string> keys = rig.some_keys(500, kRecords);
  add_and_fill_field(rig, keys);
  for (int moment = 0; moment < 20; ++moment) {
    rig.run(500ms);
    const std::optional<core::CoreAnswer> answer = rig.read({.keys = keys_from(moment * 900, 900)}, 0s);
    ASSERT_TRUE(answer) << rig.pending.reason;
    EXPECT_EQ(answer->fields.size(), rig.store.schema().fields.size());
  }
}

TEST(AddedField, LeavesAWatchOfWholeRecordsLiveBeyondTheCache) {
  Rig rig(noisy_store(kRecords, 200), 1'000'000);
  rig.loss = 0;
  const std::vector<std::string> keys = rig.some_keys(500, kRecords);
  const core::ReadId watch = rig.terminal->open({.keys = keys, .watch = true});
  ASSERT_TRUE(rig.await(watch, 60s));
  add_and_fill_field(rig, keys);
  for (int moment = 0; moment < 40; ++moment) {
    rig.run(250ms);
    ASSERT_TRUE(rig.await(watch, 0s)) << rig.pending.reason;
  }
}

TEST(AddedField, IsNotTakenForBlankAfterAFadeThatHidItsFirstValues) {
  for (const Duration fade : {Duration(3s), 2 * kLongestRepairWindow}) {
    Rig rig(loaded_store(1000), 4'000'000, 1'000'000);
    const std::vector<std::string> keys = keys_from(0, 100);
    const core::ReadId watch = rig.terminal->open({.keys = keys, .watch = true});
    ASSERT_TRUE(rig.await(watch, 10s));
    rig.loss = 1;
    add_and_fill_field(rig, keys);
    rig.run(fade);
    rig.loss = 0;
    EXPECT_TRUE(rig.await(watch, 20s));
  }
}

TEST(AddedField, IsAwaitedAndNotRefusedByATerminalInAFade) {
  Rig rig(loaded_store(100));
  rig.run(5s);
  const core::PinId pin = rig.pin();
  rig.loss = 1;
  rig.add_field("volume");
  rig.run(1s);
  core::Query query{.keys = {numbered_key(1)}, .fields = {{"volume"}}};
  const core::ReadId read = rig.terminal->open(query);
  const core::ReadId misspelt = rig.terminal->open({.keys = query.keys, .fields = {{"volmue"}}});
  query.pin = pin;
  const core::ReadId pinned = rig.terminal->open(query);
  for (const core::ReadId each : {read, misspelt, pinned}) {
    EXPECT_FALSE(rig.await(each, 0s));
    EXPECT_EQ(rig.pending.condition, core::Condition::kNoSignal);
  }
  rig.loss = 0;
  EXPECT_TRUE(rig.await(read, 10s)) << rig.pending.reason;
  EXPECT_TRUE(rig.await(pinned, 10s)) << rig.pending.reason;
  EXPECT_FALSE(rig.await(misspelt, 0s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kRefused);
}

/// All its records are cached, and together they are more than reads may have.
class Crowded : public testing::Test {
 public:
  Crowded() {
    // Text that repeats is small in a page and large in a read.
    for (std::size_t first = 0; first < kLarge; first += 100) {
      std::vector<Command> commands;
      for (std::string& key : keys_from(first, 100))
        commands.push_back(set_name(std::move(key), std::string(8000, 'x')));
      rig.commit_now(std::move(commands));
    }
    rig.run(40s);
  }

  /// Opens a watch of prices after a read of whole records, and gives what has then become of that read.
  core::Condition read_beside_watch(std::size_t records, std::size_t prices) {
    const core::ReadId read = rig.terminal->open({.keys = keys_from(0, records)});
    const core::ReadId watch =
        rig.terminal->open({.keys = keys_from(kLarge, prices), .fields = {{"bid"}}, .watch = true});
    rig.run(1s);
    EXPECT_TRUE(rig.await(watch, 1s)) << rig.pending.reason;
    return rig.await(read, 1s) ? core::Condition::kLive : rig.pending.condition;
  }

  static constexpr std::size_t kLarge = 1000;
  Rig rig{loaded_store(5000)};
};

TEST_F(Crowded, ASmallWatchOutlivesAnEarlierReadThatIsTooLarge) {
  EXPECT_EQ(read_beside_watch(kLarge, 1), core::Condition::kRefused);
}

TEST_F(Crowded, AWatchIsNotChargedForAnotherReadsLongRecords) {
  EXPECT_EQ(read_beside_watch(450, 3000), core::Condition::kLive);
}

TEST_F(Crowded, ASmallWatchOutlivesAnEarlierWatchThatIsTooLarge) {
  const core::ReadId large = rig.terminal->open({.keys = keys_from(0, kLarge / 2), .watch = true});
  const core::ReadId small =
      rig.terminal->open({.keys = keys_from(kLarge, 1), .fields = {{"bid"}}, .watch = true});
  rig.run(1s);
  EXPECT_TRUE(rig.await(small, 1s)) << rig.pending.reason;
  EXPECT_FALSE(rig.await(large, 1s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kRefused);
}

TEST(Fade, ThatIsTooLongToRepairCostsAWatchNoTurnOfPagesThatDidNotChange) {
  Rig rig(noisy_store(kRecords, 500), 1'000'000);
  tick_prices(rig);
  const core::ReadId watch = rig.terminal->open({.keys = rig.some_keys(200, kRecords), .watch = true});
  ASSERT_TRUE(rig.await(watch, 120s));
  rig.black_out(2 * kLongestRepairWindow);
  const Instant returned = rig.now;
  ASSERT_TRUE(rig.await(watch, 120s));
  EXPECT_GT(rig.status().gaps_abandoned, 0U);
  EXPECT_LT(seconds(rig.now - returned), seconds(rig.status().cycle) / 3);
}

TEST(Fade, InASmallFeedIsRepairedLongBeforeAPinInsideItExpires) {
  Rig rig(loaded_store(kRecords), 4'000'000, 2'000'000);
  tick_prices(rig, 20);
  rig.run(20s);
  const core::ReadId read =
      rig.terminal->open({.keys = rig.some_keys(30, kRecords), .pin = rig.pin({rig.wall() + 5s})});
  rig.black_out(10s);
  EXPECT_TRUE(rig.await(read, 1s)) << rig.pending.reason;
}

TEST(Fade, IsRepairedWheneverItFallsInANewFeedsFirstWindow) {
  for (Duration start = 1s; start < 20s; start += 2s) {
    Rig rig(loaded_store(100), 4'000'000, 2'000'000);
    rig.run(start);
    rig.black_out(10s);
    EXPECT_TRUE(rig.read({.keys = {numbered_key(1)}}, 10s));
    EXPECT_EQ(rig.status().gaps_abandoned, 0U) << "from " << seconds(start) << " s";
  }
}

}  // namespace
}  // namespace kestrel::terminal_testing
