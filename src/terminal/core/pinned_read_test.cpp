// Snapshots by each route. The rig holds every answer against its model, at the answer's own version.
#include "expected_failure.h"
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

using core::Route;

/// A warm terminal that holds keys and prices, and few of the names.
class Snapshots : public testing::Test {
 public:
  static constexpr std::size_t kCacheBytes = 1'500'000;
  static constexpr std::uint64_t kRate = 4'000'000;
  static constexpr std::size_t kFirst =
      19'000;  ///< At the start, the names from here on have just been evicted.

  Snapshots() {
    rig.run(25s);
    // Each key is asked for once, since a record that has been read stays in hand.
    std::size_t number = kRecords;
    for (const bool cached : {true, false}) {
      rig.run_until([&] { return rig.read({.keys = {numbered_key(--number)}}, 0s).has_value() == cached; },
                    250ms);
    }
  }

  void stop_history() {
    rig.broadcaster.change_settings(
        {.rate_bits_per_second = kRate, .terminal_cache_bytes = kCacheBytes, .history_share = 0});
    rig.run(1s);
  }

  void pin_now() {
    pin = rig.pin();
    version = rig.status().version;
  }

  /// Starts again without a cache, so that nearly every page comes after the pin.
  void pin_cold() {
    rig.remembered = {};
    rig.settings.clock_bound = 10ms;
    rig.power_on();
    rig.run_until([&] { return rig.status().condition == core::Condition::kLive; });
    pin_now();
  }

  /// Fills a large cache with pages that are all later than the pin, and then lets no more pages or old
  /// values come.
  void pin_before_every_page(const std::function<void()>& meanwhile = [] {}) {
    const auto is_bulk = [](ByteView datagram) { return wire::traffic_of(datagram) == wire::Traffic::kBulk; };
    rig.settings.cache_bytes = 8'000'000;
    rig.loss = 0;
    rig.drops = is_bulk;
    pin_cold();
    rig.run(2s);
    rig.drops = [](ByteView) { return false; };
    rig.run(500ms);
    meanwhile();
    rig.run_until([&] { return rig.status().pages_held == rig.status().pages_on_air; });
    rig.drops = is_bulk;
    rig.run(300ms);
  }

  /// Moves each bid by a little, which a report gives as a difference.
  void nudge_bids() {
    rig.traffic = [this] {
      std::vector<Command> commands;
      for (const std::string& key : keys(kFirst, 50))
        commands.push_back(set_bid(key, 1'000'000 + static_cast<std::int64_t>(rig.store.version())));
      return commands;
    };
    rig.run(1s);
  }

  /// Removes keys, gives their slots to others, lists one of them again, and splits a page.
  void reshape() {
    std::vector<Command> removals;
    std::vector<Command> listings{set_name(numbered_key(kFirst), "Back")};
    for (const std::string& key : keys(kFirst, 20)) removals.push_back(delete_key(key));
    for (const std::string& key : keys(kFirst, 300)) listings.push_back(set_bid(key + "+", 5));
    rig.commit_now(removals);
    rig.commit_now(listings);
  }

  /// Empties the page of `kFirst`. It closes, and a neighbour that has lost no key takes its range.
  void close_page() {
    const PageNumber page = page_of(rig.store.find(numbered_key(kFirst)).value());
    std::vector<Command> removals;
    for (const std::string& key : keys(kFirst - kSlotsPerPage, 2 * kSlotsPerPage)) {
      if (page_of(rig.store.find(key).value()) == page) removals.push_back(delete_key(key));
    }
    rig.commit_now(removals);
    ASSERT_EQ(rig.store.peek(page), nullptr);
  }

  /// A fade that is given up.
  void skip_versions(std::optional<double> history_share) {
    rig.drops = [](ByteView datagram) { return wire::traffic_of(datagram) == wire::Traffic::kRepair; };
    rig.broadcaster.change_settings({.rate_bits_per_second = kRate,
                                     .terminal_cache_bytes = kCacheBytes,
                                     .history_share = history_share,
                                     .repair_window = 1s});
    rig.black_out(3s);
    rig.run_until([&] { return rig.status().gaps_abandoned > 0; });
    rig.drops = [](ByteView) { return false; };
  }

  static std::vector<std::string> keys(std::size_t first, std::size_t count) {
    std::vector<std::string> keys;
    while (keys.size() < count) keys.push_back(numbered_key(first + keys.size()));
    return keys;
  }

  static core::Query old_and_new_keys() {
    core::Query query{.keys = keys(kFirst, 400)};
    for (const std::string& key : keys(kFirst, 40)) query.keys.push_back(key + "+");
    return query;
  }

  std::optional<Route> route_of(core::Query query, Duration most) {
    query.pin = pin;
    const std::optional<core::CoreAnswer> answer = rig.read(query, most);
    if (!answer) return std::nullopt;
    EXPECT_EQ(answer->version, version);
    return answer->route;
  }

  Rig rig{noisy_store(kRecords, 150), kCacheBytes, kRate};
  core::PinId pin = 0;
  Version version = 0;
};

TEST_F(Snapshots, StartAtOnceAndAreAnsweredFromHeldPagesWhileThoseChange) {
  stop_history();
  tick_prices(rig, 20);
  pin_now();
  for (int step = 0; step < 4; ++step) {
    EXPECT_EQ(route_of({.keys = rig.some_keys(500, 2 * kRecords), .fields = {{"bid"}}}, 0s), Route::kHeld);
    EXPECT_EQ(route_of({.prefix = "K0001", .limit = 700, .fields = {{"bid"}}}, 0s), Route::kHeld);
    rig.run(1s);
  }
}

TEST_F(Snapshots, NeedNoOldValuesOfEditsThatCameAfterTheirLaterPages) {
  stop_history();
  nudge_bids();
  pin_before_every_page();
  rig.commit_now({set_name(numbered_key(kFirst), "Shorter")});
  EXPECT_EQ(route_of({.keys = keys(kFirst, 50)}, 0s), Route::kRing) << rig.pending.reason;
}

TEST_F(Snapshots, ScanWaitsForTheOldKeysOfItsLastMoveAndNoLater) {
  pin_before_every_page([this] { rig.commit_now({delete_key(numbered_key(kFirst + 1))}); });
  const core::Query scan{.prefix = "K", .limit = 10, .after = numbered_key(kFirst), .fields = {{"bid"}}};
  EXPECT_EQ(route_of(scan, 0s), Route::kHistory) << rig.pending.reason;
  rig.commit_now({delete_key(numbered_key(kFirst + 2))});
  rig.run(100ms);
  EXPECT_EQ(route_of(scan, 0s), std::nullopt);
}

TEST_F(Snapshots, UndoDifferencesFromTheRingWithNoHistoryOnAir) {
  stop_history();
  nudge_bids();
  // A page that was coded before the pin would need no undoing.
  const Instant pages_from = rig.now + 2s;
  rig.drops = [&](ByteView datagram) {
    return rig.now < pages_from && wire::traffic_of(datagram) == wire::Traffic::kBulk;
  };
  pin_cold();
  rig.run(3s);
  EXPECT_EQ(route_of({.keys = keys(kFirst, 100)}, 15s), Route::kRing) << rig.pending.reason;
  EXPECT_EQ(route_of({.prefix = "K00019", .fields = {{"bid"}}}, 5s), Route::kRing) << rig.pending.reason;
}

TEST_F(Snapshots, TakeAReplacedTextFromHistory) {
  pin_now();
  for (const char* name : {"Second", "Third"}) rig.commit_now({set_name(numbered_key(kFirst), name)});
  rig.run(1s);
  EXPECT_EQ(route_of({.keys = keys(kFirst, 100)}, 15s), Route::kHistory) << rig.pending.reason;
}

TEST_F(Snapshots, AbortIfAReplacedTextIsNotOnAir) {
  stop_history();
  pin_now();
  rig.commit_now({set_name(numbered_key(kFirst), "Second")});
  rig.run(1s);
  EXPECT_FALSE(route_of({.keys = keys(kFirst, 100)}, 60s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kAborted);
}

TEST_F(Snapshots, SayEarlyThatWhatTheyNeedHasLeftTheAir) {
  stop_history();
  pin_cold();
  reshape();
  rig.run(1s);
  EXPECT_FALSE(route_of({.keys = {numbered_key(kFirst + 1)}}, 6s));
  EXPECT_EQ(rig.pending.reason, "the snapshot's old versions have left the air");
}

TEST_F(Snapshots, WaitForTheOldValuesOfAShortBurstThatPassesTheirShare) {
  rig.loss = 0;
  pin_now();
  rig.traffic = [this] {
    std::vector<Command> commands;
    for (const std::string& key : rig.some_keys(rig.store.version() < version + 20 ? 100 : 0, kFirst))
      commands.push_back(set_name(key, noise(rig.random, 150)));
    if (rig.store.version() == version + 20) commands.push_back(set_name(numbered_key(kFirst), "Second"));
    return commands;
  };
  EXPECT_EQ(route_of({.keys = keys(kFirst, 1)}, 60s), Route::kHistory) << rig.pending.reason;
}

TEST_F(Snapshots, WaitForTheOldValuesOfALongerBurstThatPassesTheirShare) {
  rig.loss = 0;
  pin_now();
  rig.traffic = [this] {
    std::vector<Command> commands;
    for (const std::string& key : rig.some_keys(rig.store.version() < version + 20 ? 180 : 0, kFirst))
      commands.push_back(set_name(key, noise(rig.random, 150)));
    if (rig.store.version() == version + 20) commands.push_back(set_name(numbered_key(kFirst), "Second"));
    return commands;
  };
  EXPECT_EQ(route_of({.keys = keys(kFirst, 1)}, 60s), Route::kHistory) << rig.pending.reason;
}

TEST_F(Snapshots, SeeNoLaterListingOrRemovalInAWarmCache) {
  pin_now();
  reshape();
  rig.run(1s);
  EXPECT_EQ(route_of(old_and_new_keys(), 15s), Route::kHistory) << rig.pending.reason;
  EXPECT_TRUE(route_of({.prefix = "K00019", .limit = 350, .fields = {{"bid"}}}, 5s)) << rig.pending.reason;
}

TEST_F(Snapshots, SeeNoLaterListingOrRemovalFromLaterPages) {
  rig.loss = 0;  // No sum mends a frame so soon after power-on, and its repeat takes seconds.
  pin_cold();
  reshape();
  rig.run(3s);
  EXPECT_EQ(
      route_of({.prefix = "K00019", .limit = 350, .after = numbered_key(kFirst + 5), .fields = {{"bid"}}},
               5s),
      Route::kHistory)
      << rig.pending.reason;
  EXPECT_EQ(route_of(old_and_new_keys(), 15s), Route::kHistory) << rig.pending.reason;
}

TEST_F(Snapshots, SeeNoLaterListingOrRemovalFromLaterPagesUnderLoss) {
  pin_cold();
  reshape();
  rig.run(3s);
  const core::Query scan{
      .prefix = "K00019", .limit = 350, .after = numbered_key(kFirst + 5), .fields = {{"bid"}}};
  for (const core::Query& query : {scan, old_and_new_keys()})
    EXPECT_EQ(route_of(query, 15s), Route::kHistory) << rig.pending.reason;
}

TEST_F(Snapshots, NeedOldKeysOnlyWhereKeysHaveComeOrGone) {
  stop_history();
  // Wherever the disk stands, no page may come that was coded before the pin.
  rig.drops = [](ByteView datagram) { return !wire::is_report_packet(datagram); };
  pin_cold();
  reshape();
  rig.run(1s);
  rig.drops = [](ByteView) { return false; };
  rig.run(2s);
  EXPECT_EQ(route_of({.keys = {numbered_key(5000) + "?"}}, 6s), Route::kRing) << rig.pending.reason;
  EXPECT_EQ(route_of({.prefix = "", .limit = 300, .after = numbered_key(5000), .fields = {{"bid"}}}, 3s),
            Route::kRing)
      << rig.pending.reason;
}

TEST_F(Snapshots, DoNotMissARemovedKeyWhosePlaceInTheOrderHasPassedToAnotherPage) {
  pin_cold();
  close_page();
  rig.run(3s);
  EXPECT_EQ(route_of({.keys = keys(kFirst, 1), .fields = {{"bid"}}}, 6s), Route::kHistory)
      << rig.pending.reason;
}

TEST_F(Snapshots, TakeNoKeyFromAnOldPageThatHasGainedItsRangeSince) {
  pin_now();
  close_page();
  rig.run(300ms);
  EXPECT_TRUE(route_of({.keys = keys(kFirst, 1), .fields = {{"bid"}}}, 6s)) << rig.pending.reason;
}

TEST_F(Snapshots, NeverTakeAnItemThatWaitedThroughAGapForUnchanged) {
  stop_history();
  pin_now();
  const core::ReadId read = rig.terminal->open({.keys = keys(kFirst, 1), .pin = pin});
  ASSERT_FALSE(rig.await(read, 0s));
  rig.traffic = [this] {
    return rig.store.version() == version + 5 ? std::vector{set_name(numbered_key(kFirst), "Unseen")}
                                              : std::vector<Command>();
  };
  rename_too(rig, 20, 150, kFirst);  // Too much for any sum to mend.
  skip_versions(0);
  EXPECT_FALSE(rig.await(read, 60s));
  EXPECT_EQ(rig.pending.abort_cause, core::AbortCause::kNoOldVersions) << rig.pending.reason;
}

TEST_F(Snapshots, NeverUndoAcrossAGapThatWasNotRepaired) {
  nudge_bids();
  pin_now();
  skip_versions({});
  EXPECT_EQ(route_of({.keys = keys(kFirst, 100), .fields = {{"bid"}}}, 15s), Route::kHistory)
      << rig.pending.reason;
}

TEST_F(Snapshots, OneThatNamesATimeSurvivesAFadeAcrossIt) {
  tick_prices(rig);
  const FeedTime time = rig.wall() + 6s;
  pin = rig.pin({time});
  rig.run(1s);
  rig.black_out(10s);
  const auto answer = rig.read({.keys = rig.some_keys(500, kRecords), .fields = {{"bid"}}, .pin = pin}, 15s);
  ASSERT_TRUE(answer) << rig.pending.reason;
  EXPECT_GE(answer->time, time);
  EXPECT_LT(answer->time, time + rig.broadcaster.report_interval());
}

TEST_F(Snapshots, OneThatNamesATimeTakesItsRecordsAsRepairPassesThatVersion) {
  stop_history();
  rig.traffic = [this] {
    return std::vector{set_name(numbered_key(kFirst), std::to_string(rig.store.version()))};
  };
  const core::ReadId read =
      rig.terminal->open({.keys = keys(kFirst, 100), .pin = rig.pin({rig.wall() + 20s})});
  rig.run(15s);
  rig.black_out(10s);
  for (const Instant end = rig.now + 10s; rig.now < end && !rig.status().all_groups_live;) rig.run(5ms);
  EXPECT_TRUE(rig.await(read, 0s)) << rig.pending.reason;
}

TEST(Pins, LetOldPagesGoWhenTheLastIsReleased) {
  Rig roomy(loaded_store(kRecords), 8'000'000);
  tick_prices(roomy, 200);
  roomy.run(60s);
  const std::size_t usual = roomy.status().cache_bytes;
  roomy.terminal->unpin(roomy.pin());
  roomy.run(60s);
  EXPECT_LT(roomy.status().cache_bytes, usual + usual / 10);
}

TEST(Pins, ThatOverlapWithoutEndAreAllAnsweredFromHeldPages) {
  Rig rig(noisy_store(kRecords, 62), 2'000'000);  // It fits with little to spare.
  tick_prices(rig, 400);
  rig.run(20s);
  for (core::PinId older = rig.pin(), round = 0; round < 50; ++round) {
    const core::PinId newer = rig.pin();
    rig.run(2s);
    const auto answer = rig.read({.keys = rig.some_keys(100, kRecords), .pin = older}, 0s);
    ASSERT_TRUE(answer && answer->route == Route::kHeld) << round;
    rig.terminal->unpin(std::exchange(older, newer));
  }
}

TEST(Pins, OfAWholeScanWaitForPagesThatTheFirstTurnDidNotBring) {
  Rig rig(noisy_store(kRecords, 60));
  rig.loss = 0.35;
  const core::PinId pin = rig.pin({.with_first_answer = true});
  const core::ReadId first = rig.terminal->open({.prefix = "", .limit = 1, .pin = pin, .piece = true});
  ASSERT_FALSE(rig.await(first, 8s));
  rig.loss = 0;
  ASSERT_TRUE(rig.await(first, 60s)) << rig.pending.reason;
  EXPECT_EQ(rig.status().pages_held, rig.status().pages_on_air);
}

TEST_F(Snapshots, TellAnAbortThatTheirAgeForcesFromOneForWantOfOldVersions) {
  pin_now();
  rig.run(rig.status().oldest_allowed + 3s);
  EXPECT_FALSE(route_of({.keys = keys(0, 1)}, 0s));
  EXPECT_EQ(rig.pending.abort_cause, core::AbortCause::kTooOld);
  stop_history();
  pin_now();
  rig.commit_now({set_name(numbered_key(kFirst), "Second")});
  EXPECT_FALSE(route_of({.keys = keys(kFirst, 1)}, 60s));
  EXPECT_EQ(rig.pending.abort_cause, core::AbortCause::kNoOldVersions);
}

TEST_F(Snapshots, ScanOnlyTheRangeThatIsAskedFor) {
  pin_now();
  const auto scan = [&](core::Query query) {
    query.pin = pin;
    query.fields = {{"bid"}};
    return core::keys_of(rig.await(rig.terminal->open(query), 0s).value().table);
  };
  EXPECT_EQ(scan({.prefix = "", .start = numbered_key(150), .end = numbered_key(500)}), keys(150, 350));
  EXPECT_EQ(scan({.prefix = "K000001", .start = "A", .end = "Z"}), keys(100, 100));
  EXPECT_EQ(scan({.prefix = "", .start = "L", .end = "K"}), keys(0, 0));
  EXPECT_EQ(scan({.prefix = "K\xFF"}), keys(0, 0));
}

TEST_F(Snapshots, OneThatNamesATimeAbortsIfThatVersionWasSkipped) {
  pin = rig.pin({rig.wall() + 2s});
  rig.black_out(70s);
  EXPECT_FALSE(route_of({.keys = keys(0, 1)}, 30s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kAborted);
}

TEST_F(Snapshots, OneThatStartsWithItsFirstAnswerKeepsThatVersion) {
  tick_prices(rig);
  pin = rig.pin({.with_first_answer = true});
  const Version pinned_at = rig.store.version();
  version = rig.read({.keys = keys(kFirst, 500), .pin = pin}, 30s).value().version;
  EXPECT_GT(version, pinned_at);
  rig.run(1s);
  EXPECT_TRUE(route_of({.keys = rig.some_keys(500, kRecords)}, 15s)) << rig.pending.reason;
}

/// Takes snapshots through splits, merges and renamings, every other one with a `fade`, until one aborts.
void take_busy_snapshots(std::size_t cache_bytes, std::size_t rounds, Duration fade) {
  Rig rig(noisy_store(kRecords, 150), std::max<std::size_t>(cache_bytes, 1'500'000));
  rig.settings.cache_bytes = cache_bytes;
  rig.power_on();
  churn(rig);
  rename_too(rig, 2, 150);
  rig.run(20s);
  for (std::size_t round = 0; round < rounds; ++round) {
    const core::PinId pin = rig.pin();
    rig.run(round % 8 * 100ms);
    if (round % 2 == 1) rig.black_out(fade);
    const core::Query query = round % 4 < 2 ? core::Query{.keys = rig.some_keys(300, kRecords), .pin = pin}
                                            : core::Query{.prefix = "K0001", .limit = 300, .pin = pin};
    ASSERT_TRUE(rig.read(query, 60s)) << round << ": " << rig.pending.reason;
    rig.terminal->unpin(pin);
  }
}

/// The parameter is the terminal's cache, from what the schedule counts on to room for everything.
class BusySnapshots : public testing::TestWithParam<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(Terminal, BusySnapshots, testing::Values(1'500'000, 8'000'000),
                         testing::PrintToStringParamName());

TEST_P(BusySnapshots, FinishThroughSplitsMergesRenamingsAndFades) { take_busy_snapshots(GetParam(), 8, 1s); }

TEST(SnapshotsFarBelowThePlan, FinishThroughSplitsMergesAndRenamings) { take_busy_snapshots(256'000, 8, 0s); }

// About one fade in ten costs the snapshot, so this goes on until one has.
TEST(SnapshotsFarBelowThePlan, FinishThroughFades) {
  expect_failure("old versions", [] { take_busy_snapshots(256'000, 200, 1s); });
}

}  // namespace
}  // namespace kestrel::terminal_testing
