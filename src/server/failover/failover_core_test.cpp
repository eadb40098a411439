#include "server/failover/failover_core.h"

#include <gtest/gtest.h>

#include "expected_failure.h"

namespace kestrel::failover {
namespace {

using namespace std::chrono_literals;
using etcd_log::LogResult;

/// The core is b's, and a has been broadcasting in epoch 1.
class FailoverCoreTest : public testing::Test {
 protected:
  explicit FailoverCoreTest(Base base = {0, true}, Version behind = 0,
                            std::vector<std::string> servers = {"a", "b", "c"})
      : version(base.version),
        core({std::move(servers), "b", 0s, 60s}, base, version, {1, "a", version + behind}, now) {}

  Effects apply(Epoch epoch, const std::string& broadcaster, const std::string& successor = "") {
    return core.applied({epoch, broadcaster, successor, 100, {{++version, FeedTime(now.time_since_epoch())}}},
                        now);
  }
  Duration time_to_claim() {
    const Instant began = now;
    while (!core.step(seen, now).claim && now < began + 10s) now = std::max(core.next_step(), now + 1ms);
    return now - began;
  }
  void take_over(Epoch from = 1) {
    apply(from, "a", "b");
    time_to_claim();
    ASSERT_EQ(core.claim_ended(LogResult::kCommitted, now).lead, from + 1);
  }
  Append next_entry() {
    now = std::max(now, core.next_step());
    return core.step(seen, now).append.value();
  }
  Effects commit(Duration took, Epoch epoch = 2) {
    core.append_ended(LogResult::kCommitted, 100, now, now + took);
    now += took;
    seen.watermarks[0].heard = version;
    return apply(epoch, "b");
  }
  Duration time_to_hand_over(Epoch epoch) {
    const Instant began = now;
    while (next_entry().successor.empty() && now < began + 2min) commit(1ms, epoch);
    return now - began;
  }
  std::string successor_while_unheard(Duration span) {
    for (const Instant end = now + span; now < end; seen.watermarks[0].heard = 0) {
      if (const Append entry = next_entry(); !entry.successor.empty()) return entry.successor;
      commit(1ms);
    }
    return "";
  }

  Instant now{1h};
  Version version;
  Observation seen{.self = {.name = "b", .ready = true},
                   .peers = {{.name = "a", .ready = true}, {.name = "c", .ready = true}},
                   .report_interval = 25ms};
  FailoverCore core;
};

TEST_F(FailoverCoreTest, TheNextInLineClaimsFirstAndANamedSuccessorAtOnce) {
  apply(1, "a");
  EXPECT_EQ(time_to_claim(), 300ms);
  apply(2, "c");
  EXPECT_EQ(time_to_claim(), 330ms);
  apply(2, "c", "b");
  EXPECT_EQ(time_to_claim(), 0ms);
}

TEST_F(FailoverCoreTest, ReplaysEachChannelFromItsOwnWatermark) {
  const auto apply_on_two = [&](Epoch epoch, const std::string& broadcaster) {
    const LinkHealth::Report report{++version, FeedTime(now.time_since_epoch())};
    return core.applied({epoch, broadcaster, "", 100, {report, report}}, now);
  };
  while (version < 40) apply_on_two(1, "a");
  seen.watermarks = {{{40}, {20}}};
  time_to_claim();
  core.claim_ended(LogResult::kCommitted, now);
  const Effects effects = apply_on_two(2, "b");
  EXPECT_GT(effects.send_after[0], 30);
  EXPECT_LT(effects.send_after[1].value(), 20);
}

TEST_F(FailoverCoreTest, NeitherClaimsNorAppendsWhileALaterVersionHasBeenHeard) {
  apply(1, "a");
  seen.watermarks[0].heard = version + 1;
  EXPECT_GE(time_to_claim(), 10s);
  take_over();
  seen.watermarks[0].heard = version + 1;
  const Effects effects = core.step(seen, now);
  EXPECT_TRUE(effects.stand_down && !effects.append);
}

/// It has broadcast for a while, and monitors beside it have heard each report at once.
class HeardBroadcaster : public FailoverCoreTest {
 protected:
  void SetUp() override {
    for (ServerView& peer : seen.peers) peer.survey.may_probe = false;
    take_over();
    ASSERT_EQ(successor_within(1s, true, true), "");
  }

  std::string successor_within(Duration span, bool sends, bool is_heard) {
    for (const Instant end = now + span; now < end;) {
      seen.sender_lag = sends ? 0ms : seen.sender_lag + seen.report_interval;
      if (is_heard) seen.watermarks[0].heard = seen.self.newest_heard[0] = version;
      if (const Append entry = next_entry(); !entry.successor.empty()) return entry.successor;
      core.append_ended(LogResult::kCommitted, 100, now, now + 1ms);
      apply(2, "b");
    }
    return "";
  }
};

TEST_F(HeardBroadcaster, HandsOverAtOnceIfReportsThatLeftOnTimeGoUnheard) {
  EXPECT_EQ(successor_within(500ms, true, false), "c");
}

TEST_F(HeardBroadcaster, KeepsTheAirIfItsReportsAreUnheardOnlyBecauseTheyLeftLate) {
  EXPECT_EQ(successor_within(1s, false, false), "");
  EXPECT_EQ(successor_within(100ms, true, false), "");
  EXPECT_EQ(successor_within(1s, true, true), "");
}

TEST_F(HeardBroadcaster, HandsOverWellWithinTheDeadlineIfItMakesNoMorePackets) {
  EXPECT_EQ(successor_within(4s, false, false), "c");
}

TEST_F(HeardBroadcaster, ThenPassesOverAServerThatIsAsOverloaded) {
  seen.self.apply_time = seen.peers[1].apply_time = 200ms;
  EXPECT_EQ(successor_within(4s, false, false), "a");
}

TEST_F(FailoverCoreTest, TrimsNothingWhileAServerCatchesUp) {
  take_over();
  seen.checkpointed = version;
  seen.peer_catches_up = true;
  for (int round = 0; round < 5; ++round) EXPECT_EQ(core.step(seen, now += 60s).trim, std::nullopt);
  seen.peer_catches_up = false;
  core.step(seen, now += 60s);
  EXPECT_EQ(core.step(seen, now += 60s).trim, version);
}

TEST_F(FailoverCoreTest, WaitsOutALeaseThatSlowCommitsHaveLengthened) {
  LeaseLength lease(true);
  for (std::size_t entry = 0; entry <= LeaseLength::kEntries; ++entry) {
    now += 400ms;
    core.step(seen, now);
    apply(1, "a");
    lease.note(FeedTime(now.time_since_epoch()));
  }
  ASSERT_GT(lease.at_most(), kTakeoverTimeout);
  EXPECT_EQ(time_to_claim(), lease.at_most());
}

TEST_F(FailoverCoreTest, WaitsLongerOnlyWhileTheBroadcasterStillAnswers) {
  seen.peers[0].broadcasting = true;
  apply(1, "a");
  EXPECT_EQ(time_to_claim(), 1s);
  seen.peers[0].age = 260ms;
  apply(1, "a");
  EXPECT_EQ(time_to_claim(), 300ms);
}

TEST_F(FailoverCoreTest, WaitsForAStalledBroadcasterOnlyIfItIsStillThereAndASuccessorStallsToo) {
  const auto wait = [&](bool answers_knock, Duration own_gap, Duration others_gap) {
    seen.peers[0] = {.name = "a", .age = 600ms, .ready = true, .broadcasting = true};
    seen.peers[0].answers_knock = answers_knock;
    seen.peers[0].longest_gap = own_gap;
    if (seen.peers.size() > 1) seen.peers[1].longest_gap = others_gap;
    apply(1, "a");
    return time_to_claim();
  };
  EXPECT_EQ(wait(true, 100ms, 400ms), 1s);
  EXPECT_EQ(wait(false, 400ms, 400ms), 300ms) << "it has ended, or its machine is lost";
  EXPECT_EQ(wait(true, 900ms, 100ms), 300ms) << "it alone stalls";
  EXPECT_EQ(wait(true, 200ms, 200ms), 300ms) << "this stall is far longer than any before";
  seen.peers.pop_back();
  EXPECT_EQ(wait(true, 400ms, {}), 1s) << "the gap may have been this server's own stall";
}

TEST_F(FailoverCoreTest, NeverClaimsWhileUnreadyOrLeavingOrBehindTheLog) {
  for (bool* flag : {&seen.self.ready, &seen.leaving, &seen.log_has_news}) {
    *flag = !*flag;
    EXPECT_GE(time_to_claim(), 10s);
    *flag = !*flag;
  }
}

TEST_F(FailoverCoreTest, LearnsFromTheLogThatAnUnansweredClaimWon) {
  time_to_claim();
  EXPECT_FALSE(core.claim_ended(LogResult::kUnknown, now).lead);
  EXPECT_EQ(core.head_seen({2, "b"}, now).lead, 2);
  EXPECT_TRUE(core.head_seen({3, "b"}, now).stand_down) << "that was another process of this name";
}

TEST_F(FailoverCoreTest, SendsOnlyOnceItsFirstEntryHasCommittedAndCountsFromBeforeThat) {
  take_over();
  next_entry();
  const Instant began = now;
  EXPECT_EQ(commit(100ms).send_after[0], 0);
  EXPECT_EQ(core.lease_start(), began);
  next_entry();
  EXPECT_FALSE(commit(1ms).send_after[0]);
  next_entry();
  EXPECT_TRUE(core.append_ended(LogResult::kUnknown, 100, now, now + 2s).stand_down);
}

class LoneFailoverCore : public FailoverCoreTest {
 protected:
  LoneFailoverCore() : FailoverCoreTest({0, true}, 0, {"b"}) {}
};

TEST_F(LoneFailoverCore, BeginsNoNewEpochWhileItIsStranded) {
  take_over();
  seen.peers.clear();
  seen.self.reach = {.failing = {"east"}, .stranded = true};
  EXPECT_EQ(successor_while_unheard(30s), "");
}

TEST_F(LoneFailoverCore, ReplaysForAWitnessThatHasASignalAgain) {
  take_over();
  seen.peers.clear();
  seen.self.reach = {
      .failing = {"east"}, .stranded = true, .reports = {{"east"}}, .unserved = ChannelSet::every()};
  const auto replays_in = [&](Duration span) {
    std::vector<Version> replays;
    for (const Instant end = now + span; now < end;
         seen.watermarks[0].heard = std::min<Version>(version, 50)) {
      now = std::max(now, core.next_step());
      const Effects effects = core.step(seen, now);
      EXPECT_NE(effects.append.value().refusal, "");
      if (const auto after = effects.send_after[0]) replays.push_back(*after);
      commit(1ms);
    }
    return replays;
  };
  EXPECT_TRUE(replays_in(25s).empty());
  seen.self.reach.reports[0].gaps[0] = 20;
  EXPECT_EQ(replays_in(200ms), std::vector<Version>{20});
  EXPECT_LT(replays_in(30s).size(), 7);
}

TEST_F(LoneFailoverCore, SendsHoweverSlowItsCommitsAre) {
  take_over();
  next_entry();
  commit(2s);
  EXPECT_GT(core.lease_start() + kTakeoverTimeout, now);
}

TEST_F(FailoverCoreTest, OneOfSeveralSendsThoughEveryCommitTakesTwoSeconds) {
  take_over();
  for (std::size_t entry = 0; entry <= LeaseLength::kEntries; ++entry) {
    next_entry();
    commit(2s);
  }
  expect_failure("its lease has ended",
                 [&] { EXPECT_GT(core.lease_start() + kTakeoverTimeout, now) << "its lease has ended"; });
}

TEST_F(FailoverCoreTest, RefusesBatchesNearTheQuotaOrWhenAMajorityOfDisksAreFull) {
  take_over();
  seen.self.disk_full = true;
  EXPECT_EQ(next_entry().refusal, "");
  seen.peers[1].disk_full = true;
  EXPECT_EQ(next_entry().refusal, "the servers' disks are nearly full");
  seen.quota_used = 0.6;
  EXPECT_EQ(next_entry().refusal, "the log is near its quota: checkpoints are failing");
}

TEST_F(FailoverCoreTest, HandsOverOnlyToAServerThatIsKnownToReachMore) {
  take_over();
  seen.self.reach = {.failing = {"east"}, .working = {"west"}};
  seen.peers[0].reach.working = {"east", "west"};
  EXPECT_EQ(next_entry().successor, "") << "nobody has tried it yet";
  seen.peers[1].reach = {.failing = {"west"}, .working = {"east"}, .proven = {"east"}};
  EXPECT_EQ(next_entry().successor, "") << "that would only move the fault";
  seen.peers[0].reach.proven = {"east"};
  EXPECT_EQ(next_entry().successor, "a");
}

TEST_F(FailoverCoreTest, ComparesServersThatKnowTheRelaysByOtherAddresses) {
  take_over();
  seen.self.reach = {.failing = {"b's east"}, .working = {"b's west"}};
  seen.peers[1].reach = {.working = {"c's east"}, .proven = {"c's east"}};
  seen.peers[0].reach = {.working = {"a's east", "a's west"}, .proven = {"a's west"}};
  EXPECT_EQ(next_entry().successor, "");
  seen.peers[0].reach.proven.emplace_back("a's east");
  EXPECT_EQ(next_entry().successor, "a");
}

TEST_F(FailoverCoreTest, WaitsEverLongerForAServerThatReachesMoreButGivesTheAirBack) {
  take_over();
  seen.self.reach.failing = {"east"};
  seen.peers[0].reach = {.working = {"east"}, .proven = {"east"}};
  std::vector<Duration> waits;
  for (Epoch epoch = 2; epoch < 14; epoch += 2) {
    waits.push_back(time_to_hand_over(epoch));
    take_over(epoch + 1);
  }
  EXPECT_LT(waits[1], 2s);
  EXPECT_GT(waits.back(), 15s);
  time_to_hand_over(14);
  now += 2min;
  take_over(15);
  EXPECT_EQ(next_entry().successor, "a");
}

TEST_F(FailoverCoreTest, AnUnheardBroadcasterPassesOverNobodyWhoMightBeHeard) {
  take_over();
  seen.peers[1].reach.failing = {"east"};
  EXPECT_EQ(successor_while_unheard(10s), "c");
}

TEST_F(FailoverCoreTest, AnUnheardBroadcasterStaysUntilAnotherUplinkIsHeard) {
  take_over();
  for (ServerView& peer : seen.peers) peer.survey.asked = true;
  EXPECT_EQ(successor_while_unheard(1min), "");
  EXPECT_TRUE(core.asks_for_probes());
  seen.peers[0].survey.id = 1;
  seen.self.survey.uplinks = {{.id = 1, .run = 1s}};
  EXPECT_EQ(successor_while_unheard(3s), "a");
}

TEST_F(FailoverCoreTest, AServerWithNoUplinkNeverGetsTheAir) {
  seen.self.survey.has_uplink = false;
  EXPECT_GE(time_to_claim(), 10s);
  seen.self.survey.has_uplink = true;
  take_over();
  seen.peers[1].survey.has_uplink = false;
  seen.leaving = true;
  EXPECT_EQ(next_entry().successor, "a");
}

TEST_F(FailoverCoreTest, AStrandedBroadcasterGivesTheStandbysTimeToProbe) {
  take_over();
  seen.self.reach = {.failing = {"east"}, .stranded = true};
  EXPECT_EQ(successor_while_unheard(7s), "");
  EXPECT_EQ(successor_while_unheard(2s), "c");
}

TEST_F(FailoverCoreTest, PassesOverASuccessorWithAFailingDestination) {
  take_over();
  seen.peers[1].reach.failing = {"east"};
  seen.leaving = true;
  EXPECT_EQ(next_entry().successor, "a");
}

TEST_F(FailoverCoreTest, AStandbyWithAFailingDestinationClaimsLast) {
  apply(1, "a");
  seen.self.reach.failing = {"east"};
  EXPECT_GT(time_to_claim(), 330ms);
}

TEST_F(FailoverCoreTest, RefusesAndStaysWhileNoServerReachesAnyTerminal) {
  take_over();
  seen.self.reach = seen.peers[0].reach = seen.peers[1].reach = {.failing = {"east"}, .stranded = true};
  EXPECT_EQ(successor_while_unheard(30s), "");
  EXPECT_TRUE(next_entry().refusal.ends_with("no destination that serves terminals can be reached"));
  seen.peers[0].reach = {.working = {"east"}, .proven = {"east"}};
  EXPECT_EQ(next_entry().successor, "a");
}

TEST_F(FailoverCoreTest, ALeavingBroadcasterStaysUntilAnotherIsReady) {
  take_over();
  seen.leaving = true;
  seen.peers[0].ready = seen.peers[1].ready = false;
  EXPECT_EQ(next_entry().successor, "");
  seen.peers[0].ready = true;
  EXPECT_EQ(next_entry().successor, "a");
}

TEST_F(FailoverCoreTest, ASlowBroadcasterHandsOverOnlyToAQuickServer) {
  take_over();
  seen.self.commit_time = seen.peers[0].commit_time = seen.peers[1].commit_time = 120ms;
  for (int entry = 0; entry < 20; ++entry) {
    ASSERT_EQ(next_entry().successor, "");
    commit(120ms);
  }
  EXPECT_EQ(core.takeover_timeout(), 360ms);
  seen.peers[0].commit_time = 3ms;
  EXPECT_EQ(next_entry().successor, "a");
}

TEST_F(FailoverCoreTest, ASlowBroadcasterHandsOverOnlyToAServerThatHasBeenQuickSinceItBecameSlow) {
  take_over();
  seen.self.commit_time = 240ms;
  for (ServerView& peer : seen.peers) peer.commit_time = 3ms;
  for (int entry = 0; entry < 12; ++entry) {
    // First its heartbeats are late, and then they bring a figure that is old.
    for (ServerView& peer : seen.peers) (entry < 4 ? peer.age : peer.commit_time_age) += 250ms;
    ASSERT_EQ(next_entry().successor, "") << entry;
    commit(240ms);
  }
  seen.peers[1].age = seen.peers[1].commit_time_age = 100ms;
  EXPECT_EQ(next_entry().successor, "c");
}

TEST_F(FailoverCoreTest, ADistantBroadcasterHandsOverOnlyIfItsOwnDiskIsSlow) {
  take_over();
  seen.self.commit_time = 120ms;
  for (ServerView& peer : seen.peers) {
    peer.commit_time = 3ms;
    peer.at_another_site = true;
  }
  for (int entry = 0; entry < 20; ++entry) {
    ASSERT_EQ(next_entry().successor, "");
    commit(120ms);
  }
  seen.slow_disk = true;
  EXPECT_EQ(next_entry().successor, "c");
}

class FailoverCoreJoiningLate : public FailoverCoreTest {
 protected:
  FailoverCoreJoiningLate() : FailoverCoreTest({0, true}, 1) {}
};

TEST_F(FailoverCoreJoiningLate, LetsEveryOtherServerClaimFirstForAWhile) {
  apply(1, "a");
  EXPECT_EQ(time_to_claim(), 360ms);
  now += 1min;
  core.step(seen, now);
  apply(1, "a");
  EXPECT_EQ(time_to_claim(), 300ms);
}

class FailoverCoreFromCheckpoint : public FailoverCoreTest {
 protected:
  FailoverCoreFromCheckpoint() : FailoverCoreTest({500, false}) {}
};

TEST_F(FailoverCoreFromCheckpoint, AssumesTheLongestLeaseUntilItHasSeenEnoughEntries) {
  apply(1, "a");
  EXPECT_EQ(time_to_claim(), LeaseLength::kLongest);
  for (std::size_t entry = 0; entry < LeaseLength::kEntries; ++entry) apply(1, "a");
  EXPECT_EQ(time_to_claim(), 300ms);
}

TEST_F(FailoverCoreFromCheckpoint, GivesUpWhatItCannotReplay) {
  take_over();
  EXPECT_EQ(core.step(seen, now).give_up.value()[0], (sequencer::DeliveryWatermark{500, 500}));
  EXPECT_EQ(commit(1ms).send_after[0], 500);
}

class DeafWitness : public FailoverCoreTest {
 protected:
  /// The monitors hear up to version 600, and only a standby can ask the witness.
  std::optional<Version> replay_for_a_gap_after(Version last) {
    take_over();
    for (; version < 600; commit(1ms)) next_entry();
    seen.self.reach = {.failing = {"east"}, .stranded = true, .unserved = ChannelSet::every()};
    for (ServerView& peer : seen.peers) peer.reach = seen.self.reach;
    seen.peers[0].reach.reports = {{.behind = "east", .gaps = {{0, last}}}};
    for (; version < 1000; seen.watermarks[0].heard = 600) {
      now = std::max(now, core.next_step());
      if (const auto after = core.step(seen, now).send_after[0]) return after;
      commit(1ms);
    }
    return std::nullopt;
  }
};

TEST_F(DeafWitness, GetsAReplayThoughTheBroadcasterCannotAskIt) {
  EXPECT_EQ(replay_for_a_gap_after(550), 550);
}

TEST_F(DeafWitness, SoDoesOneThatHadMissedHundredsOfVersions) {
  const std::optional<Version> after = replay_for_a_gap_after(100);
  expect_failure("left to the pages", [&] { EXPECT_EQ(after, 100) << "its gap is left to the pages"; });
}

}  // namespace
}  // namespace kestrel::failover
