// What rolls do to keys that came with a feed's first file, and so may be somebody else's.
#include <gtest/gtest.h>

#include "tools/loader/test_feed.h"

namespace kestrel::loader {
namespace {

struct FirstFile : testing::Test {
  explicit FirstFile(SeriesId owner = loads::Membership().id()) {
    feed.declare(closes_source("main"));
    const std::vector<std::string> keys{"EQ:AA", "EQ:BB", "FX:A"};
    for (const std::string& key : keys) feed.commit({{"HSET", key, "close", "1"}});
    feed.give_to_series({owner}, keys);
  }

  /// The keys after a roll, and after another a year later.
  std::string after_rolls(const std::string& keys) {
    feed.roll(closes_of(keys), "main");
    EXPECT_EQ(feed.prepare(closes_of(keys), "main", {.replace = true}).plan.size(), 0);
    feed.pass_days(365);
    feed.restart();
    feed.roll(closes_of(keys), "main");
    return feed.listing();
  }
  std::string after_purge() {
    feed.send(plan_purge(0, std::nullopt, feed.view()));
    return feed.listing();
  }
  void disown_rates() { feed.declare(closes_source("main", "foreign_prefixes = ['FX:']")); }

  TestFeed feed;
};

TEST_F(FirstFile, EveryAbsentKeyIsMarkedWhoeverMayWriteIt) {
  feed.streams = {{{.name = "quotes", .prefixes = {"EQ:B"}}, loads::FieldSet().set(2)}};
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* FX:A*");
}

TEST_F(FirstFile, SoIsOneThatAnEarlierReleaseLeftToAnotherPublisherButNoPurgeDeletesIt) {
  feed.give_to_series({loads::Membership{.is_spared = true}.id()}, {"FX:A"});
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* FX:A*");
  EXPECT_EQ(after_purge(), "EQ:AA FX:A*");
  feed.send(plan_purge(0, std::vector<std::string>{"FX:A"}, feed.view()));
  EXPECT_EQ(feed.listing(), "EQ:AA");
}

TEST_F(FirstFile, KeysUnderAForeignPrefixStay) {
  disown_rates();
  EXPECT_EQ(feed.load(closes_of("EQ:AA"), "main", {true, 50}).kept.count, 1);
  EXPECT_EQ(objection_to([&] { feed.roll(closes_of("EQ:AA FX:A")); }), Objection::kWrongRole);
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* FX:A");
}

TEST_F(FirstFile, TheyOutlastTheSource) {
  disown_rates();
  feed.send(plan_retirement(0, feed.view()));
  EXPECT_EQ(after_purge(), "FX:A");
}

TEST_F(FirstFile, NoPurgeDeletesOneThatWasMarkedBeforeItsPrefixWasDeclared) {
  after_rolls("EQ:AA");
  disown_rates();
  EXPECT_EQ(after_purge(), "EQ:AA FX:A*");
}

TEST_F(FirstFile, TheirOwnSourceMarksThemWhicheverRollsFirst) {
  disown_rates();
  feed.declare(closes_source("rates"));
  for (const bool is_released : {false, true}) {
    feed.commit({{"HDEL", "FX:A", "dropped_on"}});
    feed.give_to_series({loads::Membership().id()}, {"FX:A"});
    if (is_released) feed.roll(closes_of("EQ:AA"), "main");
    feed.roll(closes_of("FX:A"), "rates");
    feed.roll(closes_of(""), "rates");
    EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* FX:A*") << is_released;
  }
}

TEST_F(FirstFile, ALimitedLoaderMarksOnlyWithinItsRights) {
  feed.account.key_prefixes = {"EQ:"};
  feed.roll(closes_of("EQ:AA EQ:BB EQ:CC"));
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* EQ:CC* FX:A");
}

struct RebuiltFeed : FirstFile {
  RebuiltFeed() : FirstFile(loads::kExportSeries) {}
};

TEST_F(RebuiltFeed, MarksTheKeysThatNoFileHasListedAndDeletesNone) {
  EXPECT_EQ(objection_to([&] { feed.load(closes_of("EQ:AA"), "", {.replace = true}); }),
            Objection::kTooManyDrops);
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* FX:A*");
  EXPECT_EQ(after_purge(), "EQ:AA EQ:BB* FX:A*");
  feed.commit({{"HDEL", "FX:A", "dropped_on"}});
  EXPECT_EQ(after_rolls("EQ:BB"), "EQ:AA* EQ:BB FX:A");
  EXPECT_EQ(after_purge(), "EQ:BB FX:A");
}

TEST_F(RebuiltFeed, LeavesAKeyToTheSourceThatLoadedIt) {
  feed.declare(closes_source("rates"));
  feed.load(closes_of("FX:A"), "rates");
  EXPECT_EQ(after_rolls("EQ:AA EQ:BB"), "EQ:AA EQ:BB FX:A");
}

TEST_F(RebuiltFeed, OnlyMarksOneThatARowNamesAsDeleted) {
  feed.declare(R"(name = "events"
      deletes = { column = "Action", cell = "D" }
      key = { columns = ["Symbol"] }
      columns = [{ header = "Symbol" }, { header = "Action" }])");
  feed.load("Symbol,Action\nFX:A,D\n");
  feed.load("Symbol,Action\nFX:A,D\n");
  EXPECT_EQ(feed.listing(), "EQ:AA EQ:BB FX:A*");
}

TEST_F(RebuiltFeed, GivesItsKeysToASourceThatAdoptsThem) {
  feed.declare(closes_source("main"), {"export"});
  after_rolls("EQ:AA");
  EXPECT_EQ(after_purge(), "EQ:AA");
}

TEST_F(RebuiltFeed, TakesNoLoadOfAnExportForAListing) {
  feed.roll(closes_of("EQ:AA FX:A"));
  feed.declare(R"(name = "copy"
      key = { columns = ["symbol"] }
      columns = [{ header = "symbol" }, { header = "dropped_on", field = "dropped_on" }])");
  feed.load("symbol,dropped_on\nEQ:BB,20250225\nFX:A,\nGONE,20250101\nNEW,\n");
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* FX:A* NEW*");
  EXPECT_EQ(after_purge(), "EQ:AA EQ:BB* NEW*");
}

}  // namespace
}  // namespace kestrel::loader
