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
  std::string noise(std::size_t bytes) {
    std::string note(bytes, ' ');
    for (char& letter : note) letter = static_cast<char>('!' + dice.below(90));
    return note;
  }

  Dice dice;
  Time now{};
  Duration step = 2ms;
  std::size_t reads_in_batch = 0;  ///< Each adds about 1,000 bytes to the log, and nothing to the air.
  std::size_t note_bytes = 0;      ///< Of noise, in each batch.
  bool publishes = true;
  Exchange exchange;
  ServerCluster& servers = exchange.cluster();
  Machines& machines = servers.machines;
  SimulatedLog& log = servers.log;

 private:
  Batch next_batch() {
    if (!publishes) return {};
    std::vector<Command> commands{{.key = "A", .fields = {{1, now / 1ms}}}};
    if (note_bytes > 0) commands.front().fields.emplace_back(2, noise(note_bytes));
    commands.resize(1 + reads_in_batch, {Command::Kind::kRead, "A"});
    return {.commands = commands};
  }
};

/// Runs `story` on a settled cluster: of three below `seeds`, and otherwise of five. With even seeds the
/// broadcaster also leads the log.
template <typename Story>
void for_seed(std::uint64_t seed, std::uint64_t seeds, ClusterSettings settings, const Story& story) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  settings.servers = seed < seeds ? 3 : 5;
  settings.checkpoint_interval = 5s;
  Cluster cluster(settings, seed);
  cluster.run(cluster.between(4s, 5s));
  ASSERT_EQ(cluster.epoch(), 1);
  cluster.log.move_leader(cluster.broadcaster() + seed % 2);
  ASSERT_NO_THROW(story(cluster));
}

template <typename Story>
void for_seeds(std::uint64_t seeds, const ClusterSettings& settings, const Story& story) {
  for (std::uint64_t seed = 0; seed < 2 * seeds; ++seed) for_seed(seed, seeds, settings, story);
}

void expect_steady(Cluster& cluster, Duration longest_wait) {
  const Epoch epoch = cluster.epoch();
  const Version version = cluster.log.head().version;
  for (const Time end = cluster.now + 10s; cluster.now < end;)
    ASSERT_LT(cluster.run_until_heard(), longest_wait);
  EXPECT_EQ(cluster.epoch(), epoch);
  EXPECT_GT(cluster.exchange.publishing().acknowledged(), version);
}

TEST(FailoverSimulation, OnlyAWorthwhileVersionComesEarlyWhereTerminalsHaveNoRoomToSpare) {
  broadcast::AirSettings air = kAir;
  air.terminal_cache_bytes = 2'000'000;
  const auto gap_around_batch = [&](std::uint64_t seed, std::size_t weight) {
    Cluster cluster({}, seed, air);
    cluster.step = 1ms;
    const auto next_version = [&] {
      return cluster.run_until(
          1s, [&, last = cluster.log.head().version] { return cluster.log.head().version > last; });
    };
    cluster.run(4s);
    cluster.publishes = false;
    for (int count = 0; count < 2; ++count) next_version();
    const Command write{.key = "A", .fields = {{1, 1}}};
    cluster.exchange.publishing().publish(
        {.commands = std::vector(weight / CommandList{write}.weight() + 1, write)}, cluster.now);
    return next_version();
  };
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    const Duration usual = gap_around_batch(seed, sequencer::kWeightWorthAVersion / 4);
    const Duration hastened = gap_around_batch(seed, sequencer::kWeightWorthAVersion);
    EXPECT_GT(usual, 20ms) << seed;
    EXPECT_LT(hastened, usual - 4ms) << seed;
  }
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

class BroadcasterWithASlowDisk : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, BroadcasterWithASlowDisk,
                         testing::Values(60, 120, 200, 280, 360, 480, 700, 3000),
                         testing::PrintToStringParamName());

TEST_P(BroadcasterWithASlowDisk, IsReplacedWithinThreeSeconds) {
  const Duration commit_time = GetParam() * 1ms;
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

// A congested uplink delays what it does not drop, so nearby monitors seem distant.
TEST(FailoverSimulation, TheAirLeavesALongQueueThatLetsProbesThrough) {
  for (const bool may_probe : {true, false}) {
    for_seeds(1, {.may_probe = may_probe}, [&](Cluster& cluster) {
      cluster.sender().queue_delay = 200ms;
      cluster.run(1s);
      cluster.sender().queue_delay = 400ms;
      cluster.run(3s);
      ASSERT_EQ(cluster.epoch(), 1);
      cluster.sender().queue_loss = 0.25;
      EXPECT_LT(cluster.run_until_replaced(), 3s) << may_probe;
      cluster.run(2s);
      expect_steady(cluster, 100ms);
      EXPECT_EQ(cluster.epoch(), 2);
    });
  }
}

/// Commits a report that takes 1.3 s of a slow link, while the broadcaster's uplink loses that share of all
/// but its probes, for `spell` in every two seconds. The exchange throws if it is not on air within 10 s.
void air_a_large_report(bool may_probe, double loss, Duration spell) {
  Cluster cluster({.monitor_delay = kLinkDelay, .may_probe = may_probe}, 0,
                  {.rate_bits_per_second = 400'000, .repair_share = 0.03});
  cluster.run(cluster.between(6s, 8s));
  Batch large;
  for (int record = 0; record < 36; ++record)
    large.commands.push_back({.key = fmt::format("L{}", record), .fields = {{2, cluster.noise(1800)}}});
  cluster.exchange.publishing().publish(std::move(large), cluster.now);
  const auto took = cluster.run_until(11s, [&, &uplink = cluster.sender()] {
    uplink.queue_loss = cluster.now % 2s < spell ? loss : 0;
    return !cluster.exchange.chronicle().row("L0", cluster.exchange.aired()).empty();
  });
  EXPECT_LT(took, 11s);
  cluster.run(5s);
  EXPECT_LE(cluster.epoch(), 2) << "the air left a sound uplink";
}

TEST(FailoverSimulation, ALargeReportLeavesASlowAndLossyUplinkInTime) {
  for (const bool may_probe : {true, false}) {
    for (const auto& [loss, spell] : {std::pair{0.15, 2000ms}, {0.4, 2000ms}, {0.8, 2000ms}, {1, 300ms}})
      EXPECT_NO_THROW(air_a_large_report(may_probe, loss, spell)) << may_probe << ", " << loss;
  }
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

/// Each server is stalled by itself, for a fifth of the time.
void run_with_stalls(Cluster& cluster, Duration span) {
  constexpr Duration kLongestCalm = 3600ms;
  std::vector<Time> due(cluster.machines.size());
  for (Time& first : due) first = cluster.now + cluster.dice.up_to(kLongestCalm);
  for (const Time end = cluster.now + span; cluster.now < end; cluster.run(cluster.step)) {
    for (std::size_t server = 0; server < due.size(); ++server) {
      if (cluster.now < due[server]) continue;
      cluster.machines[server].paused_until = cluster.now + cluster.between(200ms, 700ms);
      due[server] = cluster.machines[server].paused_until + cluster.dice.up_to(kLongestCalm);
    }
  }
}

TEST(FailoverSimulation, ServersThatAllStallDoNotHandTheAirRoundAndStillReplaceALostOne) {
  const std::vector<std::pair<std::function<void(Cluster&)>, Duration>> losses = {
      {[](Cluster& cluster) { cluster.sender().dead_until = kForEver; }, 700ms},
      {[](Cluster& cluster) { cluster.machines.isolate(cluster.broadcaster(), kForEver); }, 700ms},
      {[](Cluster& cluster) { cluster.sender().paused_until = kForEver; }, 1400ms}};
  for_seeds(2, {}, [&](Cluster& cluster) {
    run_with_stalls(cluster, 20s);
    EXPECT_LE(cluster.epoch(), 2);
    for (const auto& [lose, most] : losses) {
      cluster.heal();
      cluster.run(3s);
      cluster.log.move_leader(cluster.broadcaster() + 1);
      lose(cluster);
      EXPECT_LT(cluster.run_until_replaced() + kLinkDelay, most);
      cluster.run(1s);
    }
  });
}

TEST(FailoverSimulation, ALinkThatStallsForEveryServerMovesNothingThoughAMonitorStallsToo) {
  for_seeds(1, {}, [](Cluster& cluster) {
    for (int round = 0; round < 12; ++round) {
      const Time end = cluster.now + 600ms;
      const Time monitor_stalls = cluster.now + cluster.between(0ms, 200ms);
      for (; cluster.now < end; cluster.run(cluster.step)) {
        cluster.sender().queue_delay = end - cluster.now;
        if (cluster.now >= monitor_stalls)
          cluster.machines[(cluster.broadcaster() + 1) % 3].paused_until = end;
      }
      cluster.heal();
      cluster.run(cluster.between(1s, 1500ms));
    }
    EXPECT_EQ(cluster.epoch(), 1);
  });
}

TEST(FailoverSimulation, TheAirLeavesTheOnlyServerThatStalls) {
  for_seeds(1, {}, [](Cluster& cluster) {
    Troubles& sick = cluster.sender();
    for (const Duration stall : {200ms, 200ms, 700ms, 700ms}) {
      sick.paused_until = cluster.now + stall;
      cluster.run(2s);
    }
    EXPECT_EQ(cluster.epoch(), 2);
  });
}

TEST(FailoverSimulation, MonitorsThatWaitForAProcessorCauseNoTakeover) {
  // Where no standby may probe, the air is handed over with no sign that it would be heard.
  for (const bool may_probe : {true, false}) {
    for_seeds(1, {.may_probe = may_probe}, [&](Cluster& cluster) {
      for (int round = 0; round < 5; ++round) {
        const Time until = cluster.now + cluster.between(400ms, 1100ms);
        for (Troubles& machine : cluster.machines) machine.monitor_starved_until = until;
        cluster.run(3s);
      }
      EXPECT_EQ(cluster.epoch(), 1) << may_probe;
    });
  }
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

class OverlappingFaults : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, OverlappingFaults, testing::Range(0, 20));

TEST_P(OverlappingFaults, LeaveTheFeedSafeAndItThenMakesProgress) {
  for (const ClusterSettings& settings : {ClusterSettings(), kDownlink}) {
    for_seed(GetParam(), 10, settings, [](Cluster& cluster) {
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
