#include "server/uplink/surveyor.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

struct Weather {
  double air = 0;  ///< The share that each uplink loses.
  double probes = 0;
  double here = 0;
};

/// One monitor hears a packet of the air every millisecond, and one other uplink's quick probes.
class AMonitor : public testing::Test {
 protected:
  /// Gives the time until the other uplink seemed better, which is `span` if it never did.
  Duration listen_for(Duration span, Weather weather, bool asked = true) {
    const Instant began = now;
    const auto passes = [&](double loss) {
      return std::bernoulli_distribution((1 - loss) * (1 - weather.here))(dice);
    };
    for (; now < began + span; now += 1ms) {
      // One flow is rare, so it shows a fade long after the others have.
      wire::PacketId& id = now.time_since_epoch() % 400ms == 0ms ? rare : usual;
      id = id + 1;
      if (passes(weather.air)) surveyor.receive(wire::write_packet({id, body}), now);
      const std::optional<wire::Probe> probe = prober.take(pace, asked, now);
      if (probe && passes(weather.probes)) surveyor.receive(wire::write_probe(*probe), now);
      surveyor.advance(pace, dropped += drops ? 1 : 0, now);
      if (heard().better || heard().alone > 100ms) break;
    }
    return now - began;
  }
  /// It takes in every probe and half of the air, and does not come to its survey.
  void hear_round(Duration span) {
    for (const Instant end = now + span; now < end; now += 1ms) {
      usual = usual + 2;
      surveyor.receive(wire::write_packet({usual, body}), now);
      if (const auto probe = prober.take(pace, true, now)) surveyor.receive(wire::write_probe(*probe), now);
    }
  }
  [[nodiscard]] failover::HeardUplink heard() const {
    const failover::Survey survey = surveyor.survey();
    return survey.uplinks.empty() ? failover::HeardUplink() : survey.uplinks.front();
  }

  std::mt19937_64 dice{1};
  Instant now{1h};
  const Bytes body = Bytes(8);
  wire::PacketId usual{wire::Flow::kBulk, 7, UINT32_MAX - 100};
  wire::PacketId rare{wire::Flow::kLongSums, 7};
  ProbePace pace{40'000'000};
  Prober prober{1};
  bool drops = false;
  std::uint64_t dropped = 0;
  Surveyor surveyor;
};

TEST_F(AMonitor, SoonPrefersADryUplinkToOneThatLosesThreeTenths) {
  ASSERT_EQ(listen_for(5s, {.air = 0.3}, false), 5s);
  EXPECT_NEAR(surveyor.survey().air_loss.value(), 300, 100);
  EXPECT_LT(listen_for(5s, {.air = 0.3, .here = 0.01}), 600ms);
}

TEST_F(AMonitor, PrefersNeitherOfTwoUplinksThatLoseAlike) {
  for (const bool rests : {true, false}) {
    prober = Prober(1, rests);
    for (const double loss : {0.0, 0.1, 0.3, 0.6, 0.9})
      EXPECT_EQ(listen_for(2min, {.air = loss, .probes = loss}), 2min) << loss;
  }
}

TEST_F(AMonitor, BlamesNoUplinkForItsOwnFades) {
  for (int fade = 0; fade < 100; ++fade) {
    const Duration length = 50ms * (1 + fade % 40);
    ASSERT_EQ(listen_for(length, {.here = 1}, fade % 3 > 0), length);
    ASSERT_EQ(listen_for(700ms, {}), 700ms);
  }
}

TEST_F(AMonitor, BlamesNoUplinkForWhatItsMachineDrops) {
  drops = true;
  EXPECT_EQ(listen_for(5s, {.air = 0.5}), 5s);
}

TEST_F(AMonitor, BlamesNoUplinkForWhatItsMachineDropsDuringOneSlowRound) {
  ASSERT_EQ(listen_for(1s, {}), 1s);
  const Instant woke = now;
  hear_round(500ms);
  surveyor.advance(pace, ++dropped, woke);
  EXPECT_EQ(listen_for(1s, {}), 1s);
}

TEST_F(AMonitor, RemembersItsMachinesDropsThoughAnotherSocketHoldsAnOlderPacketOfANewFlow) {
  ASSERT_EQ(listen_for(1s, {}), 1s);
  const Instant woke = now;
  hear_round(500ms);
  surveyor.advance(pace, ++dropped, now);
  surveyor.receive(wire::write_packet({{wire::Flow::kShortSums, 7}, body}), woke);
  EXPECT_EQ(listen_for(1s, {}), 1s);
}

TEST_F(AMonitor, TellsADeadUplinkByItsIdleProbes) {
  listen_for(30s, {.probes = 0.3}, false);
  EXPECT_NEAR(heard().loss, 300, 200);
  listen_for(4s, {.probes = 1}, false);
  EXPECT_EQ(heard().loss, failover::kAllLost);
}

TEST(AirTally, CountsAnOvertakenPacketAndNoSecondCopy) {
  AirTally tally;
  for (const std::uint32_t number : {1, 3, 2, 3, 2, 5}) tally.count(0, number, Instant(1h));
  EXPECT_EQ(tally.since({}).share(), 0.75);
}

}  // namespace
}  // namespace kestrel::uplink
