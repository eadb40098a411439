#include "server/cluster/silent_voters.h"

#include <gtest/gtest.h>

namespace kestrel::cluster {
namespace {

constexpr Instant kFirstRollCall;
constexpr Instant kLaterRollCall = kFirstRollCall + SilentVoters::kLastSparePatience;

MemberStatus writer() { return {.phase = Phase::kVoting, .writes = true}; }

std::optional<std::size_t> chosen_in_the_end(const MemberStatuses& statuses, ServerSet voters) {
  SilentVoters rule;
  EXPECT_FALSE(rule.choose(statuses, voters, kFirstRollCall));
  return rule.choose(statuses, voters, kLaterRollCall);
}

TEST(SilentVoters, AreRemovedDownToAMajorityOfTheServers) {
  EXPECT_EQ(chosen_in_the_end({writer(), {}, writer()}, 0b111), 1);
  EXPECT_EQ(chosen_in_the_end({writer(), {}, writer(), {}, writer()}, 0b11111), 1);
  EXPECT_EQ(chosen_in_the_end({writer(), {}, writer(), {}, writer()}, 0b11101), 3);
  EXPECT_FALSE(chosen_in_the_end({writer(), {}, writer(), {}, {}}, 0b10101));
}

TEST(SilentVoters, OneOfThreeKeepsItsVoteThroughAPause) {
  const auto goes_soon = [](const MemberStatuses& statuses, ServerSet voters) {
    SilentVoters rule;
    rule.choose(statuses, voters, kFirstRollCall);
    return rule.choose(statuses, voters, kFirstRollCall + SilentVoters::kPatience).has_value();
  };
  MemberStatus stopping = writer();
  stopping.stopping = true;
  EXPECT_FALSE(goes_soon({writer(), writer(), {}}, 0b111));
  EXPECT_TRUE(goes_soon({writer(), writer(), MemberStatus()}, 0b111));
  EXPECT_TRUE(goes_soon({writer(), stopping, {}}, 0b111));
  EXPECT_TRUE(goes_soon({writer(), writer(), writer(), {}, {}}, 0b1111));
}

TEST(SilentVoters, OneOfThreeGoesAtTheNextRollCallIfAnotherIsStopping) {
  SilentVoters rule;
  MemberStatuses statuses{writer(), writer(), {}};
  statuses[1]->stopping = true;
  EXPECT_FALSE(rule.choose(statuses, 0b111, kFirstRollCall));
  EXPECT_EQ(rule.choose(statuses, 0b111, kFirstRollCall + std::chrono::milliseconds(250)), 2);
}

TEST(SilentVoters, IncludeOneWhoseMemberHasStoppedButNoneWhoseMemberRuns) {
  for (const Phase phase : {Phase::kStopped, Phase::kSurveyed, Phase::kStarting, Phase::kVoting}) {
    EXPECT_EQ(chosen_in_the_end({writer(), writer(), MemberStatus{.phase = phase}}, 0b111).has_value(),
              phase == Phase::kStopped || phase == Phase::kSurveyed);
  }
}

TEST(SilentVoters, StayUnlessThoseThatAnswerAreAQuorum) {
  EXPECT_FALSE(chosen_in_the_end({writer(), {}, {}}, 0b111));
}

TEST(SilentVoters, StayWhileARemovalCouldFreezeAMember) {
  MemberStatus clogged = writer();
  clogged.clogged = true;
  EXPECT_FALSE(chosen_in_the_end({writer(), clogged, {}}, 0b111));
}

TEST(SilentVoters, StayIfAnyServerHasHeardThemMeanwhile) {
  const MemberStatuses silent{writer(), writer(), {}};
  SilentVoters rule;
  rule.choose(silent, 0b111, kFirstRollCall);
  rule.choose({writer(), writer(), writer()}, 0b111, kFirstRollCall);
  EXPECT_FALSE(rule.choose(silent, 0b111, kLaterRollCall));
  rule.pardon(2);
  EXPECT_FALSE(rule.choose(silent, 0b111, kLaterRollCall + SilentVoters::kLastSparePatience));
}

}  // namespace
}  // namespace kestrel::cluster
