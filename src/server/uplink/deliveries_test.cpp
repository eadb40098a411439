#include "server/uplink/deliveries.h"

#include <gtest/gtest.h>

#include "server/uplink/witness_doubt.h"

namespace kestrel::uplink {
namespace {

TEST(Deliveries, CoverOnlyWhatWasHeardByTheTimeThatIsVouchedFor) {
  const Instant first(std::chrono::hours(1));
  const auto vouch = [&](Lineage, const HeardVersions& heard) { return heard.by(first); };
  Deliveries deliveries;
  deliveries.applied(7, 20, true);
  deliveries.heard(7, {{{.heard = 10}}});
  EXPECT_TRUE(deliveries.review(vouch, first));
  deliveries.heard(7, {{{.heard = 20}}});
  EXPECT_FALSE(deliveries.review(vouch, first + std::chrono::seconds(1)));
  EXPECT_EQ(deliveries.delivered(7)[0], 10);
}

TEST(Deliveries, OfOneLineageSayNothingOfAnother) {
  Deliveries deliveries;
  deliveries.applied(7, 20, true);
  deliveries.merge(7, {20});
  EXPECT_EQ(deliveries.delivered(8)[0], 0);
  deliveries.applied(8, 5, true);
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
