#include "server/uplink/deliveries.h"

#include <gtest/gtest.h>

#include "server/sequencer/entry.h"
#include "server/uplink/witness_doubt.h"

namespace kestrel::uplink {
namespace {

using namespace std::chrono_literals;

/// Versions are 40 ms apart.
sequencer::Entry entry_with_receipt(Version version, Version heard = 0, Version undelivered = 0,
                                    Duration stopped = {}) {
  return {.commit = {.version = version, .time = FeedTime(40ms * version + stopped)},
          .channels = {{.watermark = {heard}, .undelivered = undelivered}},
          .outcomes = {{}}};
}

TEST(Deliveries, CoverOnlyWhatWasHeardByTheTimeThatIsVouchedFor) {
  const Instant first(1h);
  const auto vouch = [&](Lineage, const HeardVersions& heard) {
    return std::vector{Evidence{{{{.through = heard.by(first)[0]}}}}};
  };
  Deliveries deliveries;
  deliveries.join({7});
  deliveries.applied(entry_with_receipt(20));
  deliveries.heard(7, {{{.heard = 10}}});
  EXPECT_TRUE(deliveries.review(vouch, {}, first));
  deliveries.heard(7, {{{.heard = 20}}});
  EXPECT_FALSE(deliveries.review(vouch, {}, first + 1s));
  EXPECT_EQ(deliveries.delivered(7)[0], 10);
}

/// Both have had version 1010. The first goes on to have every version, as do the monitors.
class TwoDestinations : public testing::Test {
 protected:
  TwoDestinations() {
    deliveries.join({.lineage = 7, .base = newest, .is_new = true});
    run_to(1000, true);
    deliveries.send_after(0, 1000);
    run_to(1010, true);
  }

  /// Gives the version that is then delivered.
  Version run_to(Version last, bool second_carries) {
    while (newest < last) {
      deliveries.applied(entry_with_receipt(++newest, 0, 0, stopped));
      deliveries.heard(lineage, {{{.heard = newest}}});
      now += 40ms;
      second = {second_carries ? second.lost_until : now, second_carries ? newest : 0, second_carries};
      review();
    }
    return deliveries.delivered(lineage)[0];
  }
  void review() {
    const auto both = [&](Lineage, const HeardVersions&) {
      return std::vector{Evidence{{{{.through = newest, .is_witnessed = true}}}, ChannelSet::every()},
                         Evidence{{second}, second_needed}};
    };
    deliveries.review(both, {oldest}, now);
  }
  /// The new process reads the log from its checkpoint, and takes the air an hour later.
  Version restart(Version base, Version heard, Version undelivered) {
    deliveries.join({.lineage = ++lineage, .base = base});
    for (newest = base; newest < heard;) deliveries.applied(entry_with_receipt(++newest));
    deliveries.applied(entry_with_receipt(++newest, heard, undelivered, stopped = 1h));
    deliveries.heard(lineage, {{{.heard = heard}}});
    second = {};
    review();
    return deliveries.send_after(0, heard - 4);
  }

  Deliveries deliveries;
  Lineage lineage = 7;
  Version newest = 999;
  Version oldest = 0;
  Instant now{1h};
  Duration stopped{};
  Evidence::Stretch second;
  ChannelSet second_needed = ChannelSet::every();
};

TEST_F(TwoDestinations, AShortOutageIsVouchedForOnceItsReportsHaveBeenSentAgain) {
  EXPECT_FALSE(deliveries.owed_after()[0]);
  EXPECT_EQ(run_to(1100, false), 1010);
  EXPECT_EQ(deliveries.owed_after()[0], 1010);
  EXPECT_TRUE(deliveries.wanting_replay().empty());
  EXPECT_EQ(run_to(1110, true), 1010);
  EXPECT_TRUE(deliveries.wanting_replay().has(0));
  EXPECT_EQ(deliveries.send_after(0, 1110), 1010);
  EXPECT_EQ(run_to(1111, true), 1010) << "the monitors may have had that from before the replay";
  EXPECT_EQ(run_to(1112, true), 1112);
  EXPECT_FALSE(deliveries.beyond_replay(7) || deliveries.owed_after()[0]);
}

TEST_F(TwoDestinations, AReplayThatIsMissedVouchesForNothing) {
  run_to(1020, false);
  deliveries.send_after(0, 1000);
  run_to(1021, false);
  EXPECT_EQ(run_to(1030, true), 1010);
  EXPECT_TRUE(deliveries.wanting_replay().has(0));
}

TEST_F(TwoDestinations, ALongOutageIsVouchedForOnlyOnceThePagesHaveAiredAfterIt) {
  EXPECT_EQ(run_to(1200, false), 1010);
  EXPECT_FALSE(deliveries.owed_after()[0]) << "the other's terminals would wait in vain";
  EXPECT_FALSE(deliveries.beyond_replay(7)) << "pages that air now would be lost too";
  EXPECT_EQ(deliveries.send_after(0, 1200), 1200);
  EXPECT_EQ(run_to(1202, true), 1010);
  EXPECT_EQ(deliveries.beyond_replay(7).value()[0].given_up, 1202);
  deliveries.heard(7, {{{1202, 1202}}});
  EXPECT_EQ(run_to(2000, true), 1010);
  EXPECT_EQ(deliveries.owed_after()[0], 2000) << "no page counts that the second may have missed";
  deliveries.heard(7, {{{2000, 1202, 1202}}});
  EXPECT_EQ(run_to(2001, true), 2001);
}

TEST_F(TwoDestinations, NorIsOneWhoseReportsAreNoLongerKept) {
  run_to(1020, false);
  oldest = 1012;
  EXPECT_EQ(run_to(1030, true), 1010);
  EXPECT_TRUE(deliveries.beyond_replay(7));
}

TEST_F(TwoDestinations, NorIsAReportThatCameAfterTerminalsHadStoppedWaiting) {
  deliveries.applied(entry_with_receipt(++newest));
  deliveries.heard(7, {{{.heard = newest}}});
  second.came_too_late = now;
  review();
  EXPECT_EQ(run_to(1020, true), 1010);
  EXPECT_EQ(deliveries.beyond_replay(7).value()[0].given_up, 1011);
}

TEST_F(TwoDestinations, ASuccessorKnowsOfAnOutageByWhatWasDelivered) {
  run_to(2000, false);
  deliveries.merge(7, {1990});
  EXPECT_EQ(deliveries.send_after(0, 1996), 1990);
  EXPECT_EQ(run_to(2010, true), 2010);
  run_to(3500, false);
  deliveries.merge(7, {3000});
  EXPECT_EQ(deliveries.send_after(0, 3496), 3496);
  EXPECT_EQ(run_to(3510, true), 3000);
  EXPECT_TRUE(deliveries.beyond_replay(7));
}

TEST_F(TwoDestinations, AStartOfAllTheServersDoesNotHideAnOutage) {
  EXPECT_EQ(restart(999, 2000, 990), 1996);
  EXPECT_EQ(run_to(2010, true), 1010);
  EXPECT_TRUE(deliveries.beyond_replay(lineage));
}

TEST_F(TwoDestinations, NorAShortOneWhichIsSentAgain) {
  EXPECT_EQ(restart(999, 2000, 50), 1950);
  EXPECT_EQ(run_to(2002, true), 1950);
  EXPECT_EQ(run_to(2003, true), 2003);
}

TEST_F(TwoDestinations, NorOneFromBeforeTheCheckpoint) {
  EXPECT_EQ(restart(1995, 2000, 10), 1996);
  EXPECT_EQ(run_to(2500, true), 1990);
}

TEST_F(TwoDestinations, AnOrdinaryStartSendsAgainWhatWasOnItsWayAndWaitsForNoPages) {
  EXPECT_EQ(restart(999, 2000, 10), 1990);
  EXPECT_EQ(run_to(2020, true), 2020);
  EXPECT_FALSE(deliveries.beyond_replay(lineage));
}

TEST_F(TwoDestinations, AServerThatRunsOnIntoTheNextLineageKeepsWhatWasDelivered) {
  deliveries.join({.lineage = ++lineage, .inherited = 7, .base = 999});
  EXPECT_EQ(deliveries.delivered(lineage)[0], 1010);
}

TEST_F(TwoDestinations, TheOutageOfAnOptionalOneStopsNothing) {
  second_needed = {};
  EXPECT_EQ(run_to(2000, false), 2000);
  EXPECT_FALSE(deliveries.beyond_replay(7) || deliveries.owed_after()[0]);
}

TEST(Deliveries, OfOneLineageSayNothingOfAnother) {
  Deliveries deliveries;
  deliveries.join({7});
  deliveries.merge(7, {20});
  EXPECT_EQ(deliveries.delivered(8)[0], 0);
  deliveries.join({8});
  deliveries.merge(7, {21});
  EXPECT_EQ(deliveries.delivered(8)[0], 0);

  WitnessDoubt witnesses("east");
  witnesses.review({.reports = {{.behind = "east", .versions = {{0, 20}}, .lineage = 7}}});
  EXPECT_EQ(witnesses.version_read(7, 0), 20);
  EXPECT_EQ(witnesses.version_read(8, 0), 0);
}

TEST(Deliveries, MatterMoreToAHandoverThanAnOptionalDestinationDoes) {
  const failover::Reach stopped{
      .failing = {"east"}, .working = {"spare"}, .needed = {"east"}, .proven = {"spare"}};
  const failover::Reach publishing{.failing = {"spare"}, .working = {"east"}, .proven = {"east"}};
  EXPECT_TRUE(publishing.exceeds(stopped));
  EXPECT_FALSE(stopped.exceeds(publishing));
  EXPECT_FALSE(failover::Reach{.working = {"spare"}}.exceeds(stopped)) << "it merely does not list the other";
}

}  // namespace
}  // namespace kestrel::uplink
