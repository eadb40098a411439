#include "server/uplink/deliveries.h"

#include <gtest/gtest.h>

#include "server/sequencer/entry.h"
#include "server/uplink/witness_doubt.h"

namespace kestrel::uplink {
namespace {

sequencer::Entry entry_with_receipt(Version version, Version heard = 0, Version undelivered = 0) {
  return {.commit = {.version = version},
          .channels = {{.watermark = {heard}, .undelivered = undelivered}},
          .outcomes = {{}}};
}

TEST(Deliveries, CoverOnlyWhatWasHeardByTheTimeThatIsVouchedFor) {
  const Instant first(std::chrono::hours(1));
  const auto vouch = [&](Lineage, const HeardVersions& heard) {
    return std::vector{Evidence{{{{.through = heard.by(first)[0]}}}}};
  };
  Deliveries deliveries;
  deliveries.join({7});
  deliveries.applied(entry_with_receipt(20));
  deliveries.heard(7, {{{.heard = 10}}});
  EXPECT_TRUE(deliveries.review(vouch, {}, first));
  deliveries.heard(7, {{{.heard = 20}}});
  EXPECT_FALSE(deliveries.review(vouch, {}, first + std::chrono::seconds(1)));
  EXPECT_EQ(deliveries.delivered(7)[0], 10);
}

/// The first has every version, and so have the monitors. Repair mends 100 versions, at half their pace.
class TwoDestinations : public testing::Test {
 protected:
  TwoDestinations() { deliveries.join({.lineage = 7, .base = 999, .is_new = true}); }

  /// The new process reads the log from its checkpoint, and writes the first entry of the next lineage.
  void restart(Version base, Version heard, Version undelivered) {
    deliveries.join({.lineage = ++lineage, .begun_after = heard, .base = base});
    deliveries.applied(entry_with_receipt(heard + 1, heard, undelivered));
  }

  /// Takes the second's evidence, and gives the version that is then delivered.
  Version vouch(Evidence::Stretch second) {
    deliveries.heard(lineage, {{{.heard = second.through}}});
    const auto both = [&](Lineage, const HeardVersions&) {
      return std::vector{Evidence{{{{0, 9999}}}, ChannelSet::every()}, Evidence{{second}, second_needed}};
    };
    deliveries.review(both, {{{100, 0.5}}}, Instant());
    return deliveries.delivered(lineage)[0];
  }

  Deliveries deliveries;
  Lineage lineage = 7;
  ChannelSet second_needed = ChannelSet::every();
};

TEST_F(TwoDestinations, AShortOutageIsVouchedForOnceRepairHasHadTimeToMendIt) {
  EXPECT_EQ(vouch({999, 1010}), 1010);
  EXPECT_EQ(vouch({1110, 1111}), 1010);
  EXPECT_EQ(vouch({0, 1309}), 1010) << "the outage is forgotten with the time at which it ended";
  EXPECT_EQ(vouch({0, 1310}), 1310);
  EXPECT_FALSE(deliveries.beyond_repair(7));
}

TEST_F(TwoDestinations, ALongOutageIsVouchedForOnlyOnceThePagesHaveAiredAfterIt) {
  vouch({999, 1010});
  EXPECT_EQ(vouch({1500, 0}), 1010);
  EXPECT_FALSE(deliveries.beyond_repair(7)) << "pages that air now would be lost too";
  EXPECT_EQ(vouch({1600, 1601}), 1010);
  EXPECT_EQ(deliveries.beyond_repair(7).value()[0].given_up, 1601);
  EXPECT_EQ(vouch({0, 5000}), 1010);
  deliveries.heard(7, {{{5000, 1601, 1601}}});
  EXPECT_EQ(vouch({0, 5001}), 5001);
}

TEST_F(TwoDestinations, ASuccessorKnowsOfAnOutageByWhatWasDelivered) {
  deliveries.merge(7, {2000});
  EXPECT_EQ(vouch({2002, 2006}), 2006);
  deliveries.merge(7, {3000});
  EXPECT_EQ(vouch({3500, 3501}), 3000);
  EXPECT_TRUE(deliveries.beyond_repair(7));
}

TEST_F(TwoDestinations, AStartOfAllTheServersDoesNotHideAnOutage) {
  restart(1990, 2000, 990);
  EXPECT_EQ(deliveries.send_after(0, 1996), 1996);
  EXPECT_EQ(vouch({2000, 2010}), 1010);
  EXPECT_TRUE(deliveries.beyond_repair(lineage));
}

TEST_F(TwoDestinations, NorOneThatTheEarlierLineagesRepairWouldHaveMended) {
  restart(999, 2000, 50);
  EXPECT_EQ(vouch({2000, 2500}), 1950);
  EXPECT_TRUE(deliveries.beyond_repair(lineage));
}

TEST_F(TwoDestinations, NorOneFromBeforeTheCheckpoint) {
  restart(1995, 2000, 10);
  EXPECT_EQ(deliveries.send_after(0, 1996), 1995);
  EXPECT_EQ(vouch({2000, 2500}), 1990);
}

TEST_F(TwoDestinations, AnOrdinaryStartSendsAgainWhatWasOnItsWayAndWaitsForNoPages) {
  restart(999, 2000, 10);
  EXPECT_EQ(deliveries.send_after(0, 1996), 1990);
  EXPECT_EQ(deliveries.send_after(0, 2001), 2001);
  EXPECT_EQ(vouch({2000, 2020}), 2020);
  EXPECT_FALSE(deliveries.beyond_repair(lineage));
}

TEST_F(TwoDestinations, AServerThatRunsOnIntoTheNextLineageKeepsWhatWasDelivered) {
  vouch({999, 2000});
  deliveries.join({.lineage = ++lineage, .inherited = 7, .begun_after = 2000, .base = 999});
  EXPECT_EQ(deliveries.delivered(lineage)[0], 2000);
}

TEST_F(TwoDestinations, TheOutageOfAnOptionalOneStopsNothing) {
  second_needed = {};
  EXPECT_EQ(vouch({5000, 5001}), 9999);
  EXPECT_FALSE(deliveries.beyond_repair(7));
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
