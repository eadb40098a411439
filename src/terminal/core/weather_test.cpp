// A broadcaster and a terminal under fades and heavy loss.
#include <gmock/gmock.h>

#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

using testing::HasSubstr;
using testing::Not;

void fade_every(Rig& rig, Duration period, Duration length) {
  rig.drops = [&rig, period, length](ByteView) { return rig.now.time_since_epoch() % period < length; };
}

/// Prices and names change, and a turn of the disks takes several seconds.
class Weather : public testing::Test {
 public:
  explicit Weather(std::size_t cache_bytes = 8'000'000) : rig(noisy_store(kRecords, 150), cache_bytes) {
    tick_prices(rig, 50);
    rename_too(rig, 10, 150);
  }

  core::ReadId open_records() { return rig.terminal->open({.keys = rig.some_keys(500, kRecords)}); }
  double live_share(core::ReadId watch) {
    constexpr int kMoments = 200;
    double live = 0;
    for (int moment = 0; moment < kMoments; ++moment, rig.run(130ms)) live += rig.await(watch, 0s) ? 1 : 0;
    return live / kMoments;
  }
  /// Expects the read to be waiting, and then to take about as long as it says.
  void expect_honest_wait(core::ReadId read, double factor) {
    ASSERT_FALSE(rig.await(read, 0s));
    const double expected = seconds(rig.pending.expected_wait);
    const Instant asked = rig.now;
    ASSERT_TRUE(rig.await(read, 300s));
    EXPECT_LT(seconds(rig.now - asked), expected * factor);
    EXPECT_GT(seconds(rig.now - asked), expected / factor);
  }

  Rig rig;
};

TEST_F(Weather, ShortFadesCostLittleMoreThanTheirOwnLength) {
  const core::ReadId watch = open_records();
  ASSERT_TRUE(rig.await(watch, 30s));
  fade_every(rig, 3s, 200ms);
  EXPECT_GT(live_share(watch), 0.85);
  EXPECT_EQ(rig.status().gaps_abandoned, 0U);
}

TEST_F(Weather, AGapSaysHowLongItsRepairWillTake) {
  const core::ReadId watch = open_records();
  ASSERT_TRUE(rig.await(watch, 30s));
  rig.run(20s);
  for (const Duration gap : {2s, 8s}) {
    rig.black_out(gap);
    rig.run(300ms);
    expect_honest_wait(watch, 1.5);
    EXPECT_EQ(rig.pending.condition, core::Condition::kGap);
  }
  EXPECT_EQ(rig.status().gaps_abandoned, 0U);
}

TEST_F(Weather, AGapPastTheWindowCostsOneTurnAndIsNotTakenForLoss) {
  const core::ReadId watch = open_records();
  ASSERT_TRUE(rig.await(watch, 30s));
  rig.black_out(40s);
  rig.run(3s);
  EXPECT_EQ(rig.status().page_loss, 0);
  EXPECT_TRUE(rig.await(watch, rig.status().cycle - 2s));
  EXPECT_EQ(rig.status().gaps_abandoned, 1U);
}

TEST_F(Weather, AClearSkyIsNeverBlamed) {
  rig.run(5s);
  rig.power_on();
  for (const core::ReadId read = open_records(); !rig.await(read, 0s); rig.run(200ms))
    ASSERT_THAT(rig.pending.reason, Not(HasSubstr("spoiling")));
}

TEST_F(Weather, WholeRecordsArriveAndGoOnBeingAnsweredAtTenTimesTheUsualLoss) {
  rig.loss = 0.1;
  const core::ReadId watch = open_records();
  ASSERT_TRUE(rig.await(watch, 60s));
  for (int second = 0; second < 20; ++second, rig.run(1s)) EXPECT_TRUE(rig.await(watch, 1s));
  EXPECT_EQ(rig.status().gaps_abandoned, 0U);
}

TEST_F(Weather, WholeRecordsArriveWithinTwentySecondsAtFifteenPercentLoss) {
  rig.loss = 0.15;
  EXPECT_TRUE(rig.await(open_records(), 20s)) << rig.pending.reason;
}

class HeavyLoss : public Weather, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Percent, HeavyLoss, testing::Values(18, 20, 22), testing::PrintToStringParamName());

TEST_P(HeavyLoss, RecordsArriveAboutWhenTheTerminalSays) {
  rig.loss = GetParam() / 100.0;
  const core::ReadId read = open_records();
  ASSERT_FALSE(rig.await(read, 20s));
  EXPECT_THAT(rig.pending.reason, HasSubstr("packet loss"));
  expect_honest_wait(read, 2);
}

TEST_P(HeavyLoss, TheMedianWaitAfterPowerOnIsAboutTheForecast) {
  rig.loss = GetParam() / 100.0;
  // The forecast is a median, and one unlucky page can double a wait.
  std::array<double, 3> shares{};
  for (double& share : shares) {
    rig.power_on();
    const core::ReadId read = open_records();
    ASSERT_FALSE(rig.await(read, 20s));
    EXPECT_THAT(rig.pending.reason, HasSubstr("packet loss"));
    const double expected = seconds(rig.pending.expected_wait);
    const Instant asked = rig.now;
    ASSERT_TRUE(rig.await(read, 300s));
    share = seconds(rig.now - asked) / expected;
  }
  std::ranges::sort(shares);
  EXPECT_THAT(shares[1], testing::AllOf(testing::Gt(0.5), testing::Lt(2)));
}

TEST_F(Weather, PagesLostInAFadeAreSaidToTakeAnotherTurn) {
  rig.run(5s);
  rig.power_on();
  const core::ReadId read = open_records();
  rig.run(2s);
  const Duration cycle = rig.status().cycle;
  rig.run(cycle / 2);
  rig.black_out(2500ms);
  rig.run(cycle / 2 - 3500ms);
  expect_honest_wait(read, 2);
  EXPECT_THAT(rig.pending.reason, HasSubstr("fades"));
}

TEST(SteadyLoss, CostsNoPageWhileASnapshotsReportsEvictThoseThatSumsCover) {
  constexpr std::size_t kMarket = 60'000;
  Rig rig(noisy_store(kMarket, 400), 6'000'000);
  rename_too(rig, 10, 400, kMarket);
  rig.run(80s);
  rig.loss = 0.06;
  rig.run(20s);
  ASSERT_TRUE(rig.read({.keys = {numbered_key(1)}, .fields = {{"bid"}}, .pin = rig.pin()}, 5s));
  const std::int64_t lost = rig.status().receiver.bulk_bytes_lost;
  rig.run_until([&] { return rig.status().page_bytes < 2'000'000; }, 1s);
  rig.loss = 0;
  rig.run(15s);
  EXPECT_LT(rig.status().receiver.bulk_bytes_lost - lost, 5000);
}

void lose_nearly_every_seal(Rig& rig) {
  rig.loss = 0.9;
  rig.drops = [had = std::set<wire::PacketId>()](ByteView datagram) mutable {
    const wire::PacketId id = wire::peek_packet(datagram).value().id;
    return !had.insert(id).second || id.flow == wire::Flow::kSealSums || id.flow == wire::Flow::kManifestSums;
  };
}

/// The parameter is the seed of the losses.
class WeakSignal : public Weather, public testing::WithParamInterface<std::uint64_t> {
 public:
  WeakSignal() { rig.random.seed(GetParam()); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, WeakSignal, testing::Range<std::uint64_t>(1, 10));

TEST_P(WeakSignal, IsNamedWithoutABreak) {
  lose_nearly_every_seal(rig);
  const core::ReadId read = open_records();
  ASSERT_FALSE(rig.await(read, 10s));
  for (int step = 0; step < 600 && !rig.await(read, 100ms); ++step)
    ASSERT_THAT(rig.pending.reason, HasSubstr("packet loss"));
}

TEST_F(Weather, ASignalTooWeakForAnyReportIsNamed) {
  lose_nearly_every_seal(rig);
  EXPECT_FALSE(rig.await(open_records(), 10s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kNoSignal);
  EXPECT_THAT(rig.pending.reason, HasSubstr("packet loss"));
}

TEST_F(Weather, ForgedRepairPacketsCostNeitherTimeNorTheCache) {
  const core::ReadId watch = open_records();
  ASSERT_TRUE(rig.await(watch, 30s));
  rig.run(20s);
  const std::uint64_t loaded = rig.status().pages_loaded;
  rig.black_out(3s);
  rig.tap = [this](ByteView datagram) {
    auto packet = std::get<wire::AirPacket>(wire::read_packet(datagram));
    if (wire::traffic_of(datagram) != wire::Traffic::kRepair) return;
    for (int copy = 0; copy < 50; ++copy) {
      const std::string row = noise(rig.random, packet.body.size());
      packet.body = as_bytes(row);
      rig.terminal->receive(wire::write_packet(packet), rig.now);
    }
  };
  EXPECT_TRUE(rig.await(watch, 2300ms));
  EXPECT_EQ(rig.status().pages_loaded, loaded);
}

class FullCacheWeather : public Weather {
 public:
  FullCacheWeather() : Weather(4'600'000) {}
};

TEST_F(FullCacheWeather, TheWholeWindowIsKeptWhileFadesGoOn) {
  const core::ReadId watch = open_records();
  fade_every(rig, 3s, 200ms);
  // The market fits, but not with this much watched.
  rig.terminal->open({.keys = rig.some_keys(2500, kRecords), .watch = true});
  rig.run(40s);
  ASSERT_TRUE(rig.await(watch, 60s));
  EXPECT_GT(live_share(watch), 0.85);
}

class SmallCacheWeather : public Weather {
 public:
  SmallCacheWeather() : Weather(2'000'000) {}
};

TEST_F(SmallCacheWeather, AReadKeepsItsRecordsThroughFadesThatComeOftenerThanATurn) {
  rig.run(20s);
  fade_every(rig, 7s, 1500ms);
  const core::ReadId read = open_records();
  const Instant asked = rig.now;
  for (std::size_t held = 0; !rig.await(read, 100ms); held = rig.pending.records_held) {
    ASSERT_GE(rig.pending.records_held, held);
    ASSERT_LT(rig.now - asked, 10 * rig.status().cycle);
  }
  EXPECT_GE(rig.status().gaps, 2U);
}

TEST(LargeReports, AreFollowedThroughLossThatWouldRuinTooManyWholeBlocks) {
  constexpr std::size_t kLargeMarket = 400'000;
  Rig rig(noisy_store(kLargeMarket, 200), 25'600'000, 16'000'000);
  rename_too(rig, 90, 200, kLargeMarket);
  rig.run(15s);
  rig.loss = 0.12;
  int live = 0;
  for (int moment = 0; moment < 100; ++moment, rig.run(210ms)) live += rig.status().all_groups_live ? 1 : 0;
  EXPECT_GT(live, 25);
  EXPECT_EQ(rig.status().gaps_abandoned, 0U);
}

TEST(LargeReports, AreNotLostToUsualLossWhereTheWindowIsShorterThanOneOfThem) {
  Rig rig(noisy_store(2000, 150), 256'000);
  rename_too(rig, 180, 150, 2000);
  rig.run(40s);
  EXPECT_EQ(rig.status().gaps_abandoned, 0U);
}

TEST(LargeReports, OneThatIsLostJustAfterPowerOnIsNotWaitedFor) {
  constexpr std::size_t kLargeMarket = 400'000;
  Rig rig(noisy_store(kLargeMarket, 200), 25'600'000, 16'000'000);
  rename_too(rig, 90, 200, kLargeMarket);
  rig.run(20s);
  rig.power_on();
  while (rig.status().version == 0) rig.run(10ms);
  rig.black_out(100ms);
  rig.run(4s);
  EXPECT_TRUE(rig.status().all_groups_live);
}

TEST(LargeReports, BothSectionsAreLiveSoonAfterPowerOnWhateverIsLostFirst) {
  constexpr std::size_t kLargeMarket = 400'000;
  Rig rig(noisy_store(kLargeMarket, 200), 25'600'000, 16'000'000);
  tick_prices(rig, 500);
  rename_too(rig, 90, 200, kLargeMarket);
  rig.run(20s);
  for (const double loss : {0.0, 0.0, 0.05, 0.05, 0.05, 0.05}) {
    rig.loss = loss;
    rig.remembered = {};
    rig.power_on();
    rig.run(4s);
    rig.loss = 0;
    rig.run(333ms);
    EXPECT_TRUE(rig.status().all_groups_live) << loss;
  }
}

/// Reports take two fifths of the link, and a turn of the disks takes about 40 s.
class HopelessWeather : public testing::Test {
 public:
  static constexpr std::size_t kMarket = 60'000;

  HopelessWeather() {
    rename_too(rig, 30, 200, kMarket);
    rig.run(20s);
  }
  core::ReadId open_records() { return rig.terminal->open({.keys = rig.some_keys(100, kMarket)}); }
  /// The share of a span in which a read says that it cannot end.
  double share_called_weak(core::ReadId read, Duration span) {
    double weak = 0;
    for (Duration spent{}; spent < span; spent += 100ms, rig.run(100ms))
      weak += !rig.await(read, 0s) && rig.pending.reason.starts_with("the signal is too weak") ? 1 : 0;
    return weak / static_cast<double>(span / 100ms);
  }

  Rig rig{noisy_store(kMarket, 200), 6'400'000};
};

TEST_F(HopelessWeather, AReadAtThirtyFivePercentLossEndsOrSaysThatItCannot) {
  rig.loss = 0.35;
  rig.run(8s);
  const core::ReadId read = open_records();
  EXPECT_TRUE(share_called_weak(read, 40s) > 0.9 || rig.await(read, 3 * rig.status().cycle));
}

class HopelessLoss : public HopelessWeather, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Percent, HopelessLoss, testing::Values(45, 60), testing::PrintToStringParamName());

TEST_P(HopelessLoss, IsNamedWithinSecondsAndForAsLongAsItLasts) {
  rig.loss = GetParam() / 100.0;
  rig.run(8s);
  const core::ReadId read = open_records();
  ASSERT_FALSE(rig.await(read, 0s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kWeakSignal);
  EXPECT_THAT(rig.pending.reason, HasSubstr("packet loss"));
  EXPECT_TRUE(rig.pending.expected_wait == 0s || rig.pending.expected_wait > 10 * rig.status().cycle);
  EXPECT_GT(share_called_weak(read, 40s), 0.9);
  rig.loss = 0.01;
  EXPECT_TRUE(rig.await(read, 3 * rig.status().cycle));
  EXPECT_EQ(rig.status().condition, core::Condition::kLive);
}

class WorstLoss : public HopelessWeather, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Draw, WorstLoss, testing::Range(1, 7));

TEST_P(WorstLoss, IsNamedThoughHardlyAnyBlockComesWhole) {
  rig.random.seed(GetParam());
  rig.loss = 0.6;
  rig.run(8s);
  ASSERT_FALSE(rig.await(open_records(), 0s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kWeakSignal) << rig.pending.reason;
}

TEST_F(HopelessWeather, IsTheTerminalsOwnConditionIfPricesCannotBeKept) {
  tick_prices(rig, 2500);
  rig.run(10s);
  rig.loss = 0.45;
  rig.run(8s);
  EXPECT_EQ(rig.status().condition, core::Condition::kWeakSignal);
}

TEST_F(HopelessWeather, FadesThatKeepOutlastingRepairAreNamed) {
  fade_every(rig, 30s, 9s);
  rig.run(100s);
  while (rig.now.time_since_epoch() % 30s < 15s) rig.run(100ms);
  ASSERT_FALSE(rig.await(open_records(), 0s));
  EXPECT_EQ(rig.pending.condition, core::Condition::kWeakSignal);
  EXPECT_THAT(rig.pending.reason, HasSubstr("fades"));
}

TEST_F(HopelessWeather, IsNotClaimedOfLossOrFadesThatRepairMends) {
  const core::ReadId read = open_records();
  rig.loss = 0.07;
  EXPECT_EQ(share_called_weak(read, 30s), 0);
  rig.loss = 0.01;
  fade_every(rig, 5s, 200ms);
  EXPECT_EQ(share_called_weak(read, 30s), 0);
}

TEST_F(HopelessWeather, IsNotClaimedOfOneLongFade) {
  const core::ReadId read = open_records();
  rig.black_out(40s);
  EXPECT_EQ(share_called_weak(read, 30s), 0);
}

TEST(EndlessRepair, IsNamedAWeakSignal) {
  Rig rig(noisy_store(kRecords, 20), 8'000'000, 1'000'000);
  tick_prices(rig, 40);
  rig.run(10s);
  ASSERT_EQ(rig.status().condition, core::Condition::kLive);
  rig.loss = 0.65;
  rig.run(5s);
  bool is_clear = false;
  for (const Instant end = rig.now + 20s; !is_clear && rig.now < end; rig.run(100ms)) {
    const core::Condition condition = rig.status().condition;
    is_clear = condition == core::Condition::kLive || condition == core::Condition::kWeakSignal;
  }
  EXPECT_TRUE(is_clear) << "neither live nor weak";
  rig.loss = 0.01;
  EXPECT_TRUE(rig.read({.keys = rig.some_keys(10, kRecords)}, 60s));
}

class BusyWeather : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Megabits, BusyWeather, testing::Values(4, 8), testing::PrintToStringParamName());

TEST_P(BusyWeather, BurstsAreStillMendedWhenReportsTakeMuchOfTheAirAndReadsWaitLong) {
  constexpr std::size_t kLargeMarket = 200'000;
  Rig rig(noisy_store(kLargeMarket, 200), 12'800'000, GetParam() * 1'000'000);
  rename_too(rig, 160, 200, kLargeMarket);
  rig.run(20s);
  rig.loss = 0;
  fade_every(rig, 2530ms, 30ms);
  rig.run(60s);
  rig.run_until([&] { return rig.status().gaps >= 5; }, 1s);
  EXPECT_EQ(rig.status().gaps_abandoned, 0U);
}

}  // namespace
}  // namespace kestrel::terminal_testing
