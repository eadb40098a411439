// Each test leaves one defence as the only thing between the terminal and a broken promise.
#include "expected_failure.h"
#include "format/wire/seal.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

using Recording = std::vector<std::pair<Instant, Bytes>>;

const core::Query kFirstKey{.keys = {numbered_key(0)}};

/// What airs during `action`, whether or not the terminal hears it.
Recording record(Rig& rig, const std::function<void()>& action) {
  Recording air;
  rig.tap = [&](ByteView datagram) { air.emplace_back(rig.now, Bytes(datagram.begin(), datagram.end())); };
  action();
  rig.tap = [](ByteView) {};
  return air;
}

/// Restarts the terminal with its clock set back to the start of the recording, and plays that to it. So its
/// clock is exactly as slow as its link is late, and it can notice neither. The rig cannot run on afterwards.
std::optional<core::CoreAnswer> first_answer_in_replay(Rig& rig, const Recording& air,
                                                       const core::Query& query,
                                                       const SavedCache& cache = {}) {
  rig.now = air.front().first;
  rig.restart_with(cache);
  const core::ReadId read = rig.terminal->open(query);
  for (const auto& [arrival, datagram] : air) {
    rig.now = arrival;
    rig.terminal->receive(datagram, arrival);
    rig.terminal->advance(arrival);
    if (const auto due = rig.terminal->to_remember(arrival, rig.wall())) rig.terminal->saved(*due);
    core::Outcome outcome = rig.terminal->answer(read, arrival);
    if (auto* answer = std::get_if<core::CoreAnswer>(&outcome)) return std::move(*answer);
  }
  return std::nullopt;
}

TEST(Lease, ABroadcasterThatCommitsNothingFallsSilent) {
  Rig rig(store_testing::loaded_store(2000));
  rig.run(5s);
  std::vector<Bytes> within;
  std::vector<Bytes> after;
  rig.commit_now({set_name(numbered_key(0), "Last")});
  for (Duration since = 5ms; since < 3s; since += 5ms)
    rig.broadcaster.poll(rig.now + since, since <= kTakeoverTimeout ? within : after);
  EXPECT_FALSE(within.empty());
  EXPECT_EQ(after.size(), 0U);
}

class Restart : public testing::Test {
 public:
  /// Records an answer and the `before` that led up to it, with air to spare after it.
  void answer_after(Duration before) {
    rig.run(10s);
    air = record(rig, [&] {
      rig.run(before);
      returned = rig.read(kFirstKey, 5s).value().version;
      state_then = rig.remembered;
      rig.run(15s);
    });
  }

  Rig rig{loaded_store(100)};
  Recording air;
  Version returned = 0;
  core::Remembered state_then;
};

TEST_F(Restart, ACurrentStateFolderPreventsARewindHoweverSlowTheClock) {
  answer_after(30s);
  rig.remembered = state_then;
  EXPECT_GE(first_answer_in_replay(rig, air, kFirstKey).value().version, returned);
}

TEST_F(Restart, AClockWithinItsBoundPreventsARewindWithAnEmptyStateFolder) {
  answer_after(4s);
  rig.remembered = {};
  rig.settings.clock_bound = 4500ms;
  EXPECT_GE(first_answer_in_replay(rig, air, kFirstKey).value().version, returned);
}

TEST_F(Restart, NoAnswerIsLaterThanTheFloorOnDisk) {
  const core::ReadId read = rig.terminal->open(kFirstKey);
  ASSERT_TRUE(rig.await(read, 20s));
  const core::Remembered on_disk = rig.remembered;
  for (int step = 0; step < 100; ++step) {
    rig.run(100ms);
    rig.terminal->saved(on_disk);  // As if no later write had finished.
    if (const auto answer = rig.await(read, 0s)) {
      ASSERT_LE(answer->time, on_disk.floor);
    }
  }
  EXPECT_EQ(rig.pending.condition, core::Condition::kSavingFloor);
}

TEST_F(Restart, NeitherTheAirNorASavedCacheLeadsBackToALowerLineage) {
  ASSERT_TRUE(rig.read(kFirstKey, 20s));
  const SavedCache cache = rig.save_cache();
  rig.restart_with(cache);
  ASSERT_GT(rig.status().page_bytes, 0U);
  ++rig.remembered.lineage;
  rig.restart_with(cache);
  EXPECT_EQ(rig.status().page_bytes, 0U);
  EXPECT_FALSE(rig.read(kFirstKey, 20s));
}

TEST_F(Restart, ACacheOfFormatFourIsDiscardedSinceItsPagesMayBeMislabelled) {
  ASSERT_TRUE(rig.read(kFirstKey, 20s));
  SavedCache cache = rig.save_cache();
  cache.front().front() = 4;
  rig.restart_with(cache);
  EXPECT_EQ(rig.status().page_bytes, 0U);
  EXPECT_TRUE(rig.read(kFirstKey, 20s));
}

TEST_F(Restart, ASnapshotCannotNameATimeThatAnEarlierRunMayHavePassed) {
  rig.run(10s);
  const FeedTime minute = std::chrono::ceil<std::chrono::minutes>(rig.wall() + 2s);
  rig.run(minute - rig.wall() - 1s);
  rig.power_on();
  EXPECT_FALSE(rig.read({.keys = kFirstKey.keys, .pin = rig.pin({minute})}, 20s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kAborted);
}

TEST(Contradiction, DropsTheCacheButNotTheLastVersionReturned) {
  Rig rig(loaded_store(100));
  rig.run(10s);
  const Recording missed = record(rig, [&] { rig.black_out(1s); });
  const Version returned = rig.read({}, 5s).value().version;

  wire::SealWriter faulty(Rig::kFeed, wire::certify(rig.root, Rig::kFeed, wire::KeySeed{2}, 1), 1500);
  const Bytes no_frame(20, 0xFF);
  const wire::BlockLabel label{.epoch = 9, .lineage = 1, .name = Rig::kLineageName, .origin = 1};
  rig.terminal->receive(faulty.write(label, no_frame).front(), rig.now);
  ASSERT_EQ(rig.terminal->status(rig.now).contradictions, 1U);
  for (const auto& [aired, datagram] : missed) rig.terminal->receive(datagram, rig.now);
  const Version replayed = rig.terminal->status(rig.now).version;
  ASSERT_TRUE(replayed > 0 && replayed < returned);
  EXPECT_FALSE(rig.read({}, 0s));
}

TEST(PinnedSnapshot, ExpiresAfterTwoCyclesEvenWithItsRecordsInHand) {
  Rig rig(loaded_store(100));
  const core::ReadId read = rig.terminal->open({.keys = kFirstKey.keys, .pin = rig.pin()});
  ASSERT_TRUE(rig.await(read, 90s));
  rig.run(2 * rig.terminal->status(rig.now).cycle);
  EXPECT_FALSE(rig.await(read, 0s));
}

store::Store incompressible_store(std::size_t records) {
  store::StoreBuilder builder(quote_schema());
  std::mt19937_64 random(2);  // NOLINT(cert-*): tests must repeat
  for (std::size_t number = 0; number < records; ++number) {
    std::string name(100, ' ');
    for (char& character : name) character = static_cast<char>(random());
    builder.add({numbered_key(number), Value(), Value(), name});
  }
  return builder.finish();
}

TEST(PinnedSnapshot, AllowsForACycleThatIsAnnouncedAQuarterTooLong) {
  Rig rig(incompressible_store(20'000), 4'000'000, 1'000'000);
  rig.run(60s);
  ASSERT_GT(rig.status().cycle, 3 * kMinCycle);
  const core::ReadId read = rig.terminal->open({.keys = kFirstKey.keys, .pin = rig.pin()});
  double oldest_in_cycles = 0;
  // Chance loss may hold an answer back for a moment, so only the abort ends its life.
  for (const Instant end = rig.now + 5min; rig.pending.condition != core::Condition::kAborted;
       rig.run(100ms)) {
    ASSERT_LT(rig.now, end);
    if (const auto answer = rig.await(read, 0s))
      oldest_in_cycles = std::max(oldest_in_cycles, seconds(answer->age) / seconds(rig.status().cycle));
  }
  EXPECT_LE(oldest_in_cycles * 1.25, 2);
  EXPECT_GT(oldest_in_cycles, 1.25);
}

TEST(HotRecords, AirFromTheStartOfANewFeedWhoseCycleHasYetToBeMeasured) {
  Rig rig(noisy_store(20'000, 500));
  const core::Query hot{.keys = rig.some_keys(50, 20'000)};
  rig.broadcaster.change_settings({.rate_bits_per_second = 4'000'000, .popular_keys = hot.keys});
  const Instant began = rig.now;
  EXPECT_TRUE(rig.read(hot, 10s)) << rig.pending.reason;
  expect_failure("longer", [&] { EXPECT_LE(rig.now - began, 6s) << "they take longer"; });
}

TEST(HotRecords, HaveTheirPricesAiredFarMoreOftenThanTheRest) {
  Rig rig(noisy_store(20'000, 500));
  const core::Query hot{.keys = rig.some_keys(100, 20'000)};
  rig.broadcaster.change_settings({.rate_bits_per_second = 4'000'000, .popular_keys = hot.keys});
  const Instant began = rig.now;
  EXPECT_TRUE(rig.read(hot, 17s)) << rig.pending.reason;
  expect_failure("longer", [&] { EXPECT_LE(rig.now - began, 7s) << "they take longer"; });
  rig.loss = 0;
  for (int start = 0; start < 4; ++start) {
    rig.remembered = {};
    rig.power_on();
    EXPECT_TRUE(rig.read({.keys = hot.keys, .fields = {{"bid"}}}, 4s)) << rig.pending.reason;
    EXPECT_TRUE(rig.read(hot, 15s)) << rig.pending.reason;
  }
}

TEST(HotRecords, AreBroughtUpToTheVersionOfTheAnswer) {
  Rig rig(incompressible_store(20'000), 4'000'000, 1'000'000);
  core::Query hot{.fields = {{"name"}}};
  for (std::size_t number = 0; number < 200; ++number) hot.keys.push_back(numbered_key(100 * number));
  rig.broadcaster.change_settings(
      {.rate_bits_per_second = 1'000'000, .terminal_cache_bytes = 4'000'000, .popular_keys = hot.keys});
  // The records take turns, so that a later change does not hide a missed one.
  rig.traffic = [&] {
    const Version version = rig.store.version();
    const std::string& key = hot.keys[version % hot.keys.size()];
    return std::vector<Command>{{Command::Kind::kSet, key, {{kName, std::to_string(version)}}}};
  };
  rig.run(60s);
  for (int round = 0; round < 10; ++round) {
    rig.remembered = {};
    rig.power_on();
    ASSERT_TRUE(rig.read(hot, 10s)) << "their pages take 20 s to air";
  }
}

/// A warm terminal on a slow link, where a window comes long before a page airs again.
class SuspectPages : public testing::Test {
 public:
  static constexpr std::size_t kPages = 80;
  static constexpr std::size_t kKeysApart = 300;  ///< More than a page holds.

  SuspectPages() { rig.run(90s); }

  static core::Query name_on(std::size_t page) {
    return {.keys = {numbered_key(page * kKeysApart)}, .fields = {{"name"}}};
  }

  /// Commits one version, which renames a record on each of those pages.
  void rename(std::size_t first_page, std::size_t end_page) {
    std::vector<Command> commands;
    for (std::size_t page = first_page; page < end_page; ++page)
      commands.push_back({Command::Kind::kSet, name_on(page).keys[0], {{kName, kNewName}}});
    rig.commit_now(std::move(commands));
  }

  void lose_a_renaming_of_every_page() {
    rig.loss = 1;
    rename(0, kPages);
    rig.run(30s);
    rig.loss = 0;
    rig.run_until([&] { return rig.status().gaps_abandoned > 0; });
  }

  /// The rig holds each answer against its model.
  void read_every_page() {
    for (std::size_t page = 0; page < kPages; ++page) ASSERT_TRUE(rig.read(name_on(page), 60s));
  }

  const std::string kNewName = "Renamed";
  Rig rig{incompressible_store((kPages + 1) * kKeysApart), 8'000'000, 1'000'000};
};

// Windows start their spans at a few versions only, so one cache is saved at each of many in a row.
TEST_F(SuspectPages, NoWindowClearsAPageThatChangedInTheFirstVersionMissed) {
  rig.loss = 0;
  std::vector<SavedCache> caches;
  for (std::size_t page = 0; page < kPages; ++page) {
    rig.run_until([&] { return rig.status().version >= rig.store.version(); });
    caches.push_back(rig.save_cache());
    rename(page, page + 1);
  }
  const Recording air = record(rig, [&] { rig.run(6s); });
  rig.remembered = {};
  ASSERT_TRUE(first_answer_in_replay(rig, air, name_on(kPages), caches.front())) << "no window came";
  for (std::size_t page = 0; page < kPages; ++page) {
    if (const auto answer = first_answer_in_replay(rig, air, name_on(page), caches[page])) {
      ASSERT_EQ(core::values_of(answer->table, 0), std::vector<Value>{kNewName}) << "page " << page;
    }
  }
}

TEST_F(SuspectPages, StaySuspectThroughASaveAndARestart) {
  lose_a_renaming_of_every_page();
  rig.restart_with(rig.save_cache());
  rig.run(8s);
  read_every_page();
}

TEST_F(SuspectPages, AreNotClearedByAWindowFromBeforeTheGapEnded) {
  const Recording early = record(rig, [&] { rig.black_out(3s); });
  lose_a_renaming_of_every_page();
  for (const auto& [aired, datagram] : early) rig.terminal->receive(datagram, rig.now);
  read_every_page();
}

TEST_F(SuspectPages, AreNotReadForASnapshot) {
  lose_a_renaming_of_every_page();
  rig.run(5s);
  core::Query query{.fields = {{"name"}}, .pin = rig.pin()};
  for (std::size_t page = 0; page < kPages; ++page) query.keys.push_back(name_on(page).keys[0]);
  ASSERT_GT(rig.status().pages_suspect, 0U);
  EXPECT_TRUE(rig.read(query, 60s)) << rig.pending.reason;
}

TEST_F(SuspectPages, AnOpenReadForgetsItsValuesWithThem) {
  core::Query query = name_on(0);
  query.watch = true;
  const core::ReadId watch = rig.terminal->open(query);
  ASSERT_TRUE(rig.await(watch, 0s));
  lose_a_renaming_of_every_page();
  EXPECT_EQ(core::values_of(rig.await(watch, 60s).value().table, 0), std::vector<Value>{kNewName});
}

}  // namespace
}  // namespace kestrel::terminal_testing
