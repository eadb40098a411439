#include "server/cluster/supervisor_core.h"

#include <gtest/gtest.h>

namespace kestrel::cluster {
namespace {

class SupervisorCoreTest : public testing::Test {
 protected:
  SupervisorCoreTest() { core_.set_list({0, {{"a"}, {"b"}, {"c"}}}, true, 1); }

  void vote_in(Generation generation) {
    core_.begin_joining();
    core_.prepare_to_vote();
    core_.voting({.generation = generation}, {}, 4);
  }
  void stop() { core_.stopped({}, core_.status().stop + 1, Instant()); }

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
