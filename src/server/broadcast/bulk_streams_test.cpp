#include "server/broadcast/bulk_streams.h"

#include <gtest/gtest.h>

#include <random>

#include "expected_failure.h"
#include "format/repair/air_receiver.h"
#include "format/repair/test_cache.h"

namespace kestrel::broadcast {
namespace {

using namespace std::chrono_literals;

constexpr FeedId kFeed = 3;
constexpr wire::KeySeed kRoot{1};

wire::Flow flow_of(ByteView datagram) { return wire::peek_packet(datagram).value().id.flow; }

/// Numbered pages of many sizes go in, with a model among every few. A receiver keeps the pages as a cache
/// would, and each frame that it gives out is compared with the one that was sent.
class Bulk : public testing::Test {
 public:
  using Link = std::function<void(const Bytes&)>;

  void TearDown() override {
    EXPECT_EQ(receiver.counters().rows_refused, 0);
    receiver.check_invariants();
    EXPECT_TRUE(cache.is_intact());
  }

  void send(Duration span, const Link& link) {
    streams.plan(rate,
                 plan_streams(settings, disks, 0.7 * static_cast<double>(settings.terminal_cache_bytes),
                              gusts, quick_groups),
                 maker);
    for (const Instant end = now + span; now < end; now += from_seconds(1 / rate)) {
      const std::optional<Bytes> packet = streams.take_packet(
          maker, [this](Bytes& frame) { return next_frame(frame); }, now);
      if (!packet) continue;
      air_bytes += wire::air_bytes(*packet);
      link(*packet);
    }
  }
  void send(Duration span, double loss = 0) {
    send(span, [&](const Bytes& packet) {
      if (!chance(loss)) hear(packet);
    });
  }
  void hear(ByteView packet) {
    receiver.receive(packet, now, [this](const wire::Block& block) { count(block); });
    receiver.expire(now);
    most_memory = std::max(most_memory, receiver.memory_bytes());
  }
  bool chance(double of) { return std::bernoulli_distribution(of)(random); }

  /// Lets the streams run dry, and counts the frames from that one on that have not come.
  std::size_t missing(std::size_t first = 0) {
    most_frames = arrivals.size();
    send(5s + from_seconds(200 / rate));
    most_frames = SIZE_MAX;
    return std::ranges::count(std::span(arrivals).subspan(first), 0);
  }

  std::mt19937 random{7};  // NOLINT(cert-msc32-c,cert-msc51-cpp): repeatable on purpose
  double rate = 1500;
  bool gusts = false;
  GroupSet quick_groups = groups_of(kFirstSection);
  AirSettings settings;
  std::vector<wire::DiskPlan> disks{{.groups = only(kKeyGroup), .bytes = 10'000'000},
                                    {.groups = only(2), .bytes = 90'000'000}};
  BlockMaker maker{kFeed, 1, wire::certify(kRoot, kFeed, wire::KeySeed{2}, 1), settings};
  BulkStreams streams;
  repair::TestCache cache{settings.terminal_cache_bytes};
  repair::AirReceiver receiver{
      kFeed, wire::public_key_of(kRoot), 0, {settings.terminal_cache_bytes, cache.chunks()}};
  Instant now{1h};
  std::size_t most_frames = SIZE_MAX;
  std::size_t frame_bytes = 4000;  ///< The most.
  std::size_t models_in_100 = 0;
  std::vector<int> arrivals;  ///< By frame.
  std::size_t payload_bytes = 0;
  std::size_t air_bytes = 0;
  std::size_t most_memory = 0;

 private:
  bool next_frame(Bytes& frame) {
    if (arrivals.size() >= most_frames) return false;
    const auto number = static_cast<PageNumber>(arrivals.size());
    Bytes coded(sizeof number + random() % frame_bytes);
    std::ranges::generate(coded, [state = random()]() mutable { return (state = state * 69069 + 1) >> 24U; });
    std::memcpy(coded.data(), &number, sizeof number);
    const GroupIndex group = number % 3 == 0 ? kKeyGroup : 2;
    wire::write_frame(
        frame, random() % 100 < models_in_100
                   ? wire::Frame(wire::ModelFrame{.model = coded})
                   : wire::PageFrame{.version = number, .page = number, .group = group, .coded = coded});
    sent_.push_back(frame);
    arrivals.push_back(0);
    return true;
  }

  void count(const wire::Block& block) {
    if (!block.from_rows) return;
    payload_bytes += block.payload.size();
    Reader in(block.payload);
    const wire::Frame frame = wire::read_frame(in).value();
    const auto* page = std::get_if<wire::PageFrame>(&frame);
    const auto number =
        Reader(page != nullptr ? page->coded : std::get<wire::ModelFrame>(frame).model).fixed<PageNumber>();
    ASSERT_TRUE(std::ranges::equal(block.payload, sent_.at(number)));
    ++arrivals[number];
    if (page != nullptr) cache.keep(number, page->coded);
  }

  std::deque<Bytes> sent_;
};

TEST_F(Bulk, CarriesEveryFrameOnceAsTheRateChanges) {
  models_in_100 = 15;
  for (const double next : {3000, 60, 10'000, 400}) {
    rate = next;
    send(2s);
  }
  missing();
  EXPECT_EQ(std::ranges::count(arrivals, 1), arrivals.size());
}

TEST_F(Bulk, CarriesFramesOfEverySize) {
  rate = 200;
  models_in_100 = 30;
  for (const std::size_t most : {kMaxCodedPageBytes - 4, std::size_t{20}}) {
    frame_bytes = most;
    send(4s, 0.01);
  }
  EXPECT_EQ(missing(), 0);
}

TEST_F(Bulk, NeitherHoldsALoneFrameForOthersNorLeavesItUnprotected) {
  most_frames = 1;
  frame_bytes = 1000;
  bool lost = false;
  send(200ms, [&](const Bytes& packet) {
    const bool is_row = flow_of(packet) == wire::Flow::kBulk;
    if (!is_row || std::exchange(lost, true)) hear(packet);
  });
  EXPECT_EQ(arrivals, std::vector{1});
  EXPECT_EQ(receiver.counters().rows_recovered, 1);
}

TEST_F(Bulk, StatesItsEfficiencyTruly) {
  models_in_100 = 15;
  send(10s);
  payload_bytes = air_bytes = 0;
  send(10s);
  EXPECT_NEAR(static_cast<double>(payload_bytes) / static_cast<double>(air_bytes), streams.efficiency(),
              0.01);
}

TEST_F(Bulk, BearsSteadyLossWithLittleMemory) {
  models_in_100 = 15;
  send(2s);
  most_memory = 0;
  send(10s, 0.01);
  EXPECT_LT(most_memory, 1'000'000);
  send(20s, 0.06);
  send(2s);
  EXPECT_EQ(missing(100), 0);
  EXPECT_LT(most_memory, 3'000'000);
}

TEST_F(Bulk, CatchesUpWithHeavyLossThatWasThereFromPowerOn) {
  rate = 3000;
  frame_bytes = 8000;
  send(13s, 1);
  send(13s, 0.05);
  const std::size_t first = arrivals.size();
  send(10s, 0.05);
  send(2s);
  EXPECT_EQ(missing(first), 0);
}

TEST_F(Bulk, ANewFeedsThinSumsBearFiveTimesItsLossAndItsLongestBursts) {
  rate = 3000;
  settings.design_burst = kUsualBurst;
  send(17s);
  for (const Duration burst : {30ms, 300ms}) {
    send(burst, 1);
    send(14s, 0.01);
  }
  send(20s, 0.05);
  send(8s);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Bulk, SumsForDeclaredBurstsTakeLessAirAndStillBearThoseAndLightLoss) {
  rate = 3000;
  settings.design_burst = 200ms;
  disks.back().bytes = 180'000'000;
  quick_groups = 0;
  send(17s);
  payload_bytes = air_bytes = 0;
  send(3s);
  const double efficiency = static_cast<double>(payload_bytes) / static_cast<double>(air_bytes);
  EXPECT_GT(efficiency, 0.735) << "with every sum it would be 0.71";
  EXPECT_NEAR(efficiency, streams.efficiency(), 0.01);
  for (const Duration burst : {1200ms, 400ms}) {
    send(burst, 1);
    send(2s, 0.01);
  }
  send(10s, 0.01);
  send(5s, 0.05);
  send(2s);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Bulk, PricesComeThroughLossFarPastWhatIsDeclaredSoonAfterPowerOn) {
  rate = 3000;
  settings.design_burst = kUsualBurst;
  send(10s, 1);
  send(4s, 0.2);
  const std::size_t first = arrivals.size();
  send(10s, 0.2);
  const std::size_t end = arrivals.size();
  send(2s, 0.2);
  std::array<int, 3> lost{};
  for (std::size_t number = first; number < end; ++number) lost[number % 3] += arrivals[number] == 0 ? 1 : 0;
  EXPECT_EQ(lost[0], 0) << "of the keys";
  EXPECT_GT(lost[1], 100) << "of the flat disk";
}

TEST_F(Bulk, SoDoesALaterGroupOfTheQuickDisk) {
  settings.design_burst = kUsualBurst;
  quick_groups |= only(2);
  send(2s);
  send(10s, 0.15);
  send(3s);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Bulk, MendsBurstsFromThePagesInTheCache) {
  send(12s);
  for (const Duration burst : {20ms, 60ms, 150ms}) {
    send(burst, 1);
    send(12s, 0.01);
  }
  EXPECT_EQ(missing(), 0);
  EXPECT_LT(most_memory, 2'000'000);
}

TEST_F(Bulk, AReceiverThatStartsInSteadyLossSoonCatchesUpNearTheCache) {
  rate = 3000;
  disks.back().bytes = 62'000'000;
  send(14s, 1);
  send(20s, 0.1);
  const std::size_t first = arrivals.size();
  most_memory = 0;
  send(10s, 0.1);
  EXPECT_LT(most_memory, 4'000'000);
  EXPECT_EQ(missing(first), 0);
}

TEST_F(Bulk, AReceiverThatIsShortOfTimeLeavesABurstUntilItHasTime) {
  // It passes over every sum that it does not work out.
  const auto sums_passed_over = [&](Duration span) {
    double sums = 0;
    send(span, [&](const Bytes& packet) {
      if (!receiver.passes_over(packet, false)) return hear(packet);
      ++sums;
    });
    return sums;
  };
  send(9s);
  const double all_sums = sums_passed_over(3s);
  receiver.set_short_of_time(true);
  send(300ms, 1);
  EXPECT_LT(all_sums - sums_passed_over(3s), rate / 20);
  EXPECT_LT(receiver.counters().rows_recovered, rate / 100);
  receiver.set_short_of_time(false);
  EXPECT_GT(all_sums - sums_passed_over(3s), rate / 10);
  EXPECT_GT(receiver.counters().rows_recovered, rate / 10);
  send(9s);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Bulk, AReceiverThatIsShortOfTimeLosesNothingNearTheCache) {
  disks.back().bytes = 62'000'000;
  send(12s);
  receiver.set_short_of_time(true);
  send(300ms, 1);
  send(3s);
  receiver.set_short_of_time(false);
  send(12s);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Bulk, MendsAsLongAFadeNearTheCacheAsFarBeyondIt) {
  const auto lost_in_a_fade = [&] {
    send(17s);
    const std::size_t first = arrivals.size();
    send(800ms, 1);
    send(15s, 0.01);
    return missing(first);
  };
  EXPECT_EQ(lost_in_a_fade(), 0);
  disks.back().bytes = 62'000'000;
  EXPECT_EQ(lost_in_a_fade(), 0);
}

TEST_F(Bulk, ABurstCostsNoRowsBesidesThoseThatItTakes) {
  send(13s);
  std::size_t taken = 0;
  for (int burst = 0; burst < 12; ++burst) {
    send(100ms, [&](const Bytes& packet) { taken += flow_of(packet) == wire::Flow::kBulk ? 1 : 0; });
    send(2500ms + burst * 17ms);
  }
  EXPECT_EQ(missing(), 0);
  EXPECT_LE(receiver.counters().rows_recovered, taken);
}

TEST_F(Bulk, MendsALongBurstAndOthersThatComeMeanwhile) {
  send(17s);
  for (const Duration burst : {400ms, 100ms, 100ms}) {
    send(burst, 1);
    send(3s, 0.01);
  }
  send(15s, 0.01);
  EXPECT_EQ(missing(), 0);
  EXPECT_LT(most_memory, 3'500'000);
}

TEST_F(Bulk, MendsBurstsInFramesThatNoCacheKeeps) {
  models_in_100 = 20;
  send(17s);
  for (int burst = 0; burst < 3; ++burst) {
    send(200ms, 1);
    send(8s, 0.01);
  }
  EXPECT_EQ(missing(), 0);
}

TEST_F(Bulk, MendsLossesInAGustWhileTheCacheRecodesItsPages) {
  disks.back().bytes = 30'000'000;
  receiver = {kFeed, wire::public_key_of(kRoot), 0, {settings.terminal_cache_bytes, cache.chunks(), [] {
                                                       return true;
                                                     }}};
  send(10s);
  gusts = true;
  send(1s);
  for (int second = 0; second < 10; ++second) {
    while (cache.size() > 1000) cache.drop(cache.oldest());
    send(20ms, 1);
    send(1s, 0.02);
  }
  EXPECT_EQ(missing(), 0);
}

TEST_F(Bulk, MendsBurstsForACacheThatKeepsLessThanTheWindow) {
  const auto send_and_evict = [&](Duration span, double loss) {
    send(span, [&](const Bytes& packet) {
      if (!chance(loss)) hear(packet);
      if (cache.size() > 2000) cache.drop(cache.oldest());
    });
  };
  send_and_evict(28s, 0);
  send_and_evict(300ms, 1);
  send_and_evict(12s, 0.01);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Bulk, MendsLossesSoonAfterPowerOnAndAfterALongFade) {
  for (const Duration fade : {10s, 3s}) {
    send(fade, 1);
    send(2s, 0.01);
    const std::size_t first = arrivals.size();
    send(2s, 0.01);
    send(1s);
    EXPECT_EQ(std::ranges::count(std::span(arrivals).subspan(first, (arrivals.size() - first) / 2), 0), 0);
    send(8s);
  }
}

TEST_F(Bulk, SolvesForPagesThatTheCacheHasDropped) {
  send(8s);
  for (int round = 0; round < 40; ++round) {
    send(200ms, 0.01);
    // So many neighbours free a chunk or two.
    const auto first = static_cast<PageNumber>(arrivals.size() - 1 - random() % 1000);
    for (PageNumber page = first; page < first + (round % 4 == 0 ? 30 : 3); ++page) cache.drop(page);
  }
  send(100ms, 1);  // Only long sums reach the pages that the cache alone holds.
  send(4s);
  EXPECT_EQ(missing(), 0);
}

TEST_F(Bulk, MendsTheUsualLossForATerminalThatKeepsNoPages) {
  models_in_100 = 15;
  receiver = {kFeed, wire::public_key_of(kRoot), 0, {1'000'000}};
  send(14s);
  most_memory = 0;
  send(10s, 0.01);
  send(2s);
  EXPECT_EQ(missing(), 0);
  EXPECT_LT(most_memory, 1'000'000);
}

TEST_F(Bulk, RunningSumsGiveNoWrongFrameWhateverTheOrderOfPackets) {
  receiver = {kFeed, wire::public_key_of(kRoot), 0, {4'000'000}};
  std::multimap<Instant, Bytes> on_the_way;
  send(15s, [&](const Bytes& packet) {
    const bool of_manifest = flow_of(packet) != wire::Flow::kBulk;
    if (!chance(0.02))
      on_the_way.emplace(now + (chance(of_manifest ? 0.5 : 0.01) ? random() % 500 : 0) * 1ms, packet);
    while (!on_the_way.empty() && on_the_way.begin()->first <= now)
      hear(on_the_way.extract(on_the_way.begin()).mapped());
  });
  EXPECT_GT(receiver.counters().rows_recovered, 100);
}

TEST_F(Bulk, AnEarlierManifestThatEndsAfterTheFirstGivesNoWrongFrame) {
  send(13s, 1);
  std::vector<Bytes> manifests;
  // The third manifest is heard, then the first, and only then the rows from the third's on.
  while (manifests.size() < 3) {
    send(from_seconds(1 / rate), [&](const Bytes& datagram) {
      if (flow_of(datagram) == wire::Flow::kManifests) manifests.push_back(datagram);
    });
  }
  for (const std::size_t place : {2, 0, 2}) hear(manifests[place]);
  send(22s, 0.02);
  EXPECT_GT(receiver.counters().rows_recovered, 450);
}

TEST_F(Bulk, MendsRowsThatAreLostJustBeforeItRunsDry) {
  const auto lost_for_good = [&](Duration goes_on) {
    const std::size_t first = arrivals.size();
    send(13s);
    send(100ms, [&](const Bytes& packet) {
      if (flow_of(packet) != wire::Flow::kBulk) hear(packet);
    });
    send(goes_on);
    return missing(first);
  };
  EXPECT_EQ(lost_for_good(13s), 0);
  const std::size_t lost = lost_for_good(0s);
  expect_failure("stay lost", [&] { EXPECT_EQ(lost, 0) << "they stay lost"; });
}

TEST_F(Bulk, GivesWholeFramesInAnyWeatherWithinItsMemory) {
  models_in_100 = 15;
  send(20s, 0.25);
  EXPECT_LT(missing(), arrivals.size() * 6 / 10);
  EXPECT_LT(most_memory, settings.terminal_cache_bytes / 7);
  receiver.shrink(0);
  EXPECT_LT(receiver.memory_bytes(), 400'000);
}

TEST_F(Bulk, GivesUpWhatItHasYetToSolveBeforeABlockOfReports) {
  send(5s);
  send(500ms, 0.2);
  const Bytes payload(3600);
  const std::vector<Bytes> parted = maker.seal(payload, true).seals;
  hear(parted.front());
  hear(maker.seal(payload, true).seals.front());
  receiver.shrink(receiver.memory_bytes() - 50'000);
  const std::uint64_t before = receiver.counters().report_blocks;
  for (const Bytes& packet : std::span(parted).subspan(1, 2)) hear(packet);
  EXPECT_EQ(receiver.counters().report_blocks, before + 1);
}

TEST_F(Bulk, KeepsAnUnfinishedBlockOfReportsToTheLastUnlessALaterOneHasCome) {
  send(5s);
  const auto block = [&] { return maker.seal(Bytes(3600), true).seals; };
  const auto finishes = [&](const std::vector<Bytes>& packets) {
    const std::uint64_t before = receiver.counters().report_blocks;
    for (const Bytes& packet : std::span(packets).subspan(1, 2)) hear(packet);
    return receiver.counters().report_blocks > before;
  };
  const std::array blocks{block(), block(), block(), block(), block()};
  for (const std::vector<Bytes>& packets : blocks) hear(packets.front());
  ASSERT_TRUE(finishes(blocks[1]));
  receiver.shrink(0);
  EXPECT_TRUE(finishes(blocks[2]));
  receiver.drop_new_reports();
  EXPECT_FALSE(finishes(blocks[3]));
  EXPECT_TRUE(finishes(blocks[4]));
  EXPECT_FALSE(finishes(blocks[0]));
}

TEST_F(Bulk, ForgedRowsAndSumsChangeNothing) {
  const auto forge = [&](const Bytes& datagram) {
    auto packet = std::get<wire::AirPacket>(wire::read_packet(datagram));
    Bytes altered(packet.body.begin(), packet.body.end());
    altered[random() % altered.size()] ^= 1U;
    packet.body = altered;
    if (packet.id.flow == wire::Flow::kBulk) hear(wire::write_packet(packet));
    if (!chance(0.02)) hear(datagram);
  };
  send(10s, forge);
  const std::size_t sent = arrivals.size();
  send(2s, forge);
  EXPECT_EQ(std::ranges::count(std::span(arrivals).first(sent).subspan(100), 0), 0);
  send(1s);
  EXPECT_EQ(missing(100), 0);
}

TEST_F(Bulk, SkipsAStreamThatIsNotWantedAndTakesItUpAgain) {
  bool wants_keys = false;
  receiver = {
      kFeed, wire::public_key_of(kRoot), 0, {.chunks = cache.chunks(), .wants = [&](wire::BulkStream stream) {
                                               return wants_keys || stream != wire::kQuickStream;
                                             }}};
  send(2s, 0.01);
  send(1s);
  EXPECT_EQ(missing(), (arrivals.size() + 2) / 3);
  wants_keys = true;
  const std::size_t first = arrivals.size();
  send(2s);
  EXPECT_EQ(missing(first), 0);
  EXPECT_EQ(receiver.counters().bulk_bytes_lost, 0);
}

TEST_F(Bulk, ASlowerLineFillsWhatTheFirstHasLost) {
  models_in_100 = 15;
  send(1s);
  std::deque<Bytes> slower;
  send(10s, [&](const Bytes& packet) {
    if (!chance(0.4)) hear(packet);
    slower.push_back(packet);
    for (; slower.size() > 300; slower.pop_front()) hear(slower.front());
  });
  for (const Bytes& packet : slower) hear(packet);
  missing();
  EXPECT_EQ(std::ranges::count(arrivals, 1), arrivals.size());
}

TEST_F(Bulk, SendsNothingThatItHeldWhenClearedAndStartsAgain) {
  send(1s);
  streams.clear();
  most_frames = 0;
  air_bytes = 0;
  send(1s);
  EXPECT_EQ(air_bytes, 0);
  most_frames = SIZE_MAX;
  const std::size_t first = arrivals.size();
  send(3s, 0.01);
  EXPECT_EQ(missing(first), 0);
}

TEST_F(Bulk, CodesOnlyAFewSecondsAheadOnATinyShareOfTheLink) {
  for (const double packets_per_second : {1.0, 2.0, 5.0}) {
    streams.plan(packets_per_second, plan_streams(settings, disks, 0), maker);
    EXPECT_LE(streams.bytes_in_flight() / maker.row_bytes(), 4 * packets_per_second);
  }
}

}  // namespace
}  // namespace kestrel::broadcast
