// A market of noise that is far beyond the cache, and airs in the live code.
#include "format/live_code/symbol.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

GroupSet live_groups_of(const Rig& rig) {
  return wire::BeaconFrame{.disks = rig.broadcaster.status().disks}.live_groups();
}

class LiveCode : public testing::Test {
 protected:
  static constexpr std::size_t kRecords = 60'000;
  static constexpr std::size_t kBytes = 100;

  LiveCode() {
    rig.traffic = [this] {
      std::vector<Command> commands = also();
      for (std::string& key : rig.some_keys(updates, kRecords))
        commands.push_back(set_name(std::move(key), noise(rig.random, kBytes)));
      return commands;
    };
    use_packets_of(1500);
    rig.run(20s);
  }

  void use_packets_of(std::size_t bytes) {
    rig.broadcaster.change_settings({.rate_bits_per_second = 4'000'000,
                                     .max_packet_bytes = bytes,
                                     .terminal_cache_bytes = 2'000'000,
                                     .live_code = broadcast::LiveCodeUse::kAlways});
  }
  [[nodiscard]] double planned_wait() const { return seconds(rig.broadcaster.status().outlook.record_wait); }
  core::Query portfolio() { return {.keys = rig.some_keys(40, kRecords)}; }

  /// In seconds. `meanwhile` is called a third of the way through.
  double wait_for(
      const core::Query& query, const std::function<void()>& meanwhile = [] {}) {
    const Instant start = rig.now;
    const core::ReadId read = rig.terminal->open(query);
    if (!rig.await(read, from_seconds(planned_wait() / 3))) {
      meanwhile();
      EXPECT_TRUE(rig.await(read, 120s)) << rig.pending.reason;
    }
    rig.terminal->close(read);
    return seconds(rig.now - start);
  }

  Rig rig{noisy_store(kRecords, kBytes), 2'000'000};
  std::size_t updates = 6;
  std::function<std::vector<Command>()> also = [] { return std::vector<Command>(); };
};

TEST_F(LiveCode, AReadWaitsAsPlannedAndLossCostsLittleMoreThanItsShare) {
  ASSERT_EQ(live_groups_of(rig) & only(kNames), only(kNames));
  const double clear = wait_for(portfolio());
  EXPECT_NEAR(clear, planned_wait(), planned_wait() / 4);
  rig.loss = 0.1;
  EXPECT_LT(wait_for(portfolio()), clear * 1.5);
}

TEST_F(LiveCode, AWaitingReadIsToldHowLongItHasLeft) {
  Instant expected;
  const double wait = wait_for(portfolio(), [&] { expected = rig.now + rig.pending.expected_wait; });
  EXPECT_NEAR(seconds(rig.now - expected), 0, wait / 5);
}

TEST_F(LiveCode, ARepairedGapCostsOnlyItsOwnTime) {
  EXPECT_LT(wait_for(portfolio(), [&] { rig.black_out(300ms); }), planned_wait() * 1.3);
}

TEST_F(LiveCode, NothingFromBeforeAnAbandonedGapIsSolvedWith) {
  updates = 30;
  for (int read = 0; read < 3; ++read) wait_for(portfolio(), [&] { rig.black_out(25s); });
}

TEST_F(LiveCode, ListingsRemovalsMovesAndValuesThatDoNotFitAreAnsweredRightly) {
  core::Query query = portfolio();
  for (std::size_t place = 0; place < 10; ++place) query.keys.push_back(query.keys[place] + "+7");
  also = [&] {
    const std::vector<std::string> keys = rig.some_keys(2, kRecords);
    return std::vector{delete_key(keys[0]), set_name(keys[1], noise(rig.random, kBytes + 1))};
  };
  for (std::size_t place = 0; place < 10; ++place) {
    std::vector commands{delete_key(query.keys[10 + place]), set_name(query.keys[20 + place], "short")};
    for (int number = 0; number < 60; ++number)
      commands.push_back(
          set_name(fmt::format("{}+{}", query.keys[place], number), noise(rig.random, kBytes)));
    rig.commit_now(commands);
  }
  rig.run(5s);
  ASSERT_NE(live_groups_of(rig), 0U);
  EXPECT_LT(wait_for(query), planned_wait() * 1.5);
}

TEST_F(LiveCode, ARecordThatOnceSpilledIsReadFromACacheThatHoldsManyTurns) {
  rig.settings.cache_bytes = 200'000'000;
  rig.power_on();
  const std::string key = numbered_key(30'000);
  for (const std::size_t bytes : {kBytes + 50, kBytes}) {
    rig.commit_now({set_name(key, noise(rig.random, bytes))});
    rig.run(from_seconds(planned_wait() * 2));
  }
  EXPECT_TRUE(rig.read({.keys = {key}}, from_seconds(planned_wait() * 2))) << rig.pending.reason;
}

TEST_F(LiveCode, RecordsThatHaveJustSpilledDoNotWaitForTheirRows) {
  const core::Query query = portfolio();
  std::vector<Command> commands;
  for (const std::string& key : query.keys) commands.push_back(set_name(key, noise(rig.random, kBytes + 1)));
  rig.commit_now(commands);
  rig.power_on();
  EXPECT_LT(wait_for(query), planned_wait());
}

TEST_F(LiveCode, AReadEndsInACacheFarBelowThePlan) {
  rig.settings.cache_bytes = 300'000;
  rig.loss = 0.01;
  rig.power_on();
  const core::Query query{.keys = rig.some_keys(340, kRecords)};
  for (std::size_t place = 0; place < 15; ++place)
    rig.commit_now({set_name(query.keys[place], noise(rig.random, 1 + 350 * place))});
  EXPECT_TRUE(rig.read(query, 120s)) << rig.pending.reason;
}

TEST_F(LiveCode, ASnapshotsReportsDoNotTakeWhatAReadHasCollected) {
  updates = 150;
  rig.run(20s);
  ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}, .fields = {{"bid"}}, .pin = rig.pin()}, 5s));
  EXPECT_LT(wait_for({.keys = rig.some_keys(25, kRecords)}), planned_wait() * 1.15);
}

TEST_F(LiveCode, OtherRecordsChangesThatAreNoMasksCostOnlyAFewSymbols) {
  const double wait = wait_for(portfolio(), [&] {
    std::vector<Command> commands;
    for (std::string& key : rig.some_keys(800, kRecords)) commands.push_back(delete_key(std::move(key)));
    rig.commit_now(commands);
  });
  EXPECT_LT(wait, planned_wait() * 1.3);
}

TEST_F(LiveCode, AReadGoesOnThroughATakeoverAndANewField) {
  const double wait = wait_for(portfolio(), [&] {
    rig.broadcaster.take_over(2, rig.store.version() - 2, rig.now);
    rig.add_field("volume");
  });
  EXPECT_LT(wait, planned_wait() * 1.4);
}

TEST_F(LiveCode, ASnapshotIsTakenBackFromSolvedRecords) {
  core::Query query = portfolio();
  query.pin = rig.pin();
  ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}, .fields = {{"bid"}}, .pin = query.pin}, 5s));
  const Version pinned = rig.store.version();
  for (const std::string& key : query.keys) rig.commit_now({set_name(key, noise(rig.random, kBytes))});
  const std::optional<core::CoreAnswer> answer = rig.read(query, 60s);
  ASSERT_TRUE(answer) << rig.pending.reason;
  EXPECT_LE(answer->version, pinned);
}

TEST_F(LiveCode, AScanAndAReadTooLargeForItsStrandsBothEnd) {
  EXPECT_TRUE(rig.read({.prefix = "K0001", .limit = 1000}, from_seconds(planned_wait() * 1.5)));
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(2000, kRecords)}, 100s)) << rig.pending.reason;
}

TEST_F(LiveCode, TheNextPiecesOfASnapshotsScanAreSolvedBesideTheFirst) {
  core::Query query{.prefix = "K", .limit = 1000};
  query.pin = rig.pin();
  const Instant start = rig.now;
  for (std::size_t first = 10'000; first < 14'000; first += query.limit) {
    query.after = numbered_key(first);
    ASSERT_TRUE(rig.read(query, 60s)) << rig.pending.reason;
  }
  EXPECT_LT(seconds(rig.now - start), planned_wait() * 1.6);
}

TEST_F(LiveCode, TwoPrefixesThatArePagedThroughTogetherWaitOnlyOnce) {
  const Instant start = rig.now;
  const auto page_of_prefix = [](std::size_t first, std::size_t page) {
    return core::Query{
        .prefix = numbered_key(first).substr(0, 6), .limit = 100, .after = numbered_key(first + 100 * page)};
  };
  const core::ReadId other = rig.terminal->open(page_of_prefix(31'000, 0));
  for (std::size_t page = 0; page < 10; ++page) {
    for (const std::size_t first : {2000, 31'000})
      ASSERT_TRUE(rig.read(page_of_prefix(first, page), 60s)) << rig.pending.reason;
  }
  rig.terminal->close(other);
  EXPECT_LT(seconds(rig.now - start), planned_wait() * 1.3);
}

TEST_F(LiveCode, AKeptPrefixIsAnsweredAtOnceForManyTurns) {
  rig.settings.keep = {"K00001"};
  rig.power_on();
  rig.commit_now({set_name(numbered_key(1500), "it has spilled")});
  core::Query query;
  for (int turn = 0; turn < 4; ++turn) {
    rig.run(40s);
    query.keys.clear();
    for (std::size_t number = 1001 + turn; number < 2000; number += 10)
      query.keys.push_back(numbered_key(number));
    EXPECT_TRUE(rig.read(query, 100ms)) << turn;
  }
  EXPECT_TRUE(rig.read({.keys = {numbered_key(1500)}}, 20s));
}

TEST_F(LiveCode, SoAreKeptRecordsThatTheTableDoesNotHold) {
  rig.commit_now({set_name(numbered_key(1500), noise(rig.random, 2 * kBytes))});
  rig.settings.keep = {"K00001"};
  rig.power_on();
  rig.run(60s);
  const std::string listed = numbered_key(1200) + "+";
  rig.commit_now({set_name(listed, noise(rig.random, kBytes))});
  rig.run(40s);
  for (const std::string& key : {numbered_key(1500), listed})
    EXPECT_TRUE(rig.read({.keys = {key}}, 100ms)) << key;
}

TEST_F(LiveCode, AKeptPrefixIsRightThoughItsRowsCameLongBeforeTheirReports) {
  rig.loss = 0;
  // One of the first stripes begins just after the start, so its own rows make it whole, with no solving.
  bool rows_begin = false;
  rig.settings.observer = [&](const wire::Block& block) {
    Reader in(block.payload);
    const std::optional<wire::Frame> frame = block.from_rows ? wire::read_frame(in) : std::nullopt;
    if (!frame || !std::holds_alternative<wire::SymbolFrame>(*frame)) return;
    const live_code::Symbol symbol = live_code::read_symbol(std::get<wire::SymbolFrame>(*frame).bytes);
    rows_begin = rows_begin || (symbol.stripe == 4 && symbol.index == 0);
  };
  rig.power_on();
  rig.run_until([&] { return rows_begin; });
  rig.settings.observer = nullptr;
  rig.settings.keep = {"K0000"};
  rig.power_on();
  rig.run(2s);
  std::deque<Bytes> late;
  rig.drops = [&](ByteView datagram) {
    const bool is_late = wire::traffic_of(datagram) != wire::Traffic::kBulk;
    if (is_late) late.emplace_back(datagram.begin(), datagram.end());
    return is_late;
  };
  rig.run(40s);
  for (const Bytes& datagram : late) {
    rig.terminal->receive(datagram, rig.now);
    rig.terminal->advance(rig.now);
  }
  rig.drops = [](ByteView) { return false; };
  for (int read = 0; read < 4; ++read)
    EXPECT_TRUE(rig.read({.keys = rig.some_keys(300, 10'000)}, 60s)) << rig.pending.reason;
}

TEST_F(LiveCode, SmallerPacketsBringANewTable) {
  wait_for(portfolio(), [&] { use_packets_of(1200); });
  EXPECT_NE(live_groups_of(rig), 0U);
}

TEST_F(LiveCode, AFadeInABurstOfUpdatesIsRepaired) {
  updates = 34;
  rig.run(60s);
  const core::ReadId read = rig.terminal->open(portfolio());
  const std::uint64_t abandoned = rig.status().gaps_abandoned;
  updates = 200;
  rig.run(4s);
  rig.black_out(400ms);
  rig.run(6s);
  updates = 34;
  EXPECT_TRUE(rig.await(read, 60s)) << rig.pending.reason;
  EXPECT_EQ(rig.status().gaps_abandoned, abandoned);
}

/// Its stripes are far longer than a piece, and every piece has records that have spilled and keep changing.
class LiveCodeScan : public testing::Test {
 protected:
  LiveCodeScan() {
    rig.broadcaster.change_settings({.rate_bits_per_second = 4'000'000,
                                     .terminal_cache_bytes = 2'000'000,
                                     .live_code = broadcast::LiveCodeUse::kAlways});
    rig.run(5s);
    rig.traffic = [this] { return std::vector{spill(rig.random() % 250)}; };
    std::vector<Command> commands;
    for (std::size_t piece = 0; piece < 250; ++piece) commands.push_back(spill(piece));
    rig.commit_now(commands);
    rig.run(30s);
  }

  Command spill(std::size_t piece) { return set_name(numbered_key(piece * 1000 + 7), noise(rig.random, 30)); }

  bool scans(std::size_t records) {
    EXPECT_EQ(live_groups_of(rig), only(kNames));
    core::Query query{.prefix = "K", .limit = 1000};
    query.pin = rig.pin();
    for (std::size_t first = 0; first < records; first += query.limit) {
      query.after = numbered_key(first);
      if (!rig.read(query, 60s)) return false;
      rig.run(100ms);
    }
    return true;
  }

  Rig rig{noisy_store(250'000, 18), 2'000'000};
};

TEST_F(LiveCodeScan, OfMoreEndsInACacheThatHoldsATurn) {
  rig.settings.cache_bytes = 60'000'000;
  rig.power_on();
  rig.run(30s);
  EXPECT_TRUE(scans(60'000)) << rig.pending.reason;
}

TEST_F(LiveCodeScan, KeepsNoSpilledRecordAcrossAnAbandonedGap) {
  ASSERT_TRUE(scans(1000));
  rig.black_out(25s);
  rig.run(4s);
  EXPECT_TRUE(rig.read({.prefix = "K", .limit = 4000, .after = numbered_key(2000)}, 60s))
      << rig.pending.reason;
}

TEST_F(LiveCodeScan, OfAsMuchAsTheCacheEnds) { EXPECT_TRUE(scans(110'000)) << rig.pending.reason; }

TEST(LiveCodeStart, InHeavyLossCatchesUpWithReportsThatTakeAThirdOfTheAir) {
  constexpr std::size_t kCache = 6'000'000;
  Rig rig(noisy_store(60'000, 175), kCache);
  rig.broadcaster.change_settings({.rate_bits_per_second = 4'000'000,
                                   .terminal_cache_bytes = kCache,
                                   .live_code = broadcast::LiveCodeUse::kAlways});
  rig.traffic = [&] {
    std::vector<Command> commands;
    for (std::string& key : rig.some_keys(100, 60'000))
      commands.push_back(set_name(std::move(key), noise(rig.random, 175)));
    return commands;
  };
  rig.run(60s);
  rig.loss = 0.125;
  rig.power_on();
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(20, 60'000)}, 120s)) << rig.pending.reason;
}

TEST(LiveCodeChoice, TakesNoiseFarBeyondTheCacheUntilItsChangesAreNoLongerMasks) {
  Rig rig(noisy_store(250'000, 18), 2'000'000);
  std::vector<Command> odd;
  for (std::string& key : rig.some_keys(100, 250'000))
    odd.push_back(set_name(std::move(key), noise(rig.random, 60)));
  rig.commit_now(odd);
  rig.run(5s);
  EXPECT_EQ(live_groups_of(rig), only(kNames));
  rig.traffic = [&] {
    std::vector<Command> commands;
    for (std::string& key : rig.some_keys(600, 1000))
      commands.push_back(set_name(std::move(key), noise(rig.random, 1 + rig.random() % 18)));
    return commands;
  };
  rig.run_until([&] { return live_groups_of(rig) == 0; }, 1s);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(40, 250'000)}, 60s));
}

TEST(LiveCodeChoice, StandsAfterARestartThoughTheMarketIsTooSmallToEnterIt) {
  Rig before(noisy_store(250'000, 18), 2'000'000);
  before.run(5s);
  ASSERT_EQ(live_groups_of(before), only(kNames));
  Rig after(noisy_store(250'000, 18), 2'500'000);
  after.broadcaster.stand_down();
  after.broadcaster.keep_bookmark(before.broadcaster.bookmark());
  after.broadcaster.take_over(2, 0, after.now);
  after.run(15s);
  EXPECT_EQ(live_groups_of(after), only(kNames));
}

TEST(LiveCodeChoice, LeavesAsPagesWhatIsNearTheCacheOrCompressesOrIsTooWideOrSlowToSolveFor) {
  Rig near(noisy_store(150'000, 18), 2'000'000);
  Rig slow(noisy_store(250'000, 18), 2'000'000, 800'000);
  Rig wide(noisy_store(60'000, 100), 2'000'000);
  store::StoreBuilder builder(quote_schema());
  for (std::size_t number = 0; number < 350'000; ++number)
    builder.add({numbered_key(number), 1, Value(), noise(near.random, 8 + near.random() % 11)});
  Rig uneven(builder.finish(), 2'000'000);
  for (Rig* rig : {&near, &slow, &wide, &uneven}) {
    rig->run(15s);
    EXPECT_EQ(live_groups_of(*rig), 0U);
  }
}

}  // namespace
}  // namespace kestrel::terminal_testing
