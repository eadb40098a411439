// The shipped failover core under faults. All times here are simulated, and leave out the link's 270 ms.
#include <gtest/gtest.h>

#include "server/failover/simulated_cluster.h"

namespace kestrel::failover::simulation {
namespace {

constexpr Duration kLinkDelay = 270ms;
constexpr Weather kDownlink{.delay = kLinkDelay, .loss = 0.01};

/// Runs `story` on settled clusters of three and five. With even seeds the broadcaster also leads the log.
template <typename Story>
void for_seeds(std::uint64_t seeds, const Weather& weather, const Story& story) {
  for (std::uint64_t seed = 0; seed < 2 * seeds; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    Cluster cluster(seed < seeds ? 3 : 5, seed);
    cluster.weather = weather;
    cluster.run(cluster.between(4s, 5s));
    ASSERT_EQ(cluster.log.head.epoch, 1);
    cluster.log.move_leader((cluster.broadcaster() + seed % 2) % cluster.servers.size());
    ASSERT_NO_THROW(story(cluster));
  }
}

void isolate(Cluster& cluster, std::size_t server) {
  for (std::size_t other = 0; other < cluster.servers.size(); ++other) cluster.cut(server, other);
}

void expect_steady(Cluster& cluster, Duration longest_wait) {
  const Epoch epoch = cluster.log.head.epoch;
  for (const Instant end = cluster.now + 10s; cluster.now < end;)
    ASSERT_LT(cluster.run_until_acknowledged(), longest_wait);
  EXPECT_EQ(cluster.log.head.epoch, epoch);
}

TEST(FailoverSimulation, ALostBroadcasterIsReplacedWithinASecond) {
  const std::vector<std::function<void(Cluster&)>> faults = {
      [](Cluster& cluster) { cluster.machines[cluster.broadcaster()].dead = true; },
      [](Cluster& cluster) { cluster.machines[cluster.broadcaster()].paused = true; },
      [](Cluster& cluster) { cluster.machines[cluster.broadcaster()].off_air = true; },
      [](Cluster& cluster) { isolate(cluster, cluster.broadcaster()); }};
  for_seeds(6, {}, [&](Cluster& cluster) {
    for (const auto& fault : faults) {
      fault(cluster);
      EXPECT_LT(cluster.run_until_replaced() + kLinkDelay, 1s);
      cluster.run(1s);
      cluster.heal();
      cluster.run(2s);
      cluster.log.move_leader(cluster.broadcaster());
    }
    EXPECT_EQ(cluster.log.head.epoch, 1 + faults.size());
  });
}

TEST(FailoverSimulation, ABroadcasterWithASlowDiskIsReplacedWithinThreeSeconds) {
  for (const Duration commit_time : {60ms, 120ms, 200ms, 280ms, 360ms, 480ms, 700ms, 3000ms}) {
    SCOPED_TRACE(seconds(commit_time));
    for_seeds(2, {}, [&](Cluster& cluster) {
      const std::size_t sick = cluster.broadcaster();
      // A leader that is this slow misses its heartbeats, and is voted out.
      if (commit_time > 400ms) cluster.log.move_leader(sick + 1);
      cluster.machines[sick].disk = commit_time;
      EXPECT_LT(cluster.run_until_replaced() + kLinkDelay, 3s);
      EXPECT_NE(cluster.broadcaster(), sick);
      expect_steady(cluster, 100ms);
    });
  }
}

TEST(FailoverSimulation, ASlowStandbyIsPassedOver) {
  for_seeds(2, {}, [](Cluster& cluster) {
    const std::size_t sick = cluster.broadcaster() + 1;
    cluster.machines[sick].disk = 250ms;
    cluster.run(5s);
    EXPECT_EQ(cluster.log.head.epoch, 1);
    cluster.machines[cluster.broadcaster()].off_air = true;
    EXPECT_LT(cluster.run_until_replaced() + kLinkDelay, 1s);
    EXPECT_NE(cluster.broadcaster(), sick);
  });
}

TEST(FailoverSimulation, TheFeedStaysOnAirWhenEveryDiskIsSlow) {
  for (const Duration commit_time : {120ms, 250ms, 400ms}) {
    for_seeds(2, {}, [&](Cluster& cluster) {
      for (Machine& machine : cluster.machines) machine.disk = commit_time;
      cluster.run(8s);
      expect_steady(cluster, 2 * commit_time + 100ms);
      EXPECT_EQ(cluster.log.head.epoch, 1);
    });
  }
}

TEST(FailoverSimulation, OneCutLinkCostsAtMostOneTakeover) {
  for_seeds(12, {}, [](Cluster& cluster) {
    const std::size_t one = cluster.random() % 2;
    cluster.cut(one, 1 + cluster.random() % 2);
    EXPECT_LT(cluster.run_until_acknowledged() + cluster.run_until_acknowledged() + kLinkDelay, 3s);
    expect_steady(cluster, 100ms);
    EXPECT_LE(cluster.log.head.epoch, 2);
  });
}

TEST(FailoverSimulation, ABroadcasterWhoseUplinkLosesHalfIsReplacedWithinThreeSeconds) {
  for_seeds(6, {}, [](Cluster& cluster) {
    cluster.machines[cluster.broadcaster()].uplink_loss = 0.5;
    EXPECT_LT(cluster.run_until_replaced() + kLinkDelay, 3s);
  });
}

TEST(FailoverSimulation, StallsOfTheLogOrOfOneVersionCauseNoTakeover) {
  for_seeds(4, {}, [](Cluster& cluster) {
    for (int round = 0; round < 5; ++round) {
      cluster.log.stalled_until = cluster.now + cluster.between(300ms, 900ms);
      cluster.run(3s);
      cluster.machines[cluster.broadcaster()].work = cluster.between(300ms, 900ms);
      cluster.run(30ms);
      cluster.heal();
      cluster.run(3s);
      for (Machine& machine : cluster.machines) machine.paused = true;
      cluster.run(cluster.between(200ms, 900ms));
      cluster.heal();
      cluster.run(3s);
    }
    EXPECT_EQ(cluster.log.head.epoch, 1);
  });
}

TEST(FailoverSimulation, ALostReportIsSentAgainWithoutATakeover) {
  for_seeds(4, {.loss = 0.01}, [](Cluster& cluster) { expect_steady(cluster, 1s); });
}

TEST(FailoverSimulation, DistantMonitorsWithLossAndShortFadesCauseNoTakeover) {
  for_seeds(4, kDownlink, [](Cluster& cluster) {
    for (int fade = 0; fade < 20; ++fade) {
      const Duration length = cluster.between(20ms, 1800ms);
      cluster.weather.fade_until = cluster.now + length;
      EXPECT_LT(cluster.run_until_acknowledged(), length + 3s);
      cluster.run(cluster.between(0s, 4s));
    }
    EXPECT_EQ(cluster.log.head.epoch, 1);
  });
}

TEST(FailoverSimulation, DistantMonitorsStillGetABroadcasterThatIsOffTheAirReplaced) {
  for_seeds(4, kDownlink, [](Cluster& cluster) {
    cluster.machines[cluster.broadcaster()].off_air = true;
    EXPECT_LT(cluster.run_until_replaced() + kLinkDelay, 3s);
  });
}

TEST(FailoverSimulation, TheLogIsTrimmedWhenCheckpointsAreDueOnlyEveryTenMinutes) {
  Cluster cluster(3, 1);
  cluster.workload = {.entry_bytes = 2'700'000 / 40, .checkpoint_interval = 600s};
  cluster.run(15min);
  EXPECT_EQ(cluster.refusals(), 0);
  EXPECT_LT((cluster.log.head.version - cluster.log.trimmed) * cluster.workload.entry_bytes, 300'000'000);
}

TEST(FailoverSimulation, AfterALongBlackoutRepeatsWaitForOneCycleOfAir) {
  Cluster cluster(3, 1);
  cluster.run(5s);
  cluster.weather.fade_until = cluster.now + 7min;
  cluster.run(7min);
  const Version given_up = cluster.servers[0].tally.watermark.given_up;
  ASSERT_GT(given_up, 0);
  EXPECT_GT(cluster.refusals(), 0);
  const auto reaired = [&](const Server& server) { return server.reaired() >= given_up; };
  cluster.run(5s);
  EXPECT_TRUE(std::ranges::none_of(cluster.servers, reaired));
  EXPECT_LT(cluster.run_until(160s, [&] { return std::ranges::all_of(cluster.servers, reaired); }), 5s);
  expect_steady(cluster, 100ms);
}

void make_random_fault(Cluster& cluster) {
  const auto any = [&] { return cluster.random() % cluster.servers.size(); };
  const std::size_t victim = cluster.chance(0.5) ? cluster.broadcaster() : any();
  Machine& machine = cluster.machines[victim];
  const std::vector<std::function<void()>> faults = {
      [&] { machine.dead = true; },
      [&] { machine.paused = true; },
      [&] { machine.off_air = true; },
      [&] { machine.uplink_loss = 0.3; },
      [&] { machine.disk = cluster.between(30ms, 900ms); },
      [&] { machine.work = cluster.between(10ms, 500ms); },
      [&] { machine.cut_from[(victim + 1) % cluster.servers.size()] = true; },
      [&] { machine = {}; },
      [&] { isolate(cluster, victim); },
      [&] { cluster.cut(victim, any()); },
      [&] { cluster.weather.fade_until = cluster.now + cluster.between(100ms, 5s); },
      [&] { cluster.log.stalled_until = cluster.now + cluster.between(100ms, 3s); },
      [&] {
        for (Machine& each : cluster.machines) each.disk = cluster.between(100ms, 450ms);
      },
      [&] { cluster.heal(); },
      [&] { cluster.heal(); }};
  faults[cluster.random() % faults.size()]();
}

TEST(FailoverSimulation, IsSafeUnderOverlappingFaultsAndThenMakesProgress) {
  for (const Weather& weather : {Weather(), kDownlink}) {
    for_seeds(10, weather, [](Cluster& cluster) {
      for (int fault = 0; fault < 40; ++fault) {
        make_random_fault(cluster);
        cluster.run(cluster.between(10ms, 2500ms));
      }
      cluster.heal();
      cluster.run(5s);
      EXPECT_LT(cluster.run_until_acknowledged(), 10s);
      cluster.run(2s);
      expect_steady(cluster, 4s);
    });
  }
}

}  // namespace
}  // namespace kestrel::failover::simulation
