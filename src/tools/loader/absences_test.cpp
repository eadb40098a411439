// What rolls do to keys that came with a feed's first file, and so may be somebody else's.
#include <gtest/gtest.h>

#include "expected_failure.h"
#include "tools/loader/test_feed.h"

namespace kestrel::loader {
namespace {

std::string ending_source(const std::string& name, const std::string& more = "") {
  return closes_source(name, "below = ['End']\n" + more);
}
std::string file_of(const std::string& keys) { return closes_of(keys) + "End\n"; }

/// With no grace, a key that is taken for delisted is deleted at once.
struct FirstFile : testing::Test {
  explicit FirstFile(SeriesId owner = loads::Membership().id()) {
    feed.declare(ending_source("main", "grace_days = 0"));
    const std::vector<std::string> keys{"EQ:AA", "EQ:BB", "FX:A"};
    for (const std::string& key : keys) feed.commit({{"HSET", key, "close", "1"}});
    feed.give_to_series({owner}, keys);
  }

  /// The keys after a roll, and after another a year later.
  std::string after_rolls(const std::string& keys) {
    feed.roll(file_of(keys), "main");
    EXPECT_EQ(feed.prepare(file_of(keys), "main", {.replace = true}).plan.size(), 0);
    feed.pass_days(365);
    feed.restart();
    feed.roll(file_of(keys), "main");
    return feed.listing();
  }

  TestFeed feed;
};

TEST_F(FirstFile, KeysUnderAnotherProvidersPrefixStayEvenOnceItIsGone) {
  feed.others = {{{"EQ:"}}, {{"FX:"}}};
  EXPECT_EQ(feed.load(file_of("EQ:AA"), "main", {true, 50, true}).kept.count, 1);
  EXPECT_EQ(feed.listing(), "EQ:AA FX:A");
  feed.others.clear();
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA FX:A");
  feed.send(plan_retirement(0, feed.view()));
  EXPECT_EQ(feed.listing(), "FX:A*");
}

TEST_F(FirstFile, ThatProviderMayRollThemThroughTheSameSource) {
  const auto night = [&](const std::string& rates) {
    feed.account = {};
    feed.others = {{{"FX:"}}};
    feed.roll(file_of("EQ:AA"));
    feed.account.key_prefixes = {"FX:"};
    feed.others.clear();
    return after_rolls(rates);
  };
  EXPECT_EQ(night("FX:A FX:B FX:C"), "EQ:AA FX:A FX:B FX:C");
  EXPECT_EQ(night("FX:C"), "EQ:AA FX:A* FX:B* FX:C");
}

TEST_F(FirstFile, OrThroughItsOwnWhicheverRollsFirst) {
  feed.declare(ending_source("rates"));
  for (const bool is_released : {false, true}) {
    feed.commit({{"HDEL", "FX:A", "dropped_on"}});
    feed.give_to_series({loads::Membership().id()}, {"FX:A"});
    feed.others = {{{"FX:"}}};
    if (is_released) feed.roll(file_of("EQ:AA"), "main");
    feed.roll(file_of("FX:A"), "rates");
    feed.roll(file_of(""), "rates");
    EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA FX:A*") << is_released;
  }
}

TEST_F(FirstFile, ALimitedLoaderMarksWhatItListedUnderAStreamsPrefix) {
  feed.account.key_prefixes = {"EQ:"};
  feed.others = {{{"EQ:B"}}, {{"EQ:C"}}};
  feed.roll(file_of("EQ:AA EQ:BB EQ:CC"));
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* EQ:CC* FX:A");
}

TEST_F(FirstFile, TheyAreOnlyMarkedIfItMayNoLongerListKeys) {
  feed.others = {{{"FX:"}, false}};
  feed.roll(file_of("EQ:AA"));
  feed.others.clear();
  feed.pass_days(1);
  feed.commit({{"HSET", "FX:A", "bid", "1"}});
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA FX:A*");
  EXPECT_EQ(plan_purge(0, std::nullopt, feed.view()).size(), 0);
  feed.send(plan_purge(0, std::vector<std::string>{"FX:A"}, feed.view()));
  EXPECT_EQ(feed.listing(), "EQ:AA");
}

TEST_F(FirstFile, TheyAreOnlyMarkedByARetirement) {
  feed.others = {{{"FX:"}}};
  feed.send(plan_retirement(0, feed.view()));
  feed.others.clear();
  feed.declare(ending_source("next"));
  feed.roll(file_of("EQ:AA"));
  EXPECT_EQ(feed.listing(), "EQ:AA FX:A*");
}

TEST_F(FirstFile, TheLastKeyUnderOneOfAStreamsPrefixesIsMarked) {
  feed.others = {{{"EQ:A", "EQ:B", "EQ:C"}}};
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB*");
}

TEST_F(FirstFile, SoIsOneThatIsItsOnlyPrefix) {
  feed.others = {{{"EQ:BB"}}};
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB*");
}

TEST_F(FirstFile, SoIsOneThatAnUnchangedLaterFileHad) {
  feed.others = {{{"FX:"}}, {{"EQ:B"}, false}};
  EXPECT_EQ(feed.roll(file_of("EQ:AA EQ:BB FX:A")).unchanged, 3);
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA FX:A*");
}

TEST_F(FirstFile, SoIsOneWhoseStreamWasAddedAfterTheLastLoad) {
  feed.roll(file_of("EQ:AA EQ:BB"));
  feed.others = {{{"EQ:B"}}};
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB*");
}

TEST_F(FirstFile, AlsoIfTheLoaderIsLimited) {
  feed.account.key_prefixes = {"EQ:"};
  feed.roll(file_of("EQ:AA EQ:BB"));
  feed.others = {{{"EQ:B"}}};
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* FX:A");
}

TEST_F(FirstFile, AlsoIfNoLoadHasHadIt) {
  feed.others = {{{"EQ:B"}}};
  const std::string keys = after_rolls("EQ:AA");
  ASSERT_TRUE(feed.has("EQ:BB"));
  expect_failure("no mark", [&] { EXPECT_EQ(keys, "EQ:AA EQ:BB*") << "it has no mark"; });
}

struct RebuiltFeed : FirstFile {
  RebuiltFeed() : FirstFile(loads::kExportSeries) {}
};

TEST_F(RebuiltFeed, MarksTheKeysThatNoFileHasListedAndDeletesNone) {
  EXPECT_EQ(objection_to([&] { feed.load(file_of("EQ:AA"), "", {.replace = true}); }),
            Objection::kTooManyDrops);
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* FX:A*");
  feed.commit({{"HDEL", "FX:A", "dropped_on"}});
  EXPECT_EQ(after_rolls("EQ:BB"), "EQ:BB FX:A");
}

TEST_F(RebuiltFeed, LeavesAKeyToTheSourceThatLoadedIt) {
  feed.declare(ending_source("rates"));
  feed.load(file_of("FX:A"), "rates");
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
  feed.declare(ending_source("main", "grace_days = 0"), {"export"});
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA");
}

TEST_F(RebuiltFeed, TakesNoLoadOfAnExportForAListing) {
  feed.roll(file_of("EQ:AA FX:A"));
  feed.declare(R"(name = "copy"
      key = { columns = ["symbol"] }
      columns = [{ header = "symbol" }, { header = "dropped_on", field = "dropped_on" }])");
  feed.load("symbol,dropped_on\nEQ:BB,20250225\nFX:A,\nGONE,20250101\nNEW,\n");
  EXPECT_EQ(after_rolls("EQ:AA"), "EQ:AA EQ:BB* NEW*");
}

}  // namespace
}  // namespace kestrel::loader
