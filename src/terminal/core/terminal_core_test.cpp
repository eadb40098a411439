#include <algorithm>

#include "expected_failure.h"
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

std::vector<core::CoreEvent::Kind> kinds(const std::vector<core::CoreEvent>& events) {
  std::vector<core::CoreEvent::Kind> result;
  result.reserve(events.size());
  for (const core::CoreEvent& event : events) result.push_back(event.kind);
  return result;
}

TEST(Terminal, AnswersAtOnceFromAWarmCacheWithAbsentKeysToo) {
  Rig rig(loaded_store(kRecords));
  tick_prices(rig);
  rig.run(15s);
  const auto answer = rig.read({.keys = rig.some_keys(500, 2 * kRecords)}, 0s);
  ASSERT_TRUE(answer) << rig.pending.reason;
  EXPECT_LT(answer->age, 200ms);
}

TEST(Terminal, StaysWithinItsCacheAndCollectsTheRestFromTheAir) {
  Rig rig(noisy_store(kRecords, 200), 3'000'000, 8'000'000);
  tick_prices(rig);
  rig.run(60s);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords), .fields = {{"bid"}}}, 0s));
  EXPECT_FALSE(rig.read({.keys = rig.some_keys(500, kRecords)}, 0s));
  EXPECT_GT(rig.pending.expected_wait, 0s);
  for (int read = 0; read < 5; ++read) {
    EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 8s)) << "the schedule counts on the cache";
    EXPECT_LE(rig.terminal->status(rig.now).cache_bytes, 3'000'000U);
  }
}

TEST(Terminal, MakesRoomForAReadAsSoonAsItIsOpened) {
  Rig rig(noisy_store(kRecords, 200), 3'000'000, 40'000'000);
  rig.run(10s);
  ASSERT_GT(rig.terminal->status(rig.now).cache_bytes, 2'700'000U);
  const core::ReadId read = rig.terminal->open({.keys = rig.some_keys(3000, kRecords)});
  do {
    EXPECT_LE(rig.terminal->status(rig.now).cache_bytes, 3'000'000U);
  } while (rig.terminal->prepare(read));
  EXPECT_TRUE(rig.await(read, 30s));
}

TEST(Terminal, NeverEndsAGapBeforeItBeganWhenPacketsWaitedInTheSocket) {
  Rig rig(loaded_store(1000));
  rig.run(5s);
  rig.terminal->take_events();
  std::vector<std::pair<Bytes, Instant>> waiting;
  rig.tap = [&](ByteView datagram) {
    waiting.emplace_back(Bytes(datagram.begin(), datagram.end()), rig.now);
  };
  rig.black_out(1s);
  for (const auto& [datagram, arrival] : waiting) rig.terminal->receive(datagram, arrival);
  const std::vector<core::CoreEvent> events = rig.terminal->take_events();
  ASSERT_GE(events.size(), 2U);
  EXPECT_EQ(events.back().kind, core::CoreEvent::Kind::kGapRepaired);
  EXPECT_TRUE(std::ranges::is_sorted(events, {}, &core::CoreEvent::at));
}

TEST(Terminal, LosesNoTurnWhenTheSameServerTakesOverAgain) {
  Rig rig(noisy_store(kRecords, 200), 3'000'000, 4'000'000);
  rig.run(60s);
  const core::ReadId read = rig.terminal->open({.keys = rig.some_keys(500, kRecords)});
  ASSERT_FALSE(rig.await(read, 2s));
  const Duration turn = rig.broadcaster.status().outlook.record_wait;
  rig.broadcaster.take_over(2, rig.store.version() - 2, rig.now);
  const Instant began = rig.now;
  EXPECT_TRUE(rig.await(read, turn));
  expect_failure("longer", [&] { EXPECT_LE(rig.now - began, turn - 500ms) << "it waits longer"; });
}

TEST(Terminal, FollowsKeysThroughSplitsAndMerges) {
  Rig rig(loaded_store(kRecords / 2, 2));
  churn(rig);
  const core::ReadId watch = rig.terminal->open({.keys = rig.some_keys(500, kRecords), .watch = true});
  for (int round = 0; round < 60; ++round) {
    ASSERT_TRUE(rig.await(watch, 20s)) << rig.pending.reason;
    ASSERT_TRUE(rig.read({.keys = rig.some_keys(200, kRecords)}, 20s));
    rig.run(500ms);
  }
}

TEST(Terminal, ScansAPrefixWhenNotEvenTheKeysFit) {
  Rig rig(loaded_store(kRecords), 1);
  tick_prices(rig);
  const auto answer = rig.read({.prefix = "K00012", .limit = 400}, 60s);
  ASSERT_TRUE(answer) << rig.pending.reason;
  ASSERT_EQ(answer->table.rows(), 400U);
  EXPECT_EQ(answer->table.key(0), numbered_key(12'000));
  EXPECT_EQ(answer->table.key(399), numbered_key(12'399));
}

TEST(Terminal, ScansAPrefixThatDoesNotFitWhilePagesComeAheadOfTheReports) {
  Rig rig(noisy_store(kRecords, 100), 256'000);
  tick_prices(rig);
  std::deque<std::pair<Instant, Bytes>> queued;
  rig.drops = [&](ByteView datagram) {
    for (; !queued.empty() && queued.front().first <= rig.now; queued.pop_front())
      rig.terminal->receive(queued.front().second, rig.now);
    if (wire::traffic_of(datagram) == wire::Traffic::kBulk) return false;
    queued.emplace_back(rig.now + 1s, Bytes(datagram.begin(), datagram.end()));
    return true;
  };
  rig.settings.cache_bytes = 1;
  rig.power_on();
  EXPECT_TRUE(rig.read({.prefix = "K0001", .limit = 450, .fields = {{"bid"}}}, 90s)) << rig.pending.reason;
}

TEST(Terminal, RepairsAOneSecondGapWithoutReloading) {
  Rig rig(loaded_store(kRecords));
  tick_prices(rig);
  rig.run(15s);
  const core::ReadId watch = rig.terminal->open({.keys = rig.some_keys(500, kRecords), .watch = true});
  const std::uint64_t loaded = rig.terminal->status(rig.now).pages_loaded;
  rig.terminal->take_events();
  rig.black_out(1s);
  EXPECT_FALSE(rig.await(watch, 30ms));
  EXPECT_EQ(rig.pending.condition, core::Condition::kGap);
  EXPECT_TRUE(rig.await(watch, 900ms));
  // Prices may come back a moment before whole records.
  std::vector events = kinds(rig.terminal->take_events());
  std::erase(events, core::CoreEvent::Kind::kFirstGroupResumed);
  EXPECT_EQ(events, (std::vector{core::CoreEvent::Kind::kGapOpened, core::CoreEvent::Kind::kGapRepaired}));
  EXPECT_EQ(rig.terminal->status(rig.now).pages_loaded, loaded);
}

TEST(Terminal, KeepsItsCacheThroughAnOutageThatTheMonitorsSharedToo) {
  Rig rig(loaded_store(kRecords));
  tick_prices(rig);
  rig.run(15s);
  const Version heard = rig.store.version() - 2;
  rig.broadcaster.heard(heard);
  rig.black_out(12s);
  rig.run(5s);
  rig.broadcaster.take_over(2, heard, rig.now);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 2s));
  EXPECT_EQ(rig.terminal->status(rig.now).gaps_abandoned, 0U);
}

class PromiseOfAReplay : public testing::Test {
 protected:
  PromiseOfAReplay() {
    rig.loss = 0;
    rig.settings.observer = [this](const wire::Block& block) {
      for (Reader payload(block.payload); !payload.done();) {
        const std::optional<wire::Frame> frame = wire::read_frame(payload);
        if (const auto* beacon = frame ? std::get_if<wire::BeaconFrame>(&*frame) : nullptr)
          promised = beacon->replay_pending;
      }
    };
    rig.power_on();
    rig.run(5s);
    heard = rig.store.version();
    rig.broadcaster.heard(heard, heard + 1);
    rig.run(400ms);
    EXPECT_FALSE(promised);
  }

  void TearDown() override {
    rig.broadcaster.heard(rig.store.version());
    rig.run(500ms);
    EXPECT_FALSE(promised) << "the monitors have everything";
  }

  Rig rig{loaded_store(kRecords)};
  Version heard = 0;
  bool promised = false;
};

TEST_F(PromiseOfAReplay, ComesAtOnceWhenTheMonitorsHaveAHole) {
  rig.broadcaster.heard(heard, rig.store.version());
  rig.run(150ms);
  EXPECT_TRUE(promised);
}

// Its send queue has then dropped reports, and its monitors may be too starved to say so.
TEST_F(PromiseOfAReplay, ComesAtOnceFromASenderThatWasHeldUp) {
  rig.now += 350ms;
  rig.run(150ms);
  EXPECT_TRUE(promised);
}

TEST(Terminal, RevalidatesWhatALongOutageLeftUnchanged) {
  Rig rig(noisy_store(kRecords, 100), 4'000'000, 1'000'000);
  tick_prices(rig, 3);
  rig.run(80s);
  rig.black_out(120s);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords), .fields = {{"name"}}}, 5s))
      << "names did not change";
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 20s));
  EXPECT_EQ(rig.terminal->status(rig.now).gaps_abandoned, 1U);
}

TEST(Terminal, RestartsFromItsSavedCacheAndSeesADeletionThatItMissed) {
  Rig rig(noisy_store(kRecords, 100), 4'000'000, 1'000'000);
  rig.run(80s);
  const SavedCache cache = rig.save_cache();
  rig.traffic = [] { return std::vector{delete_key(numbered_key(5))}; };
  rig.black_out(30s);
  rig.restart_with(cache);
  EXPECT_TRUE(rig.read({.keys = {numbered_key(5000), numbered_key(15'000)}}, 5s));
  const auto answer = rig.read({.keys = {numbered_key(5)}}, 30s);
  ASSERT_TRUE(answer);
  EXPECT_FALSE(answer->table.present(0));
}

TEST(Terminal, FinishesAPinnedSnapshotInALaterCycleAndAcrossAGap) {
  Rig rig(loaded_store(kRecords / 2, 2), 4'000'000, 20'000'000);
  churn(rig);
  const core::PinId pin = rig.pin();
  const auto first = rig.read({.keys = rig.some_keys(250, kRecords), .pin = pin}, 90s);
  ASSERT_TRUE(first) << rig.pending.reason;
  rig.black_out(rig.terminal->status(rig.now).cycle + 100ms);
  const auto second = rig.read({.keys = rig.some_keys(1000, kRecords), .pin = pin}, 90s);
  ASSERT_TRUE(second) << rig.pending.reason;
  EXPECT_EQ(first->version, second->version);

  rig.run(rig.terminal->status(rig.now).cycle);
  EXPECT_FALSE(rig.read({.keys = {numbered_key(0)}, .pin = pin}, 90s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kAborted);
}

TEST(Terminal, PinsTheFirstVersionOfATimeUntilALaterOneHasBeenReturned) {
  Rig rig(loaded_store(kRecords));
  tick_prices(rig);
  rig.run(10s);
  const FeedTime minute = std::chrono::ceil<std::chrono::minutes>(rig.wall());
  const auto answer = rig.read({.keys = rig.some_keys(100, kRecords), .pin = rig.pin({minute})}, 90s);
  ASSERT_TRUE(answer) << rig.pending.reason;
  EXPECT_GE(answer->time, minute);
  EXPECT_LT(answer->time, minute + 110ms);
  rig.run(500ms);
  EXPECT_EQ(rig.read({.keys = core::keys_of(answer->table), .pin = rig.pin({minute})}, 0s).value().version,
            answer->version);
  ASSERT_TRUE(rig.read({}, 1s));
  EXPECT_FALSE(rig.read({.keys = {"any"}, .pin = rig.pin({minute})}, 90s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kAborted);
}

TEST(Terminal, CollectsRecordsThatAreRewrittenFasterThanADiskCouldTurn) {
  Rig rig(noisy_store(kRecords, 200), 1'800'000, 2'000'000);
  rename_too(rig, 80, 200);
  rig.run(60s);
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(500, kRecords)}, 80s)) << "a plain disk would take over 100 s";
}

TEST(Terminal, RefusesAnUnknownFieldAndAReadThatCannotFit) {
  Rig rig(loaded_store(100));
  EXPECT_FALSE(rig.read({.keys = {"any"}, .fields = {{"bod"}}}, 10s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kRefused);
  EXPECT_THROW(rig.terminal->open({.keys = rig.some_keys(100'000, kRecords)}), InputError);
}

TEST(Terminal, AnswersAReadThatWouldBeTooLargeToWatch) {
  Rig rig(noisy_store(8000, 150));
  rig.run(15s);
  std::vector<std::string> all;
  for (std::size_t number = 0; number < 8000; ++number) all.push_back(numbered_key(number));
  const core::ReadId read = rig.terminal->open({.keys = all});
  ASSERT_TRUE(rig.await(read, 0s));
  rig.run(1s);
  EXPECT_TRUE(rig.await(read, 0s)) << rig.pending.reason;
  rig.terminal->close(read);

  const core::ReadId watch = rig.terminal->open({.keys = all, .watch = true});
  rig.await(watch, 0s);
  rig.run(1s);
  EXPECT_FALSE(rig.await(watch, 0s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kRefused);
}

TEST(Terminal, KeepsARecordCurrentOnlyWhileItIsReadAgainAndAgain) {
  Rig rig(noisy_store(2000, 150));
  rig.run(15s);
  const std::size_t idle = rig.status().cache_bytes;
  const core::Query query{.keys = rig.some_keys(500, 2000)};
  ASSERT_TRUE(rig.read(query, 0s));
  rig.run(1s);
  EXPECT_LT(rig.status().cache_bytes, idle + 100'000);
  ASSERT_TRUE(rig.read(query, 0s));
  rig.run(1s);
  EXPECT_GT(rig.status().cache_bytes, idle + 100'000);
  rig.run(5s);
  EXPECT_LT(rig.status().cache_bytes, idle + 100'000);
}

TEST(Terminal, ReadsAFieldThatWasAddedAfterItsCacheWasSaved) {
  Rig rig(loaded_store(100));
  rig.run(5s);
  const SavedCache cache = rig.save_cache();
  Schema later = rig.store.schema();
  ++later.version;
  later.fields.push_back({"volume", FieldType::kInt});
  later.groups.push_back({4});
  rig.store.extend_schema(later);
  rig.black_out(5s);
  rig.restart_with(cache);
  EXPECT_TRUE(rig.read({.keys = {numbered_key(1)}, .fields = {{"volume"}}}, 30s)) << rig.pending.reason;
}

TEST(Terminal, NamesTheSkewOfAWrongClock) {
  for (const Duration error : {Duration(1h), Duration(-1h)}) {
    Rig rig(loaded_store(100));
    rig.terminal =
        std::make_unique<core::TerminalCore>(rig.settings, rig.remembered, rig.now, rig.wall() + error);
    EXPECT_FALSE(rig.read({.keys = {numbered_key(1)}}, 10s));
    EXPECT_EQ(rig.pending.condition, core::Condition::kClockSkew);
    EXPECT_NE(rig.pending.reason.find("3600"), std::string::npos) << rig.pending.reason;
  }
}

TEST(Broadcaster, KeepsAiringWhenItsPacketsAreMadeSmaller) {
  Rig rig(noisy_store(kRecords, 200), 1'000'000, 40'000'000);
  for (const std::size_t packet_bytes : {1500, 576, 9000, 1500, 1400, 576}) {
    rig.broadcaster.change_settings({.max_packet_bytes = packet_bytes, .terminal_cache_bytes = 1'000'000});
    rig.run(1100ms);
  }
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(50, kRecords)}, 30s));
}

TEST(Broadcaster, NeverPassesTheRateInAnySecond) {
  Rig rig(noisy_store(kRecords, 200), 1'000'000);
  tick_prices(rig, 100);
  rig.run(20s);
  std::size_t bytes = 0;
  std::size_t busiest = 0;
  for (std::size_t first = 0, last = 0; last < rig.sent.size(); ++last) {
    bytes += rig.sent[last].second;
    for (; rig.sent[last].first - rig.sent[first].first > 1s; ++first) bytes -= rig.sent[first].second;
    busiest = std::max(busiest, bytes);
  }
  EXPECT_LE(busiest * 8, 4'000'000U);
  EXPECT_GT(busiest * 8, 3'900'000U);
}

}  // namespace
}  // namespace kestrel::terminal_testing
