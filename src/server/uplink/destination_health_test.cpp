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
      health.carried_air(now);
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
    ASSERT_FALSE(health.failing(now));
    health.accepted();
  }
}

TEST_F(OneDestination, FailsWithoutABreakWhileArpGivesUpEveryThreeSeconds) {
  for (int step = 0; step < 300; ++step, now += 100ms) {
    health.accepted();
    if (step % 30 == 0) health.failed(kUnresolved, now);
    ASSERT_TRUE(health.failing(now));
    ASSERT_FALSE(health.proven(now));
  }
  EXPECT_FALSE(health.failing(now + 1s));
}

TEST_F(OneDestination, IsProvenAtOnceIfItNeverFailedAndNotOnceProbesStop) {
  EXPECT_EQ(time_to_proof(), kProbeInterval);
  EXPECT_FALSE(health.proven(now + 1s));
}

TEST_F(OneDestination, IsNotProvenWhileABroadcasterMayStillCountTheSameFailure) {
  for (const auto& [error, period] : {std::pair(kBounced, 1s), std::pair(kUnresolved, 3s)}) {
    health.failed(error, now);
    DestinationHealth broadcasters;
    broadcasters.failed(error, now + period);
    time_to_proof();
    EXPECT_FALSE(broadcasters.loses(now));
  }
}

TEST_F(OneDestination, NeedsEverLongerProofWhereProbesPassAndTheAirDoesNot) {
  std::vector<Duration> proofs;
  for (int round = 0; round < 6; ++round) {
    refuse_air_for(1s);
    proofs.push_back(time_to_proof());
  }
  EXPECT_LT(proofs.front(), 2s);
  EXPECT_GT(proofs.back(), 30s);
  health.carried_air(now += 2min);
  refuse_air_for(1s);
  EXPECT_EQ(time_to_proof(), proofs.front());
}

}  // namespace
}  // namespace kestrel::uplink
