// The whole core against late links, wrong clocks and changes of lineage.
#include <deque>
#include <random>
#include <set>

#include "server/broadcast/block_maker.h"
#include "terminal/core/test_rig.h"

namespace kestrel::terminal_testing {
namespace {

/// The parameter says whether the terminal's kernel calls its clock synchronised.
class Freshness : public testing::TestWithParam<bool> {
 protected:
  Freshness() {
    begin_lineage(1);
    restart();
  }

  [[nodiscard]] FeedTime true_time() const { return FeedTime(now.time_since_epoch() + 500'000h) - gain(); }
  [[nodiscard]] FeedTime wall() const { return true_time() + gain() + wall_error; }
  /// Of the terminal's oscillator, which drives both of its clocks.
  [[nodiscard]] Duration gain() const { return now.time_since_epoch() / 1'000'000 * parts_per_million; }

  void set_feed_error(Duration error) {
    if (error < feed_error) set_back += std::chrono::ceil<SetBack>(feed_error - error);
    feed_error = error;
  }

  void begin_lineage(Lineage lineage) {
    broadcaster.reset();
    stamp = {};
    store = loaded_store(10);
    broadcaster.emplace(Rig::kFeed, lineage, wire::certify(root, Rig::kFeed, wire::KeySeed{2}, 1),
                        broadcast::AirSettings{.rate_bits_per_second = 500'000}, store,
                        [](const auto& job) { job(); });
    commit();
    broadcaster->take_over(1, 0, now);
  }

  void restart() {
    terminal.emplace(
        core::CoreSettings{.feed = Rig::kFeed, .root_key = wire::public_key_of(root), .clock_bound = bound},
        remembered, now, wall());
    read = terminal->open({.keys = {numbered_key(1)}});
  }

  void commit() {
    const FeedTime reading = true_time() + feed_error;
    stamp = std::max(reading, stamp + 1ns);
    const Commit commit{.version = store.version() + 1,
                        .time = stamp,
                        .changes = report_codec::encode_changes(store.schema(), {}),
                        .lead = stamp - reading,
                        .set_back = set_back};
    committed_at[commit.version % committed_at.size()] = true_time();
    broadcaster->committed(commit, {}, store.apply({}), now);
  }

  void carry_air() {
    std::vector<Bytes> datagrams;
    broadcaster->poll(now, datagrams);
    for (Bytes& datagram : datagrams) link.emplace_back(now, std::move(datagram));
    for (; !link.empty() && link.front().first + lag <= now; link.pop_front())
      terminal->receive(link.front().second, now);
  }

  /// Asks at every version, checks each answer's age and order, and gives the last condition.
  core::Condition run(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now += 25ms;
      terminal->observe_wall_clock(now, wall(), GetParam() ? std::optional<Duration>(10ms) : std::nullopt);
      commit();
      carry_air();
      terminal->advance(now);
      const core::Outcome outcome = terminal->answer(read, now);
      if (const auto* answer = std::get_if<core::CoreAnswer>(&outcome)) check(*answer);
      conditions.insert(terminal->status(now).condition);
      if (const auto due = terminal->to_remember(now, wall())) terminal->saved(remembered = *due);
    }
    return terminal->status(now).condition;
  }

  /// Gives what a slower line has yet to deliver, which is all of it.
  std::deque<std::pair<Instant, Bytes>> hear_on_time(Duration span) {
    std::deque<std::pair<Instant, Bytes>> slower;
    const Duration usual = std::exchange(lag, 1h);
    for (const Instant end = now + span; now < end;) {
      run(25ms);
      for (const auto& packet : link) terminal->receive(slower.emplace_back(packet).second, now);
      link.clear();
    }
    lag = usual;
    return slower;
  }

  void check(const core::CoreAnswer& answer) {
    const Duration age = true_time() - committed_at[answer.version % committed_at.size()];
    if (checks_ages) {
      ASSERT_LE(age, std::min<Duration>(10s, answer.age + 50ms));
    }
    const std::pair position(answer.lineage, answer.version);
    ASSERT_GE(position, std::exchange(returned, position));
  }

  const wire::KeySeed root{1};
  Instant now{1000s};
  Duration lag{};
  Duration wall_error{};
  Duration feed_error{};
  std::int64_t parts_per_million = 0;
  SetBack set_back{};
  FeedTime stamp;
  std::vector<FeedTime> committed_at = std::vector<FeedTime>(10'000);  ///< Of the last versions, in a ring.
  bool checks_ages = true;  ///< A slow terminal or a feed that is ahead can hide a late link.
  Duration bound = 2s;
  store::Store store = loaded_store(10);
  std::optional<broadcast::Broadcaster> broadcaster;
  std::deque<std::pair<Instant, Bytes>> link;
  core::Remembered remembered;
  std::optional<core::TerminalCore> terminal;
  core::ReadId read = 0;
  std::pair<Lineage, Version> returned;
  std::set<core::Condition> conditions;  ///< All that the terminal has been in.
};

INSTANTIATE_TEST_SUITE_P(Terminal, Freshness, testing::Bool(),
                         [](const auto& kind) { return kind.param ? "Synchronised" : "FreeRunning"; });

TEST_P(Freshness, ALinkThatIsLaterAtEachRestartIsNeverFreshAndMayBeRepaired) {
  for (int start = 1; start <= 8; ++start) {
    lag = start * 1500ms;
    restart();
    EXPECT_EQ(run(20s) == core::Condition::kLive, lag < 8s) << start;
  }
  lag = {};
  EXPECT_EQ(run(1s), core::Condition::kLive);
}

TEST_P(Freshness, AnOldFolderAndALateLinkGiveNoEarlierVersion) {
  lag = 6s;
  run(20s);
  const core::Remembered old = remembered;
  lag = {};
  run(1s);
  link = hear_on_time(6s);
  ASSERT_GT(returned.second + 10, store.version());
  lag = 6s;
  remembered = old;
  restart();
  EXPECT_EQ(run(10s), core::Condition::kLive);
}

TEST_P(Freshness, ALateLineAfterALongSleepIsStale) {
  ASSERT_EQ(run(5s), core::Condition::kLive);
  now += 14h;
  lag = 14s;
  EXPECT_EQ(run(30s), core::Condition::kTooOld);
}

TEST_P(Freshness, AWideBoundIsDoubtUnlessTheClockIsSynchronised) {
  bound = 30s;
  lag = 25s;
  restart();
  EXPECT_NE(run(70s), core::Condition::kLive);
  lag = {};
  EXPECT_EQ(run(2s), GetParam() ? core::Condition::kLive : core::Condition::kClockSkew);
}

TEST_P(Freshness, ASlowClockThatIsCorrectedAnswers) {
  wall_error = -15s;
  restart();
  EXPECT_EQ(run(3s), core::Condition::kClockSkew);
  wall_error = {};
  EXPECT_EQ(run(1s), core::Condition::kLive);
}

TEST_P(Freshness, AFeedThatStepsForwardIsAnsweredFromAtOnce) {
  feed_error = -12s;
  EXPECT_NE(run(3s), core::Condition::kLive);
  feed_error = {};
  EXPECT_EQ(run(500ms), core::Condition::kLive);
}

TEST_P(Freshness, AFeedThatComesBackFromAheadIsAnsweredFromAndHidesNoLag) {
  for (const Duration ahead : {8s, 3600s}) {
    ASSERT_EQ(run(15s), core::Condition::kLive);
    set_feed_error(ahead);
    run(5s);
    const core::ReadId pinned = terminal->open({.keys = {numbered_key(1)}, .pin = terminal->pin({}, now)});
    set_feed_error({});
    EXPECT_EQ(run(500ms), core::Condition::kLive);
    EXPECT_LT(terminal->status(now).age, 1s);
    EXPECT_EQ(std::get<core::Pending>(terminal->answer(pinned, now)).condition, core::Condition::kAborted);
    restart();
    EXPECT_EQ(run(11s), core::Condition::kLive) << "the floor's time may be an hour off";
    lag = 14s;
    EXPECT_EQ(run(20s), core::Condition::kTooOld);
    lag = {};
  }
}

TEST_P(Freshness, WhileStampsStallNeitherACurrentNorAnEmptyFolderGivesARewind) {
  set_feed_error(1h);
  run(1s);
  set_feed_error({});
  for (const bool current : {true, false}) {
    ASSERT_EQ(run(30s), core::Condition::kLive);
    link = hear_on_time(6s);
    lag = 6s;
    wall_error = current && !GetParam() ? -8s : 0s;
    if (!current) remembered = {};
    checks_ages = !current;
    restart();
    EXPECT_EQ(run(20s), core::Condition::kLive);
    lag = wall_error = {};
  }
}

TEST_P(Freshness, ASlowerLineDoesNotBringBackTheTimeThatWasAhead) {
  run(5s);
  set_feed_error(1h);
  const auto slower = hear_on_time(2s);
  set_feed_error({});
  run(10s);
  for (const auto& packet : slower) terminal->receive(packet.second, now);
  EXPECT_LT(terminal->status(now).age, 1s);
  EXPECT_EQ(run(100ms), core::Condition::kLive);
}

TEST_P(Freshness, ARestartedTerminalIgnoresBeaconsFromBeforeTheFeedClockWentBack) {
  run(5s);
  set_feed_error(1h);
  const auto slower = hear_on_time(2s);
  set_feed_error({});
  run(10s);
  restart();
  for (const auto& packet : slower) terminal->receive(packet.second, now);
  terminal->advance(now);
  EXPECT_EQ(terminal->status(now).cycle, Duration::zero()) << "it has taken a beacon";
  EXPECT_EQ(run(12s), core::Condition::kLive);
}

TEST_P(Freshness, NoHistoryOfTheFeedClockGivesARewindWithACurrentFolder) {
  constexpr std::array<Duration, 6> kErrors{0s, 3s, 8s, -12s, 1h, -1h};
  checks_ages = false;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    for (int event = 0; event < 12; ++event) {
      const std::uint64_t choice = random() % 4;
      if (choice < 2) set_feed_error(kErrors.at(random() % kErrors.size()));
      if (choice == 2) link = hear_on_time(lag = 1s * (random() % 8));
      if (choice >= 2) restart();
      ASSERT_NO_FATAL_FAILURE(run(1s * (1 + random() % 12))) << "seed " << seed;
    }
    set_feed_error({});
    lag = {};
    ASSERT_EQ(run(12s), core::Condition::kLive) << "seed " << seed << ": " << terminal->status(now).reason;
    ASSERT_LT(terminal->status(now).age, 2200ms) << "seed " << seed;
  }
}

TEST_P(Freshness, ANegativeSavedCorrectionMendsAFastClockAndHidesNoLag) {
  wall_error = 30s;
  remembered = {.lineage = 1, .floor = true_time(), .clock_correction = -30s};
  restart();
  EXPECT_EQ(run(5s), GetParam() ? core::Condition::kTooOld : core::Condition::kLive);
  lag = 14s;
  EXPECT_EQ(run(20s), core::Condition::kTooOld);
  EXPECT_NEAR(seconds(remembered.clock_correction), -30, 0.1);
}

TEST_P(Freshness, ANegativeSavedCorrectionGoesWholeOnceTheClockHasBeenSet) {
  remembered = {.lineage = 1, .floor = true_time(), .clock_correction = -30s};
  lag = 12s;
  restart();
  EXPECT_EQ(run(20s), core::Condition::kTooOld);
  lag = {};
  EXPECT_EQ(run(5s), core::Condition::kLive);
  EXPECT_NEAR(seconds(remembered.clock_correction), 0, 0.1);
}

class FreeRunning : public Freshness {
 protected:
  /// Signed beacons alone, which are all that the clock takes from the air. Whole days of it are too slow.
  void hear_beacons(Duration span) {
    wire::BeaconFrame beacon{.version = store.version(),
                             .schema = wire::whole_schema(store.schema()),
                             .cycle = kMinCycle,
                             .report_interval = 25ms};
    for (const Instant end = now + span; now < end;) {
      now += 3s;
      beacon.latest = true_time();
      Bytes payload;
      wire::write_frame(payload, beacon);
      terminal->observe_wall_clock(now, wall(), std::nullopt);
      terminal->receive(maker_.seal_manifests({&payload, 1}).front(), now);
      terminal->advance(now);
    }
  }

 private:
  broadcast::BlockMaker maker_{Rig::kFeed, 1, wire::certify(root, Rig::kFeed, wire::KeySeed{2}, 1), {}};
};

INSTANTIATE_TEST_SUITE_P(Terminal, FreeRunning, testing::Values(false));

TEST_P(FreeRunning, AClockThatGainsAHundredPartsPerMillionAnswersEveryDayForNinetyDays) {
  parts_per_million = 100;
  restart();
  for (int day = 0; day < 90; ++day) {
    ASSERT_EQ(run(10s), core::Condition::kLive) << "on day " << day;
    hear_beacons(9h);
    ASSERT_EQ(run(5s), core::Condition::kLive) << "on day " << day;
    ASSERT_LT(terminal->status(now).age, 500ms) << "on day " << day;
    now += 15h;
    if (day % 2 == 1) restart();
  }
  EXPECT_NEAR(seconds(remembered.clock_correction), -seconds(gain() - Duration(15h) / 10'000), 0.5);
  ASSERT_EQ(run(10s), core::Condition::kLive);
  lag = 10s;
  EXPECT_EQ(run(20s), core::Condition::kTooOld);
}

TEST_P(Freshness, ANewLineageStartsTimeAfreshAndIsCheckedAgain) {
  ASSERT_EQ(run(5s), core::Condition::kLive);
  feed_error = 1h;
  run(5s);
  ASSERT_GT(remembered.floor, true_time() + 1h);
  const core::Remembered ahead = remembered;

  feed_error = {};
  begin_lineage(2);
  EXPECT_EQ(run(500ms), core::Condition::kLive) << "a terminal that was listening waits for nothing";
  remembered = ahead;
  restart();
  EXPECT_EQ(run(2500ms), core::Condition::kLive);

  feed_error = 1h;
  begin_lineage(3);
  EXPECT_EQ(run(5s), core::Condition::kClockSkew);
  EXPECT_EQ(returned.first, 2U);
}

TEST_P(Freshness, ACacheFromALaterLineageThanTheFloorStartsTimeAfreshToo) {
  set_back = std::chrono::ceil<SetBack>(1s);
  ASSERT_EQ(run(5s), core::Condition::kLive);
  const core::Remembered old_floor = remembered;
  set_back = {};
  begin_lineage(2);
  run(1s);
  SavedCache cache;
  terminal->save_cache([&](ByteView piece) { cache.emplace_back(piece.begin(), piece.end()); });

  remembered = old_floor;
  restart();
  for (const Bytes& piece : cache) terminal->restore_cache(piece);
  EXPECT_EQ(run(5s), core::Condition::kLive);
}

TEST_P(Freshness, APinAheadIsAnsweredOnceAFastClockHasBeenCured) {
  for (const bool by_a_restore : {true, false}) {
    ASSERT_EQ(run(5s), core::Condition::kLive);
    set_feed_error(1h);
    run(1s);
    set_feed_error({});
    if (by_a_restore) begin_lineage(2);
    run(1s);
    const FeedTime time = true_time() + 1s;
    const core::ReadId pinned =
        terminal->open({.keys = {numbered_key(1)}, .pin = terminal->pin({time}, now)});
    run(2s);
    const core::Outcome outcome = terminal->answer(pinned, now);
    ASSERT_TRUE(std::holds_alternative<core::CoreAnswer>(outcome)) << std::get<core::Pending>(outcome).reason;
    EXPECT_EQ(committed_at[std::get<core::CoreAnswer>(outcome).version], time);
  }
}

TEST_P(Freshness, SaysWhenOnlyALowerLineageIsOnAir) {
  begin_lineage(5);
  ASSERT_EQ(run(5s), core::Condition::kLive);
  begin_lineage(4);
  EXPECT_EQ(run(4s), core::Condition::kOldLineage);
  restart();
  EXPECT_EQ(run(1s), core::Condition::kOldLineage);
  begin_lineage(6);
  EXPECT_EQ(run(3s), core::Condition::kLive);
}

TEST_P(Freshness, ANormalStartOnlyTunesIn) {
  const std::set normal{core::Condition::kTuningIn, core::Condition::kLive};
  run(5s);
  EXPECT_EQ(conditions, normal);

  std::vector<Bytes> pieces;
  terminal->save_cache([&](ByteView piece) { pieces.emplace_back(piece.begin(), piece.end()); });
  run(5s);
  restart();
  for (const Bytes& piece : pieces) terminal->restore_cache(piece);
  run(6s);
  EXPECT_EQ(conditions, normal);
}

}  // namespace
}  // namespace kestrel::terminal_testing
