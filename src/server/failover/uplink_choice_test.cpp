#include "server/failover/uplink_choice.h"

#include <gtest/gtest.h>

#include "expected_failure.h"

namespace kestrel::failover {
namespace {

using namespace std::chrono_literals;

/// All three servers see the same, so one choice stands for theirs. The broadcaster is `seen.self`.
class Uplinks : public testing::Test {
 protected:
  void hear(Permille loss, bool others_seem_better) {
    for (ServerView* server : {&seen.self, &seen.peers.front(), &seen.peers.back()}) {
      server->survey.air_loss = loss;
      server->survey.uplinks.clear();
      for (const std::uint32_t id : {1, 2, 3})
        server->survey.uplinks.push_back({.id = id, .better = others_seem_better});
    }
  }
  int handovers_in(Duration span) {
    int handovers = 0;
    for (const Instant end = now + span; now < end; now += 500ms) {
      choice.review(seen, seen.self.name, now);
      const auto better = std::ranges::find_if(
          seen.peers, [&](const ServerView& peer) { return choice.prefers(seen, peer, now); });
      if (better == seen.peers.end()) continue;
      ++handovers;
      std::swap(*better, seen.self);
    }
    return handovers;
  }
  void expect_ever_fewer_handovers() {
    EXPECT_EQ(handovers_in(15s), 3) << "the third server's uplink may be the only good one";
    EXPECT_LE(handovers_in(75s), 6);
    EXPECT_LE(handovers_in(30min), 12);
    EXPECT_LE(handovers_in(30min), 4);
  }

  Instant now{1h};
  Observation seen{.self = {.name = "a", .survey = {.id = 1}},
                   .peers = {{.name = "b", .survey = {.id = 2}}, {.name = "c", .survey = {.id = 3}}},
                   .report_interval = 25ms};
  UplinkChoice choice;
};

TEST_F(Uplinks, HandoversThatDoNotHelpGrowRare) {
  hear(300, true);
  expect_ever_fewer_handovers();
}

TEST_F(Uplinks, SoDoThoseAmongUplinksThatMayNotProbe) {
  hear(300, false);
  for (ServerView* server : {&seen.self, &seen.peers.front(), &seen.peers.back()})
    server->survey.may_probe = false;
  expect_ever_fewer_handovers();
}

TEST_F(Uplinks, LossThatReturnsAfterACalmIsActedOnAtOnce) {
  hear(300, false);
  EXPECT_EQ(handovers_in(20min), 0);
  hear(300, true);
  handovers_in(20min);
  hear(10, true);
  EXPECT_EQ(handovers_in(1min), 0);
  hear(300, true);
  EXPECT_EQ(handovers_in(1ms), 1);
}

TEST_F(Uplinks, AServersOwnMonitorDoesNotSpeakForIt) {
  hear(300, false);
  seen.peers[0].survey.uplinks[1].better = true;
  EXPECT_EQ(handovers_in(10s), 0);
}

TEST_F(Uplinks, OneMonitorThatHearsWellKeepsTheAirWhereItIs) {
  hear(300, true);
  seen.peers[1].survey.air_loss = 10;
  EXPECT_EQ(handovers_in(10s), 0);
}

TEST_F(Uplinks, OneThatMayNotProbeIsJudgedByItsSitesDownlink) {
  hear(300, false);
  for (ServerView& peer : seen.peers) peer.survey.may_probe = false;
  seen.peers[0].survey.air_loss = 510;
  EXPECT_EQ(handovers_in(1500ms), 1);
  EXPECT_EQ(seen.self.name, "c");
}

TEST_F(Uplinks, OneThatLosesJustUnderATenthGivesWayToABetterOne) {
  hear(90, true);
  expect_failure("keeps the air", [&] { EXPECT_GT(handovers_in(10min), 0) << "it keeps the air"; });
}

}  // namespace
}  // namespace kestrel::failover
