#include <cstring>

#include "base/os/file.h"
#include "server/cluster/roster.h"
#include "server/cluster/stored_log.h"
#include "server/cluster/supervisor_link.h"
#include "server/cluster/test_cluster.h"

namespace kestrel::cluster {
namespace {

constexpr std::size_t kA = 0;
constexpr std::size_t kB = 1;
constexpr std::size_t kC = 2;
constexpr Duration kShortWait = std::chrono::milliseconds(500);

class EverySize : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Supervisor, EverySize, testing::Values(1, 3, 5));

TEST_P(EverySize, AllCrashAtOnceAndLoseNothing) {
  TestCluster cluster(GetParam());
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  for (const Version last : {50, 100}) {
    cluster.append(kA, last - 49, last);
    cluster.crash_all();
    cluster.start_all();
    for (std::size_t server = 0; server < cluster.size(); ++server) cluster.expect_entries(server, 1, last);
  }
  EXPECT_EQ(cluster.log(kA).write_marker(kTestPatience).value().lineage, TestCluster::kLineage);
}

TEST_P(EverySize, AMajorityThatIsBackFromCrashesGoesOnAgainAndAgain) {
  TestCluster cluster(GetParam());
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  for (const Version last : {10, 20}) {
    cluster.append(kA, last - 9, last);
    cluster.crash_all();
    for (std::size_t server = 0; server < majority_of(cluster.size()); ++server) cluster.start(server);
    cluster.expect_entries(kA, 1, last);
  }
}

// The copy is of the same member, and lacks only what that has applied since.
TEST(Supervisor, ACopyThatLacksOneAppliedVersionIsNotProved) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.signal_member(kC, SIGSTOP);
  cluster.append(kB, 1, 5);
  cluster.signal_member(kB, SIGSTOP);
  cluster.save_disk(kB);
  cluster.signal_member(kB, SIGCONT);
  cluster.append(kB, 6, 6);
  cluster.crash_all();
  cluster.roll_back_disk(kB);
  cluster.start(kB);
  cluster.start(kC);
  EXPECT_TRUE(cluster.says(kB, "waiting for a to answer"));
  EXPECT_FALSE(cluster.log(kB).write_marker(4 * kShortWait));
  cluster.start(kA);
  cluster.expect_entries(kC, 1, 6);
}

TEST(Supervisor, RemembersEachVersionBeforeItIsDeliveredAndEachRemovalBeforeItIsMade) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  const auto memory_of = [&](std::size_t server) {
    // It ends the file, and a MemoryFile would doubt that of a running server.
    const Bytes bytes = os::read_file(cluster.settings(server).memory_file);
    Memory memory;
    std::memcpy(&memory, bytes.data() + bytes.size() - sizeof memory, sizeof memory);
    return memory;
  };
  Recorder follower(cluster.log(kB), 0);
  for (Version version = 1; version <= 5; ++version) {
    cluster.append(kA, version, version);
    EXPECT_EQ(memory_of(kA).reach.head, version);
    EXPECT_EQ(std::max(memory_of(kB).told, memory_of(kC).told).version, version);
    ASSERT_TRUE(follower.reaches(version));
    EXPECT_EQ(memory_of(kB).reach.head, version);
  }
  EXPECT_GT(memory_of(kB).reach.term, 0);
  cluster.crash(kC);
  ASSERT_TRUE(
      eventually([&] { return Roster(cluster.settings(kA)).remove_voter("c") != Removal::kUnconfirmed; }));
  for (const std::size_t server : {kA, kB}) EXPECT_EQ(memory_of(server).leaving, memory_of(kC).member);
}

// A command may be paused for any time between its last look at the servers and their stop.
TEST(Supervisor, StandsDownOnlyForACommandThatKnowsItsHistoryAndCanResume) {
  TestCluster cluster(1);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  SupervisorLinks links(cluster.settings(kA));
  ASSERT_TRUE(eventually([&] { return links.ask(kA).has_value(); }));
  for (const Instant end = os::local_now() + 2 * kShortWait; os::local_now() < end;)
    ASSERT_FALSE(links.stand_down(kA, TestCluster::kLineage - 1));
  cluster.append(kA, 1, 3);
  ASSERT_TRUE(eventually([&] { return links.stand_down(kA, TestCluster::kLineage); }));
  EXPECT_FALSE(cluster.log(kA).write_marker(kShortWait));
  ASSERT_TRUE(eventually([&] { return links.resume(kA); }));
  cluster.expect_entries(kA, 1, 3);
}

TEST(Supervisor, EmptyFoldersStartNoLog) {
  TestCluster cluster(3);
  cluster.start_all();
  EXPECT_TRUE(cluster.says(kA, "no server has a log or a permit for one: see `kestrel restore`"));
  EXPECT_FALSE(cluster.log(kA).write_marker(kShortWait));
}

TEST(Supervisor, KilledMemberAndEmptiedDiskRejoinWhileOthersWrite) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.append(kB, 1, 20);
  cluster.signal_member(kA, SIGKILL);
  cluster.append(kB, 21, 40);
  cluster.expect_entries(kA, 1, 40);
  cluster.crash(kC);
  cluster.empty_disk(kC);
  cluster.start(kC);
  cluster.append(kB, 41, 60);
  cluster.expect_entries(kC, 1, 60);
}

// On bare etcd, b and c elect a leader that has none of the hundred.
TEST(Supervisor, OldDiskAndLaggingMemberCannotOutvoteAcknowledgedWrites) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.crash(kB);
  cluster.save_disk(kB);
  cluster.start(kB);
  ASSERT_TRUE(cluster.serves(kB));
  cluster.crash(kC);
  cluster.append(kA, 1, 100);
  cluster.crash_all();
  cluster.roll_back_disk(kB);
  cluster.start(kB);
  cluster.start(kC);
  EXPECT_TRUE(cluster.says(kB, "waiting for a to answer"));
  EXPECT_FALSE(cluster.log(kB).write_marker(kShortWait));
  cluster.start(kA);
  for (const std::size_t server : {kA, kB, kC}) cluster.expect_entries(server, 1, 100);
}

TEST(Supervisor, TwoRestartsStopTheThirdMemberAndTheLogGoesOn) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  Recorder throughout(cluster.log(kC), 0);
  cluster.append(kA, 1, 30);
  cluster.crash(kA);
  cluster.crash(kB);
  cluster.empty_disk(kA);
  cluster.start_all();
  cluster.append(kC, 31, 40);
  ASSERT_TRUE(throughout.reaches(40));
  EXPECT_EQ(throughout.heard().versions.size(), 40);
  cluster.expect_entries(kA, 1, 40);
}

TEST(Supervisor, TwoLostDisksWaitForTheOperatorWhoStartsANewLineage) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  Recorder throughout(cluster.log(kC), 0);
  cluster.append(kA, 1, 10);
  ASSERT_TRUE(throughout.reaches(10));
  cluster.crash(kA);
  cluster.crash(kB);
  cluster.empty_disk(kA);
  cluster.empty_disk(kB);
  cluster.start_all();
  EXPECT_TRUE(cluster.says(kA, "a and b have lost their logs"));
  EXPECT_FALSE(cluster.log(kC).write_marker(kShortWait));
  cluster.stop(kB);
  permit_new_log(cluster.folder(kB), TestCluster::kLineage + 1, 5);
  cluster.start(kB);
  EXPECT_TRUE(cluster.says(kA, "two histories: b against c"));
  cluster.stop(kA);
  permit_new_log(cluster.folder(kA), TestCluster::kLineage + 1, 5);
  cluster.start(kA);
  const etcd_log::LogHead head = cluster.log(kC).write_marker(kTestPatience).value();
  EXPECT_EQ(head.lineage, TestCluster::kLineage + 1);
  EXPECT_EQ(head.version, 5);
  EXPECT_TRUE(eventually([&] { return throughout.heard().heads.back().lineage == head.lineage; }));
}

TEST(Supervisor, OneOfFiveRejoinsWhileAnotherIsDown) {
  TestCluster cluster(5);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.crash(kA);
  cluster.crash(kB);
  cluster.append(kC, 1, 20);
  cluster.start(kB);
  cluster.expect_entries(kB, 1, 20);
}

TEST(Supervisor, TwoGoOnWithoutTheThirdOnlyOnTheOperatorsWord) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.append(kA, 1, 10);
  Roster running(cluster.settings(kA));
  EXPECT_THROW(running.go_on_without("c"), InputError);
  cluster.crash(kC);
  cluster.reboot(kB);
  cluster.start(kB);
  ASSERT_TRUE(cluster.says(kA, "waiting for c to answer"));
  EXPECT_TRUE(eventually([&] {
    Roster roster(cluster.settings(kA));
    if (!roster.has_quorum()) roster.go_on_without("c");
    return roster.has_quorum();
  }));
  cluster.append(kB, 11, 20);
  cluster.start(kC);
  cluster.expect_entries(kC, 1, 20);
}

bool is_taken_off(TestCluster& cluster, std::size_t server) {
  return eventually([&] { return Roster(cluster.settings(kA)).rows()[server].seat == "none"; });
}

TEST(Supervisor, TwoGoOnByThemselvesOnceTheThirdIsRemovedThoughOneComesBackWithAnOldDisk) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.crash(kB);
  cluster.save_disk(kB);
  cluster.start(kB);
  ASSERT_TRUE(cluster.all_serve());
  cluster.crash(kC);
  ASSERT_TRUE(is_taken_off(cluster, kC));
  cluster.append(kA, 1, 10);
  cluster.crash(kB);
  cluster.roll_back_disk(kB);
  cluster.start(kB);
  cluster.expect_entries(kB, 1, 10);
  cluster.append(kB, 11, 20);
  cluster.start(kC);
  cluster.expect_entries(kC, 1, 20);
}

TEST(Supervisor, FourOfFiveGoOnThoughAllHaveRestarted) {
  TestCluster cluster(5);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.append(kA, 1, 10);
  cluster.crash_all();
  for (std::size_t server = 0; server < cluster.size(); ++server) cluster.reboot(server);
  for (std::size_t server = 1; server < cluster.size(); ++server) cluster.start(server);
  cluster.expect_entries(kB, 1, 10);
}

TEST(Supervisor, TheOperatorCanTakeOffALostVoterBeforeTheLeaderDoes) {
  TestCluster cluster(3);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  // On a busy machine the leader may be first.
  ASSERT_TRUE(eventually([&] {
    cluster.start_all();
    if (!cluster.all_serve()) return false;
    cluster.crash(kC);
    return Roster(cluster.settings(kA)).remove_voter("c") == Removal::kDone;
  }));
  EXPECT_EQ(Roster(cluster.settings(kA)).rows()[kC].seat, "none");
}

TEST(Supervisor, RemovingTwoLostServersOfFiveGivesBackSlack) {
  TestCluster cluster(5);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.crash(3);
  cluster.crash(4);
  cluster.append(kA, 1, 1);
  EXPECT_TRUE(is_taken_off(cluster, 3) && is_taken_off(cluster, 4));
  cluster.crash(kC);
  cluster.append(kA, 2, 10);
  EXPECT_EQ(Roster(cluster.settings(kA)).remove_voter("c"), Removal::kNotNeeded);
}

TEST(Supervisor, TwoLostDisksOfFiveWaitForTheOperatorIfTheyWereAQuorum) {
  TestCluster cluster(5);
  ASSERT_NO_FATAL_FAILURE(cluster.create());
  cluster.crash(3);
  cluster.crash(4);
  // The leader may take them off first.
  for (const char* name : {"d", "e"}) {
    ASSERT_TRUE(
        eventually([&] { return Roster(cluster.settings(kA)).remove_voter(name) != Removal::kUnconfirmed; }));
  }
  cluster.crash(kC);
  cluster.append(kA, 1, 10);
  cluster.crash_all();
  cluster.empty_disk(kA);
  cluster.empty_disk(kB);
  cluster.start_all();
  EXPECT_TRUE(cluster.says(kC, "a and b have lost their logs"));
}

TEST(Supervisor, NotesThatItIsOffOnlyAtAShutdown) {
  for (const bool shuts_down : {false, true}) {
    const TestCluster cluster(1);
    ClusterSettings settings = cluster.settings(0);
    settings.members[0].site = "A";
    permit_new_log(settings.folder, TestCluster::kLineage, 0);
    {
      Supervisor supervisor(settings);
      ASSERT_TRUE(supervisor.log().write_marker(kTestPatience));
      if (shuts_down) supervisor.note_shutdown();
    }
    EXPECT_EQ(read_stored_log(cluster.member_folder(0)).pairs.contains("off/a"), shuts_down);
  }
}

TEST(Supervisor, RefusesAFolderThatIsInUse) {
  TestCluster cluster(1);
  cluster.start(kA);
  EXPECT_THROW(Supervisor(cluster.settings(kA)), InputError);
}

}  // namespace
}  // namespace kestrel::cluster
