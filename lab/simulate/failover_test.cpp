// The shipped servers under scripted faults. All times here are simulated, and leave out the link's 270 ms.
#include <gtest/gtest.h>

#include "lab/simulate/exchange.h"

namespace kestrel::lab::simulate {
namespace {

constexpr Duration kLinkDelay = 270ms;
constexpr ClusterSettings kDownlink{.monitor_delay = kLinkDelay, .monitor_loss = 0.01};
/// The slowest link that has the usual report interval.
const broadcast::AirSettings kAir{.rate_bits_per_second = 15'100'000, .max_packet_bytes = 576};
const Schema kSchema{.version = 1,
                     .fields = {{.name = "key"}, {.name = "bid", .type = FieldType::kInt}, {.name = "note"}},
                     .groups = {{kKeyField}, {1}, {2}}};

/// A feed of one record, which a publisher on each server keeps changing.
class Cluster {
 public:
  Cluster(const ClusterSettings& settings, std::uint64_t seed, const broadcast::AirSettings& air = kAir)
      : dice(seed, 0),
        exchange(
            dice.fork(), air, kSchema, {{"A", 0, std::string(1000, 'x')}},
            [this](const Chronicle&) { return next_batch(); }, settings, settings.servers) {}

  void run(Duration span) {
    run_until(span, [] { return false; });
  }
  /// Gives the time taken, which is `most` if `done` never held.
  template <typename Condition>
  Duration run_until(Duration most, const Condition& done) {
    const Time began = now;
    while (now < began + most && !done()) exchange.step(now += step);
    return now - began;
  }
  /// Until a terminal beside the uplink has every report, up to one from a later epoch than the present one.
  Duration run_until_replaced() {
    return run_until(20s, [this, before = epoch()] { return exchange.epoch_of(exchange.aired()) > before; });
  }
  /// Until the monitors have heard a report that is yet to be committed.
  Duration run_until_heard() {
    const auto has_heard = [version = log.head().version](const auto& server) {
      return server && server->parts().monitor.view().watermarks[0].heard > version;
    };
    return run_until(60s, [&] { return std::ranges::any_of(servers.servers, has_heard); });
  }

  [[nodiscard]] Epoch epoch() const { return log.head().epoch; }
  [[nodiscard]] std::size_t broadcaster() const { return servers.broadcaster(); }
  [[nodiscard]] std::uint64_t refusals() {
    return Tally(exchange.publishing().tally())["batches refused for now"];
  }
  Troubles& sender() { return exchange.senders_troubles(); }
  Duration between(Duration least, Duration most) { return least + dice.up_to(most - least); }
  void heal() { servers.heal(); }

  Dice dice;
  Time now{};
  Duration step = 2ms;
  std::size_t reads_in_batch = 0;  ///< Each adds about 1,000 bytes to the log, and nothing to the air.
  std::size_t note_bytes = 0;      ///< Of noise, in each batch.
  Exchange exchange;
  ServerCluster& servers = exchange.cluster();
  Machines& machines = servers.machines;
  SimulatedLog& log = servers.log;

 private:
  Batch next_batch() {
    std::vector<Command> commands{{.key = "A", .fields = {{1, now / 1ms}}}};
    std::string note(note_bytes, ' ');
    for (char& letter : note) letter = static_cast<char>('!' + dice.below(90));
    if (note_bytes > 0) commands.front().fields.emplace_back(2, std::move(note));
    commands.resize(1 + reads_in_batch, {Command::Kind::kRead, "A"});
    return {.commands = commands};
  }
};

/// Runs `story` on settled clusters of three and five. With even seeds the broadcaster also leads the log.
template <typename Story>
void for_seeds(std::uint64_t seeds, ClusterSettings settings, const Story& story) {
  for (std::uint64_t seed = 0; seed < 2 * seeds; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    settings.servers = seed < seeds ? 3 : 5;
    settings.checkpoint_interval = 5s;
    Cluster cluster(settings, seed);
    cluster.run(cluster.between(4s, 5s));
    ASSERT_EQ(cluster.epoch(), 1);
    cluster.log.move_leader(cluster.broadcaster() + seed % 2);
    ASSERT_NO_THROW(story(cluster));
  }
}

void expect_steady(Cluster& cluster, Duration longest_wait) {
  const Epoch epoch = cluster.epoch();
  const Version version = cluster.log.head().version;
  for (const Time end = cluster.now + 10s; cluster.now < end;)
    ASSERT_LT(cluster.run_until_heard(), longest_wait);
  EXPECT_EQ(cluster.epoch(), epoch);
  EXPECT_GT(cluster.exchange.publishing().acknowledged(), version);
}

TEST(FailoverSimulation, ALostBroadcasterIsReplacedWithinASecond) {
  const std::vector<std::function<void(Cluster&)>> faults = {
      [](Cluster& cluster) { cluster.sender().dead_until = kForEver; },
      [](Cluster& cluster) { cluster.sender().paused_until = kForEver; },
      [](Cluster& cluster) { cluster.sender().cut_from_air_until = kForEver; },
      [](Cluster& cluster) { cluster.machines.isolate(cluster.broadcaster(), kForEver); }};
  for_seeds(6, {}, [&](Cluster& cluster) {
    for (const auto& fault : faults) {
      fault(cluster);
      EXPECT_LT(cluster.run_until_replaced() + kLinkDelay, 1s);
      cluster.run(1s);
      cluster.heal();
      cluster.run(2s);
      cluster.log.move_leader(cluster.broadcaster());
    }
    EXPECT_EQ(cluster.epoch(), 1 + faults.size());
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

TEST(FailoverSimulation, ACommitThatIsAnsweredAfterATakeoverLetsNothingBeSent) {
  for_seeds(2, {}, [](Cluster& cluster) {
    const std::size_t sick = cluster.broadcaster();
    cluster.log.move_leader(sick + 1);
    cluster.machines[sick].disk = 1900ms;
    cluster.run(5s);
    EXPECT_NE(cluster.broadcaster(), sick);
  });
}

TEST(FailoverSimulation, ASlowStandbyIsPassedOver) {
  for_seeds(2, {}, [](Cluster& cluster) {
    const std::size_t sick = (cluster.broadcaster() + 1) % cluster.machines.size();
    cluster.machines[sick].disk = 250ms;
    cluster.run(5s);
    EXPECT_EQ(cluster.epoch(), 1);
    cluster.sender().cut_from_air_until = kForEver;
    EXPECT_LT(cluster.run_until_replaced() + kLinkDelay, 1s);
    EXPECT_NE(cluster.broadcaster(), sick);
  });
}

TEST(FailoverSimulation, TheFeedStaysOnAirWhenEveryDiskIsSlow) {
  for (const Duration commit_time : {120ms, 250ms, 400ms}) {
    for_seeds(2, {}, [&](Cluster& cluster) {
      for (Troubles& machine : cluster.machines) machine.disk = commit_time;
      cluster.run(8s);
      expect_steady(cluster, 2 * commit_time + 100ms);
      EXPECT_EQ(cluster.epoch(), 1);
    });
  }
}

TEST(FailoverSimulation, OneCutLinkCostsAtMostOneTakeover) {
  for_seeds(12, {}, [](Cluster& cluster) {
    const auto after_broadcaster = [&](std::size_t places) {
      return (cluster.broadcaster() + places) % cluster.machines.size();
    };
    const std::size_t one = after_broadcaster(cluster.dice.below(2));
    cluster.machines.cut(one, after_broadcaster(1 + cluster.dice.below(2)), kForEver);
    EXPECT_LT(cluster.run_until_heard() + cluster.run_until_heard() + kLinkDelay, 3s);
    expect_steady(cluster, 100ms);
    EXPECT_LE(cluster.epoch(), 2);
  });
}

TEST(FailoverSimulation, ABroadcasterWhoseUplinkLosesHalfIsReplacedWithinThreeSeconds) {
  for_seeds(6, {}, [](Cluster& cluster) {
    cluster.sender().uplink_loss = 0.5;
    EXPECT_LT(cluster.run_until_replaced() + kLinkDelay, 3s);
  });
}

TEST(FailoverSimulation, TheAirLeavesAWetSiteForADryOneWithNoWriteRefused) {
  for (const double loss : {0.3, 0.6, 1.0}) {
    for_seeds(2, kDownlink, [&](Cluster& cluster) {
      const std::uint64_t refusals = cluster.refusals();
      cluster.sender().uplink_loss = loss;
      cluster.machines[(cluster.broadcaster() + 1) % cluster.machines.size()].uplink_loss = loss;
      EXPECT_LT(cluster.run_until(20s, [&] { return cluster.epoch() > 1; }), 1500ms) << loss;
      expect_steady(cluster, 2s);
      EXPECT_EQ(cluster.refusals(), refusals) << loss;
    });
  }
}

TEST(FailoverSimulation, ABroadcasterWhoseUplinkLosesAFifthIsReplaced) {
  Cluster cluster({}, 1);
  cluster.run(5s);
  cluster.sender().uplink_loss = 0.2;
  cluster.run(5s);
  EXPECT_EQ(cluster.epoch(), 2);
}

TEST(FailoverSimulation, LossThatEveryUplinkSharesMovesNothing) {
  for_seeds(1, {}, [](Cluster& cluster) {
    for (Troubles& machine : cluster.machines) machine.uplink_loss = 0.4;
    cluster.run(50s);
    EXPECT_EQ(cluster.epoch(), 1);
  });
}

TEST(FailoverSimulation, NeitherDeafMonitorsNorStandbysInTheRainMoveTheAir) {
  for (const ClusterSettings& settings : {ClusterSettings(), kDownlink}) {
    for_seeds(1, settings, [](Cluster& cluster) {
      cluster.servers.storm(1, cluster.now + 20s);
      cluster.run(30s);
      for (Troubles& machine : cluster.machines) machine.uplink_loss = 0.5;
      cluster.sender().uplink_loss = 0;
      cluster.servers.storm(0.5, kForEver);
      cluster.run(30s);
      EXPECT_EQ(cluster.epoch(), 1);
    });
  }
}

TEST(FailoverSimulation, AServerWhoseUplinkIsDeadIsPassedOver) {
  for (const bool planned : {false, true}) {
    for_seeds(1, kDownlink, [&](Cluster& cluster) {
      cluster.machines[(cluster.broadcaster() + 1) % cluster.machines.size()].uplink_loss = 1;
      cluster.run(5s);
      cluster.servers.servers[cluster.broadcaster()]->parts().leaving = planned;
      if (!planned) cluster.sender().dead_until = kForEver;
      cluster.run_until_replaced();
      EXPECT_EQ(cluster.epoch(), 2);
    });
  }
}

TEST(FailoverSimulation, HandoversOnASlowLinkKeepToTheRate) {
  Cluster cluster({}, 1, {.rate_bits_per_second = 400'000});
  cluster.note_bytes = 6000;  // More than the link carries.
  cluster.run(5s);
  for (int handover = 0; handover < 100; ++handover) {
    cluster.servers.servers[cluster.broadcaster()]->parts().leader_inbox.ask_to_hand_over("");
    ASSERT_NO_THROW(cluster.run(cluster.between(1s, 2s)));
  }
  EXPECT_GT(cluster.epoch(), 100);
}

TEST(FailoverSimulation, StallsOfTheLogOrOfOneVersionCauseNoTakeover) {
  for_seeds(4, {}, [](Cluster& cluster) {
    for (int round = 0; round < 5; ++round) {
      cluster.log.stall(cluster.now + cluster.between(300ms, 900ms));
      cluster.run(3s);
      cluster.sender().work = cluster.between(300ms, 900ms);
      cluster.run(30ms);
      cluster.heal();
      cluster.run(3s);
      for (Troubles& machine : cluster.machines) machine.paused_until = kForEver;
      cluster.run(cluster.between(200ms, 900ms));
      cluster.heal();
      cluster.run(3s);
    }
    EXPECT_EQ(cluster.epoch(), 1);
  });
}

TEST(FailoverSimulation, MonitorsThatWaitForAProcessorCauseNoTakeover) {
  for_seeds(1, {}, [](Cluster& cluster) {
    for (int round = 0; round < 5; ++round) {
      const Time until = cluster.now + cluster.between(400ms, 1100ms);
      for (Troubles& machine : cluster.machines) machine.monitor_starved_until = until;
      cluster.run(3s);
    }
    EXPECT_EQ(cluster.epoch(), 1);
  });
}

TEST(FailoverSimulation, CommitsThatAreErraticEverywhereCauseNoTakeoverOnceThatIsKnown) {
  for_seeds(1, {}, [](Cluster& cluster) {
    const auto run_erratically = [&](Duration span) {
      for (const Time end = cluster.now + span; cluster.now < end; cluster.run(400ms)) {
        for (Troubles& machine : cluster.machines) machine.disk = cluster.dice.span(10ms, 250ms);
      }
    };
    run_erratically(5s);
    const Epoch epoch = cluster.epoch();
    run_erratically(90s);
    EXPECT_EQ(cluster.epoch(), epoch);
  });
}

TEST(FailoverSimulation, ALostReportIsSentAgainWithoutATakeover) {
  for_seeds(4, {.monitor_loss = 0.01}, [](Cluster& cluster) { expect_steady(cluster, 1s); });
}

TEST(FailoverSimulation, DistantMonitorsWithLossAndShortFadesCauseNoTakeover) {
  for_seeds(4, kDownlink, [](Cluster& cluster) {
    for (int fade = 0; fade < 20; ++fade) {
      const Duration length = cluster.between(20ms, 1800ms);
      cluster.servers.storm(1, cluster.now + length);
      EXPECT_LT(cluster.run_until_heard(), length + 3s);
      cluster.run(cluster.between(0s, 4s));
    }
    EXPECT_EQ(cluster.epoch(), 1);
  });
}

TEST(FailoverSimulation, DistantMonitorsStillGetABroadcasterThatIsOffTheAirReplaced) {
  for_seeds(4, kDownlink, [](Cluster& cluster) {
    cluster.sender().cut_from_air_until = kForEver;
    EXPECT_LT(cluster.run_until_replaced() + kLinkDelay, 3s);
  });
}

TEST(FailoverSimulation, TheLogIsTrimmedWhenCheckpointsAreDueOnlyEveryTenMinutes) {
  Cluster cluster({.checkpoint_interval = 600s}, 1, {.rate_bits_per_second = 400'000});
  cluster.step = 10ms;
  cluster.reads_in_batch = 270;  // 2.7 MB a second.
  cluster.run(2s);
  const std::uint64_t refused_at_the_start = cluster.refusals();
  cluster.run(15min);
  EXPECT_EQ(cluster.refusals(), refused_at_the_start);
  EXPECT_GT(cluster.log.trimmed(), 0);
  EXPECT_LT(cluster.log.bytes(), 300'000'000);
}

TEST(FailoverSimulation, AfterABlackoutTooLongForRepairEveryReportIsReplayed) {
  Cluster cluster({}, 1);
  cluster.run(5s);
  cluster.servers.storm(1, cluster.now + 40s);
  cluster.run(40s);
  EXPECT_LT(cluster.run_until_heard(), 30s);
  for (const auto& server : cluster.servers.servers)
    EXPECT_EQ(server->parts().monitor.view().watermarks[0].given_up, 0);
}

TEST(FailoverSimulation, AfterALongBlackoutBatchesWaitForOneCycleOfAir) {
  Cluster cluster({}, 1);
  cluster.run(5s);
  cluster.servers.storm(1, cluster.now + 7min);
  cluster.run(7min);
  const Version given_up = cluster.servers.servers[0]->parts().monitor.view().watermarks[0].given_up;
  ASSERT_GT(given_up, 0);
  EXPECT_GT(cluster.refusals(), 0);
  const auto reaired = [&](const auto& server) {
    return server->parts().monitor.view().watermarks[0].reaired >= given_up;
  };
  const auto taken = [&] {
    Tally tally = cluster.exchange.publishing().tally();
    return std::pair(tally["batches acknowledged"],
                     cluster.exchange.chronicle().row("A", cluster.exchange.chronicle().head()));
  };
  const auto before = taken();
  cluster.run(5s);
  EXPECT_TRUE(std::ranges::none_of(cluster.servers.servers, reaired));
  EXPECT_EQ(taken(), before);
  EXPECT_LT(cluster.run_until(160s, [&] { return std::ranges::all_of(cluster.servers.servers, reaired); }),
            5s);
  expect_steady(cluster, 100ms);
}

void make_random_fault(Cluster& cluster) {
  const auto any = [&] { return cluster.dice.below(cluster.machines.size()); };
  const std::size_t victim = cluster.dice.chance(0.5) ? cluster.broadcaster() : any();
  Troubles& machine = cluster.machines[victim];
  const std::vector<std::function<void()>> faults = {
      [&] { machine.dead_until = kForEver; },
      [&] { machine.paused_until = kForEver; },
      [&] { machine.cut_from_air_until = kForEver; },
      [&] { machine.uplink_loss = 0.3; },
      [&] { machine.disk = cluster.between(30ms, 900ms); },
      [&] { machine.work = cluster.between(10ms, 500ms); },
      [&] { machine.unheard_by_until.at((victim + 1) % cluster.machines.size()) = kForEver; },
      [&] { machine = {}; },
      [&] { cluster.machines.isolate(victim, kForEver); },
      [&] { cluster.machines.cut(victim, any(), kForEver); },
      [&] { cluster.servers.storm(1, cluster.now + cluster.between(100ms, 5s)); },
      [&] { cluster.log.stall(cluster.now + cluster.between(100ms, 3s)); },
      [&] {
        for (Troubles& each : cluster.machines) each.disk = cluster.between(100ms, 450ms);
      },
      [&] { cluster.heal(); },
      [&] { cluster.heal(); }};
  faults[cluster.dice.below(faults.size())]();
}

TEST(FailoverSimulation, IsSafeUnderOverlappingFaultsAndThenMakesProgress) {
  for (const ClusterSettings& settings : {ClusterSettings(), kDownlink}) {
    for_seeds(10, settings, [](Cluster& cluster) {
      for (int fault = 0; fault < 40; ++fault) {
        make_random_fault(cluster);
        cluster.run(cluster.between(10ms, 2500ms));
      }
      cluster.heal();
      cluster.run(5s);
      EXPECT_LT(cluster.run_until_heard(), 10s);
      cluster.run(2s);
      expect_steady(cluster, 4s);
    });
  }
}

}  // namespace
}  // namespace kestrel::lab::simulate
