#include "server/engine/holders.h"

#include <gmock/gmock.h>

namespace kestrel::engine {
namespace {

/// The servers are a, b and so on, with a letter for each one's site.
SavingRule placed(std::string_view sites, std::vector<std::string> off = {}) {
  SavingRule rule{.off = std::move(off)};
  for (char name = 'a'; const char site : sites) rule.servers.push_back({.name = {name++}, .site = {site}});
  return rule;
}

TEST(SavingRule, NeedsAMajorityOfTheListedServers) {
  EXPECT_EQ(placed("A").saved({{"a", 90}}), 90);
  EXPECT_EQ(placed("AAA").saved({{"a", 90}, {"removed", 90}}), 0);
  EXPECT_EQ(placed("AAA").saved({{"a", 90}, {"b", 50}}), 50);
  EXPECT_EQ(placed("AAAA").saved({{"a", 90}, {"b", 50}}), 0);
  EXPECT_EQ(placed("AAAAA", {"d", "e"}).saved({{"a", 90}, {"b", 70}, {"c", 10}}), 10);
}

TEST(SavingRule, CountsAnAddedServerOnlyOnceItHasStarted) {
  SavingRule rule = placed("AAAA");
  rule.unstarted = {"d"};
  EXPECT_EQ(rule.saved({{"a", 90}, {"b", 50}}), 50);
  EXPECT_EQ(rule.saved({{"a", 90}, {"d", 50}}), 0);
}

TEST(SavingRule, NeedsASecondSiteUnlessEveryServerElsewhereIsOff) {
  const HeldVersions held{{"a", 90}, {"b", 90}, {"c", 80}, {"d", 10}, {"e", 20}};
  EXPECT_EQ(placed("AABBC").saved(held), 80);
  EXPECT_EQ(placed("AAABC").saved(held), 20);
  EXPECT_EQ(placed("AAABB", {"e"}).saved(held), 20);
  EXPECT_FALSE(placed("AAABB", {"e"}).has_one_site_left());
  EXPECT_THAT(placed("AAABB", {"e"}).explain(held, 21), testing::HasSubstr("toml d --confirm-off"));
  EXPECT_EQ(placed("AAABB", {"d", "e"}).saved(held), 80);
  EXPECT_TRUE(placed("AAABB", {"d", "e"}).has_one_site_left());
}

class HoldersTest : public testing::Test {
 protected:
  static constexpr Duration kVersionSpan = std::chrono::milliseconds(25);

  void apply_for(Duration span, bool has_hole = false) {
    for (const Instant end = now_ + span; now_ < end; now_ += kVersionSpan) {
      holders_.applied_here(lineage_, ++version_, rule_, has_hole, now_);
      holders_.heard("b", lineage_, {version_});
    }
  }
  [[nodiscard]] Version saved() const { return holders_.claim(lineage_).saved; }

  SavingRule rule_ = placed("AAB");
  Holders holders_{"a"};
  Instant now_{std::chrono::hours(1)};
  Lineage lineage_ = 7;
  Version version_ = 0;
};

TEST_F(HoldersTest, CountsOnlyWhatIsHeldInThisLineage) {
  apply_for(10 * kVersionSpan);
  holders_.heard("c", lineage_ + 1, {10, 10});
  EXPECT_EQ(saved(), 0);
  holders_.heard("c", lineage_, {8});
  EXPECT_EQ(saved(), 8);
  ++lineage_;
  apply_for(kVersionSpan);
  EXPECT_EQ(saved(), 0);
}

TEST_F(HoldersTest, TakesAnotherServersWordAcrossACutLink) {
  apply_for(10 * kVersionSpan);
  holders_.heard("b", lineage_, {10, 9});
  EXPECT_EQ(saved(), 9);
}

TEST_F(HoldersTest, RefusesForAsLongAsTheOtherSiteIsSilentOrFarBehind) {
  apply_for(Holders::kPatience / 2);
  EXPECT_EQ(holders_.objection(), "");
  apply_for(100 * Holders::kPatience);
  EXPECT_EQ(saved(), 0);
  holders_.heard("c", lineage_, {version_ / 2});
  EXPECT_THAT(holders_.objection(), testing::HasSubstr("no second site"));
  holders_.heard("c", lineage_, {version_ - 2});
  EXPECT_EQ(holders_.objection(), "");
}

TEST_F(HoldersTest, RestsOnOneSiteUntilOneThatReturnsHoldsWhatWasSavedWithoutIt) {
  rule_.off = {"c"};
  apply_for(10 * kVersionSpan);
  EXPECT_EQ(saved(), 10);
  rule_.off.clear();
  apply_for(10 * kVersionSpan);
  holders_.heard("c", lineage_, {9});
  EXPECT_TRUE(holders_.rests_on_one_site());
  holders_.heard("c", lineage_, {10});
  EXPECT_FALSE(holders_.rests_on_one_site());
}

TEST_F(HoldersTest, AStallOfTheWholeFeedRefusesNobody) {
  apply_for(kVersionSpan);
  now_ += 10 * Holders::kPatience;
  apply_for(kVersionSpan);
  EXPECT_EQ(holders_.objection(), "");
}

TEST_F(HoldersTest, ASiteHoldsNothingWhileTheLogIsTrimmedPastItsCheckpoint) {
  rule_ = placed("BAA");
  apply_for(kVersionSpan, true);
  EXPECT_EQ(holders_.claim(lineage_).held, 0);
  EXPECT_EQ(saved(), 0);
  apply_for(kVersionSpan);
  EXPECT_EQ(saved(), version_);
}

}  // namespace
}  // namespace kestrel::engine
