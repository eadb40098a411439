#include "server/cluster/supervisor_core.h"

#include <gtest/gtest.h>

namespace kestrel::cluster {
namespace {

constexpr std::uint64_t kMember = 70;

class SupervisorCoreTest : public testing::Test {
 protected:
  SupervisorCoreTest() { core_.set_list({0, {{"a"}, {"b"}, {"c"}}}, true, 1); }

  void vote_in(Generation generation) {
    core_.begin_joining();
    core_.prepare_to_vote();
    core_.voting({.generation = generation}, kMember, {}, 4);
  }
  void stop() { core_.stopped({}, core_.status().stop + 1, Instant()); }

  void crash(const config::ServerList& list = {0, {{"a"}, {"b"}, {"c"}}}) {
    core_ = SupervisorCore("a", core_.status().promise, true, core_.memory());
    core_.set_list(list, true, 1);
  }
  bool is_proved_by(const LogPosition& log) {
    stop();
    core_.surveyed({log});
    return core_.status().memory.has_value();
  }

  SupervisorCore core_{"a", {}, true};
};

TEST_F(SupervisorCoreTest, IsUnbrokenOnlyWithTheLogThatThisProcessLastVotedWith) {
  const auto is_unbroken_with = [&](Generation generation) {
    stop();
    core_.surveyed({LogPosition{.generation = generation}});
    return core_.status().unbroken;
  };
  EXPECT_FALSE(is_unbroken_with(0));
  EXPECT_FALSE(is_unbroken_with(4));
  vote_in(4);
  EXPECT_FALSE(is_unbroken_with(3));
  EXPECT_TRUE(is_unbroken_with(4));
  core_.begin_joining();
  EXPECT_FALSE(is_unbroken_with(4));
}

TEST_F(SupervisorCoreTest, ADiskIsProvedOnlyIfItHoldsAllThatIsRemembered) {
  EXPECT_FALSE(is_proved_by({})) << "it has not voted since its reboot";
  vote_in(4);
  core_.reached({3, 50, 20});
  core_.reached({});
  crash();
  EXPECT_TRUE(is_proved_by({0, 4, 3, 50, 20}));
  EXPECT_TRUE(is_proved_by({0, 5, 1, 1, 20}));
  for (const LogPosition& old :
       {LogPosition{0, 3, 9, 99, 99}, LogPosition{0, 4, 2, 99, 99}, LogPosition{0, 4, 3, 49, 20},
        LogPosition{0, 4, 3, 50, 19}, LogPosition{7, 4, 3, 50, 20}})
    EXPECT_FALSE(is_proved_by(old));
  crash({1, {{"a"}, {"b"}, {"c"}}});
  EXPECT_FALSE(is_proved_by({0, 4, 3, 50, 20})) << "it remembers another list";
}

TEST_F(SupervisorCoreTest, ADoubtedMemoryProvesNoDiskButStillShowsOneToBeOld) {
  vote_in(4);
  core_.reached({3, 50, 20});
  core_ = SupervisorCore("a", {}, true, doubted(core_.memory()));
  crash();
  EXPECT_FALSE(is_proved_by({0, 4, 3, 50, 20}));
  const auto is_disproved_by = [&](const LogPosition& log) {
    return !is_proved_by(log) && core_.status().disproved;
  };
  EXPECT_TRUE(is_disproved_by({0, 4, 3, 50, 19}));
  EXPECT_TRUE(is_disproved_by({0, 3, 9, 99, 99}));
  EXPECT_FALSE(is_disproved_by({0, 4, 2, 49, 20})) << "a leader may have named that term and index";
  EXPECT_FALSE(is_disproved_by({7, 0})) << "it is a restore's permit";
  vote_in(5);
  EXPECT_TRUE(is_proved_by({0, 5}));
}

TEST_F(SupervisorCoreTest, RemembersACommitOnlyWhileItVotesInThatLog) {
  vote_in(4);
  EXPECT_TRUE(core_.remember({0, 4, 2, 30}));
  EXPECT_TRUE(core_.remember({0, 4, 2, 29}));
  EXPECT_FALSE(core_.remember({0, 5, 2, 31}));
  EXPECT_FALSE(core_.remember({7, 4, 2, 31}));
  stop();
  EXPECT_FALSE(core_.remember({0, 4, 2, 31}));
  EXPECT_EQ(core_.memory().told, (Commit{0, 4, 2, 30}));
}

TEST_F(SupervisorCoreTest, RemembersAVersionThatIsAskedForAheadOnlyOnceItHasAppliedIt) {
  vote_in(4);
  core_.reached({3, 0, 29});
  EXPECT_FALSE(core_.remember_if_applied({0, 4, 0, 30}));
  core_.reached({3, 0, 30});
  EXPECT_FALSE(core_.remember_if_applied({0, 5, 0, 30}));
  EXPECT_TRUE(core_.remember_if_applied({0, 4, 0, 30}));
  EXPECT_EQ(core_.memory().told, (Commit{0, 4, 3, 30}));
}

TEST(MayAir, TakesAMajorityOfTheServersOrOfTheVoters) {
  EXPECT_FALSE(may_air(0b001, 3, {}));
  EXPECT_TRUE(may_air(0b101, 3, {}));
  EXPECT_FALSE(may_air(0b00011, 5, {}));
  EXPECT_FALSE(may_air(0b00011, 5, {0b01111}));
  EXPECT_FALSE(may_air(0b00011, 5, {.latest = 0b00111, .unlisted = 1}));
  EXPECT_FALSE(may_air(0b01001, 5, {0b00111}));
  EXPECT_TRUE(may_air(0b00011, 5, {0b00111}));
}

TEST_F(SupervisorCoreTest, AWarningStandsUntilALaterOneOfItsGeneration) {
  vote_in(4);
  core_.warn({4, {2, 30}, 71});
  core_.warn({4, {2, 29}, 72});
  core_.warn({3, {2, 99}, 73});
  EXPECT_EQ(core_.memory().leaving, 71);
  EXPECT_FALSE(is_proved_by({0, 4, 2, 29})) << "it may lack the removal before";
}

TEST_F(SupervisorCoreTest, RemembersWhomItHasTrustedAndThatItsSeatMayBeGone) {
  using Trusted = decltype(Memory::trusted);
  vote_in(4);
  core_.sponsor("b");
  ASSERT_TRUE(is_proved_by({0, 4}));
  const std::uint64_t reported = core_.status().stop;
  ASSERT_TRUE(core_.promise(reported, {5}, "c"));
  EXPECT_FALSE(core_.promise(reported, {6}, "b")) << "b has not seen the promise to c";
  EXPECT_EQ(core_.memory().trusted, (Trusted{0, 4, 5}));
  ASSERT_TRUE(core_.promise(core_.status().stop, {6}, ""));
  EXPECT_EQ(core_.memory().trusted, (Trusted{6, 6, 6, 6, 6}));
  EXPECT_EQ(core_.memory().member, kMember);
  core_.give_up_seat();
  EXPECT_EQ(core_.memory().member, 0);
}

TEST_F(SupervisorCoreTest, SponsorsNobodyOnceItWritesInAnotherGeneration) {
  vote_in(4);
  core_.wrote(false, {});
  const MemberStatus chosen = core_.status();
  EXPECT_TRUE(still_sponsors(core_.status(), chosen));
  stop();
  vote_in(5);
  core_.wrote(false, {});
  EXPECT_FALSE(still_sponsors(core_.status(), chosen));
}

TEST_F(SupervisorCoreTest, AnExcuseEndsWithTheOutage) {
  const auto third_is_excused = [&] {
    MemberStatuses statuses(3);
    core_.decide(statuses, Instant());
    return statuses.back().has_value();
  };
  core_.excuse("c", Instant());
  EXPECT_TRUE(third_is_excused());
  vote_in(1);
  core_.wrote(false, {});
  core_.failed_to_write({});
  EXPECT_FALSE(third_is_excused());
}

TEST_F(SupervisorCoreTest, ARefusalEndsItOnlyUnderALaterList) {
  for (const bool later : {false, true}) {
    MemberStatuses statuses(3);
    statuses[1] = {.phase = Phase::kStarting, .refuses_asker = true, .dismisses_asker = later};
    core_.decide(statuses, Instant());
    EXPECT_TRUE(core_.is_refused());
    EXPECT_EQ(core_.is_dismissed(), later);
  }
}

TEST_F(SupervisorCoreTest, OffersLittleRoomForAWhileAfterItsSeedHasFailed) {
  ASSERT_TRUE(core_.begin_seeding(0));
  core_.launch_seed();
  stop();
  core_.note_room(10 * kRoomToStart, Instant());
  EXPECT_EQ(core_.status().room, kRoomToStart);
  core_.note_room(10 * kRoomToStart, Instant(std::chrono::minutes(1)));
  EXPECT_EQ(core_.status().room, 10 * kRoomToStart);
}

}  // namespace
}  // namespace kestrel::cluster
