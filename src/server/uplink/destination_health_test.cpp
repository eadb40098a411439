#include "server/uplink/destination_health.h"

#include <gtest/gtest.h>

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;
using enum DestinationHealth::Error;

class OneDestination : public testing::Test {
 protected:
  void refuse_air_for(Duration span) {
    for (const Instant end = now + span; now < end;) {
      health.failed(kRefused, now += 1ms);
      health.carried_air(0, 1, now);
    }
  }
  /// Of every ten datagrams.
  void refuse_some_for(Duration span, unsigned refused) {
    for (const Instant end = now + span; now < end;) {
      health.failed(kRefused, now += 1ms);
      health.accepted();
      health.carried_air(10 - refused, refused, now);
    }
  }
  Duration time_to_proof() {
    const Instant began = now;
    while (!health.proven(now)) {
      health.accepted();
      health.probe_left(now += kProbeInterval);
    }
    return now - began;
  }
  void witnesses_say(ChannelSet read, ChannelSet unread, int reviews = 1) {
    for (; reviews > 0; --reviews) health.review({.reports = {{"east", read, unread}, {"west", kBoth}}}, now);
  }

  static constexpr ChannelSet kBoth = ChannelSet::first(2);
  Instant now{1h};
  DestinationHealth health;
};

TEST_F(OneDestination, FailsOnceRefusalsHaveLastedAndRecoversAtTheNextSend) {
  refuse_air_for(100ms);
  EXPECT_TRUE(health.loses(now) && !health.failing(now));
  refuse_air_for(200ms);
  EXPECT_TRUE(health.failing(now));
  health.accepted();
  EXPECT_FALSE(health.loses(now));
}

TEST_F(OneDestination, DoesNotFailForAQueueThatDropsSome) {
  for (int round = 0; round < 100; ++round) {
    refuse_air_for(50ms);
    ASSERT_FALSE(health.failing(now) || health.seems_down(now));
    refuse_some_for(200ms, 0);
  }
}

TEST_F(OneDestination, FailsWhileAQueueDropsMuchOfTheAir) {
  refuse_some_for(5s, 2);
  EXPECT_FALSE(health.failing(now));
  refuse_some_for(2s, 4);
  for (int step = 0; step < 50; ++step, refuse_some_for(100ms, 4)) ASSERT_TRUE(health.failing(now));
  refuse_some_for(3s, 0);
  EXPECT_FALSE(health.failing(now));
}

TEST_F(OneDestination, SeemsDownAtTheFirstBounce) {
  health.failed(kBounced, now);
  EXPECT_TRUE(health.seems_down(now) && !health.failing(now));
}

TEST_F(OneDestination, FailsWithoutABreakWhileArpGivesUpEveryThreeSeconds) {
  for (int step = 0; step < 300; ++step, now += 100ms) {
    health.accepted();
    if (step % 30 == 0) health.failed(kUnreachable, now);
    ASSERT_TRUE(health.failing(now));
    ASSERT_FALSE(health.proven(now));
  }
  EXPECT_FALSE(health.failing(now + 3500ms));
}

TEST_F(OneDestination, KeepsFailingThoughARouterRepeatsItsRefusalOnlyAfterAPause) {
  Instant last_sent;
  for (int step = 0; step < 300; ++step, now += 100ms) {
    if (!health.rests(now) && now - std::exchange(last_sent, now) >= 2s) health.failed(kUnreachable, now);
    ASSERT_TRUE(health.failing(now));
  }
}

TEST_F(OneDestination, ThatHasAnsweredFailsUntilItAnswersAgain) {
  health.answered({}, now);
  health.failed(kBounced, now);
  for (int step = 0; step < 300; ++step) {
    health.review({}, now);
    health.probe_left(now += kProbeInterval);
    ASSERT_TRUE(health.loses(now) && !health.proven(now));
  }
  health.failed(kUnreachable, now);
  health.answered({}, now);
  EXPECT_FALSE(health.loses(now));
}

TEST_F(OneDestination, IsProvenAtOnceIfItNeverFailedAndNotOnceProbesStop) {
  EXPECT_EQ(time_to_proof(), kProbeInterval);
  EXPECT_FALSE(health.proven(now + 1s));
}

TEST_F(OneDestination, IsNotProvenWhileABroadcasterMayStillCountTheSameFailure) {
  for (const auto& [error, period] : {std::pair(kBounced, 1s), std::pair(kUnreachable, 3s)}) {
    health.failed(error, now);
    DestinationHealth broadcasters;
    broadcasters.failed(error, now + period);
    time_to_proof();
    EXPECT_FALSE(broadcasters.loses(now));
  }
}

TEST_F(OneDestination, NeedsEverLongerProofWhereProbesPassAndTheAirDoesNot) {
  std::vector<Duration> proofs;
  for (int round = 0; round < 7; ++round) {
    refuse_air_for(1s);
    proofs.push_back(time_to_proof());
  }
  EXPECT_LT(proofs.front(), 2s);
  EXPECT_GT(proofs.back(), 30s);
  refuse_some_for(20s, 0);
  time_to_proof();
  refuse_air_for(1s);
  EXPECT_EQ(time_to_proof(), proofs.front());
}

TEST_F(OneDestination, ThatNoWitnessHearsLosesAtOnceAndFailsOnceTheStandbysKnow) {
  health = DestinationHealth(true, WitnessDoubt("east"));
  witnesses_say(kBoth, {});
  refuse_some_for(5s, 0);
  witnesses_say({}, kBoth);
  refuse_some_for(kUntilOthersSuspect / 2, 0);
  EXPECT_TRUE(health.loses(now) && !health.failing(now));
  witnesses_say({}, kBoth);
  refuse_some_for(kUntilOthersSuspect / 2, 0);
  EXPECT_TRUE(health.failing(now));
  witnesses_say(kBoth, {});
  EXPECT_FALSE(health.loses(now) || health.failing(now));
}

TEST_F(OneDestination, IsClearedOfADoubtOnlyByAWitnessThatReadsThatChannel) {
  health = DestinationHealth(false, WitnessDoubt("east"));
  witnesses_say({}, {}, 1000);
  EXPECT_TRUE(health.loses(now));
  witnesses_say(ChannelSet::only(0), ChannelSet::only(1));
  witnesses_say(ChannelSet::only(0), {}, 1000);
  EXPECT_EQ(health.channels() & kBoth, ChannelSet::only(0));
  witnesses_say({}, {}, 1000);
  EXPECT_TRUE(health.loses(now));
  witnesses_say(kBoth, {});
  EXPECT_TRUE(health.channels().covers(kBoth));
}

TEST_F(OneDestination, ThatGivesNoAnswersCarriesOnlyWhatAWitnessHasLatelyRead) {
  health = DestinationHealth(true, WitnessDoubt("east"));
  witnesses_say(kBoth, {});
  witnesses_say({}, {}, 20);
  EXPECT_EQ(health.channels(), kBoth);
  witnesses_say({}, {}, 20);
  EXPECT_TRUE(health.loses(now));
}

TEST(WitnessDoubt, AReaderOutweighsAnotherServersComplaintOnlyForADestination) {
  for (const std::string behind : {"east", ""}) {
    WitnessDoubt doubt(behind);
    doubt.review({.reports = {{behind, ChannelSet::only(0)}, {behind, {}, ChannelSet::only(0)}}});
    EXPECT_EQ(doubt.doubted().has(0), behind.empty());
  }
}

TEST_F(OneDestination, ThatAnswersLosesOnceItsWitnessFallsSilent) {
  health = DestinationHealth(true, WitnessDoubt("east"));
  witnesses_say(kBoth, {});
  witnesses_say({}, {}, 1000);
  health.answered({}, now);
  EXPECT_TRUE(health.loses(now));
  witnesses_say(ChannelSet::only(0), {});
  EXPECT_TRUE(!health.loses(now) && health.channels().covers(kBoth));
}

TEST_F(OneDestination, ThatNeedsNoEvidenceLosesOnceItsWitnessFallsSilent) {
  health = DestinationHealth(false, WitnessDoubt("east"));
  witnesses_say(kBoth, {});
  witnesses_say({}, {}, 20);
  EXPECT_FALSE(health.loses(now));
  witnesses_say({}, {}, 20);
  EXPECT_TRUE(health.loses(now));
}

TEST_F(OneDestination, NeedsNoLongerProofAfterARelayHasRestartedOften) {
  for (int restart = 0; restart < 8; ++restart) {
    refuse_air_for(1s);
    refuse_some_for(3s, 0);
  }
  health.failed(kBounced, now);
  EXPECT_LT(time_to_proof(), 4s);
}

}  // namespace
}  // namespace kestrel::uplink
