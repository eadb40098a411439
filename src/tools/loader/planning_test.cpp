// Which source reads a file, which values are refused, and how an upgraded feed gets its sources.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/os/checked_file.h"
#include "expected_failure.h"
#include "tools/loader/load_marks.h"
#include "tools/loader/test_feed.h"

namespace kestrel::loader {
namespace {

TEST(SourceChoice, NeedsANameUnlessJustOneSourceFits) {
  TestFeed feed;
  EXPECT_EQ(objection_to([&] { feed.roll(closes_of("A")); }), Objection::kNoSource);
  feed.declare(closes_source("main"));
  feed.roll(closes_of("A"));
  EXPECT_EQ(objection_to([&] { feed.roll("Symbol,Close (EUR)\nA,2\n"); }), Objection::kNoSource);
  EXPECT_EQ(objection_to([&] { feed.roll("Close,Symbol\n2,A\n"); }), Objection::kNoSource);
  feed.declare(closes_source("other"));
  EXPECT_EQ(objection_to([&] { feed.load(closes_of("B")); }), Objection::kSeveralSources);
  EXPECT_THROW(feed.load(closes_of("B"), "mian"), InputError);
  EXPECT_EQ(feed.listing(), "A");
}

TEST(SourceChoice, ACorrectionChangesValuesButNoKeyAndNoMark) {
  TestFeed feed;
  feed.declare(closes_source("main"));
  feed.roll(closes_of("A B C"));
  feed.roll(closes_of("A C"));
  EXPECT_EQ(objection_to([&] { feed.load("symbol,lot\nA,5\n700,5\n"); }), Objection::kNewKeys);
  const auto correction = feed.prepare("symbol,lot,dropped_on\nB,5,\nC,5,\n", "", {});
  feed.commit({{"DEL", "C"}});
  feed.send(correction.plan, correction.file.content);
  EXPECT_EQ(feed.listing(), "A B*");
  EXPECT_EQ(feed.get("B", "lot"), "5");
}

TEST(SourceChoice, TakesNoRetiredSourcesFileForACorrection) {
  TestFeed feed;
  feed.declare(closes_source("main"));
  feed.roll(closes_of("A"));
  feed.send(plan_retirement(0, feed.view()));
  EXPECT_EQ(objection_to([&] { feed.load(closes_of("A", 2)); }), Objection::kWrongRole);
  feed.declare(closes_source("successor"));
  feed.roll(closes_of("A"));
  EXPECT_EQ(feed.listing(), "A");
}

TEST(SourceChoice, TakesNoCorrectionForAFileWithNoHeader) {
  TestFeed feed;
  feed.declare(R"(name = "main"
      has_header = false
      nothing_steady = true
      key = { columns = ["Symbol"], pattern = "[A-Z]+" }
      columns = [{ header = "Symbol" }, { header = "Lot", field = "lot" }])");
  feed.roll("A,1\n");
  feed.options.max_bad_rows = 1;
  feed.load("symbol,tick\nA,5\n");
  EXPECT_EQ(feed.get("A", "lot") + " " + feed.get("A", "tick"), "1 5");
}

TEST(SourceChoice, ASourceThatUpdatesNeitherListsNorDropsNorUnmarks) {
  TestFeed feed;
  feed.declare(closes_source("main"));
  feed.declare(closes_source("traded", "role = 'updates'"));
  feed.roll(closes_of("A B C"), "main");
  feed.roll(closes_of("A B"), "main");
  EXPECT_EQ(feed.load(closes_of("A C X", 2), "traded").unknown.first, std::vector<std::string>{"X"});
  EXPECT_EQ(objection_to([&] { feed.roll(closes_of("A"), "traded"); }), Objection::kWrongRole);
  feed.roll(closes_of("B"), "main");
  EXPECT_EQ(feed.listing(), "A* B C*");
  EXPECT_EQ(feed.get("C", "close"), "2");
  EXPECT_EQ(objection_to([&] { feed.declare(closes_source("main", "role = 'updates'")); }),
            Objection::kWrongRole);
}

std::string numbered_rows(int count, const std::function<std::string(int)>& cells) {
  std::string text;
  for (int row = 0; row < count; ++row) text += fmt::format("K{},{}\n", row, cells(row));
  return text;
}

constexpr const char* kLotsAndTicks = R"(name = "main"
    key = { columns = ["Symbol"], pattern = "K[0-9]+" }
    columns = [{ header = "Symbol" }, { header = "Lot", field = "lot", steady = true }, { header = "Tick", field = "tick" }])";

TEST(Steadiness, RefusesColumnsThatChangedPlaces) {
  TestFeed feed;
  feed.declare(std::string("has_header = false\n") + kLotsAndTicks);
  feed.roll(numbered_rows(10, [](int) { return "25,5"; }));
  const auto swapped = [](int count) { return numbered_rows(count, [](int) { return "5,25"; }); };
  EXPECT_EQ(objection_to([&] { feed.roll(swapped(10)); }), Objection::kUnsteady);
  EXPECT_EQ(objection_to([&] { feed.load(swapped(1)); }), Objection::kUnsteady);
  EXPECT_EQ(feed.get("K0", "lot"), "25");
  feed.load(swapped(10), "", {.overruled = {Check::kSteady, Check::kSwapped}});
  EXPECT_EQ(feed.get("K0", "lot"), "5");
}

TEST(Steadiness, HoldsEveryColumnOfASourceWithNoHeaderUntilItSaysMore) {
  const std::string bare = R"(name = "main"
      has_header = false
      key = { columns = ["Symbol"], pattern = "[A-Z]+" }
      columns = [{ header = "Symbol" }, { header = "Lot", field = "lot" }, { header = "Tick", field = "tick" }])";
  TestFeed feed;
  feed.declare(bare);
  feed.roll("A,25,5\n");
  EXPECT_EQ(objection_to([&] { feed.roll("A,5,25\n"); }), Objection::kUnsteady);
  feed.declare("nothing_steady = true\n" + bare);
  feed.roll("A,5,25\n");
  EXPECT_EQ(feed.get("A", "lot"), "5");
}

TEST(Steadiness, LetsAFifthOfTheSourcesKeysChange) {
  TestFeed feed;
  feed.declare(kLotsAndTicks);
  const auto file = [](int count, int changed) {
    return "Symbol,Lot,Tick\n" +
           numbered_rows(count, [=](int row) { return row < changed ? "50,5" : "25,5"; });
  };
  feed.roll(file(10, 0));
  EXPECT_EQ(objection_to([&] { feed.roll(file(10, 3)); }), Objection::kUnsteady);
  EXPECT_EQ(feed.load(file(1, 1)).changed.count, 1);
  EXPECT_EQ(feed.roll(file(10, 3)).changed.count, 2);
}

/// The odd rows move by `apart` more.
std::string closes_times(double factor, double apart = 1) {
  return "Symbol,Close\n" + numbered_rows(20, [=](int row) {
           return fmt::format("{:.0f}", (12345 + 1000 * row) * factor * (row % 2 == 0 ? 1 : apart));
         });
}

TEST(Magnitudes, RefuseAColumnInAnotherUnitButNoMarketsMove) {
  TestFeed feed;
  feed.declare(closes_source("main"));
  feed.roll(closes_times(1));
  for (const double factor : {0.001, 0.01, 10.0, 100.0})
    EXPECT_EQ(objection_to([&] { feed.roll(closes_times(factor)); }), Objection::kOtherUnit);
  EXPECT_EQ(feed.roll(closes_times(0.3, 1.5)).changed.count, 20);
  EXPECT_EQ(objection_to([&] { feed.load(closes_times(30), "", {.overruled = {Check::kFactor}}); }),
            Objection::kOtherUnit);
  EXPECT_EQ(feed.load(closes_times(30), "", {.overruled = {Check::kUnit, Check::kFactor}}).changed.count, 20);
}

TEST(Magnitudes, NorACrashInWhichEveryPriceFallsAlike) {
  TestFeed feed;
  feed.declare(closes_source("main"));
  feed.roll(closes_times(1));
  expect_failure("0.3 times the feed's", [&] { EXPECT_EQ(feed.roll(closes_times(0.3)).changed.count, 20); });
}

TEST(Magnitudes, RefuseATenfoldColumnThatIsNoPrice) {
  Schema schema = with_drop_mark(TestFeed::old_schema());
  schema.valuation = R"({"price": "bid"})";
  TestFeed feed(schema);
  feed.declare(closes_source("main"));
  feed.roll(closes_times(1));
  EXPECT_EQ(objection_to([&] { feed.roll(closes_times(10)); }), Objection::kOtherUnit);
  EXPECT_EQ(feed.roll(closes_times(3)).changed.count, 20);
}

TEST(Magnitudes, LimitNumbersThatASpreadsheetHasRoundedAreLoaded) {
  TestFeed feed;
  feed.declare(closes_source("main"));
  feed.roll(closes_of("A", 12345));
  feed.roll(closes_of("A", 12300));
  EXPECT_EQ(feed.get("A", "close"), "12300");
}

class Upgrade : public testing::Test {
 protected:
  Upgrade() {
    for (const std::string_view key : {"A", "B", "C", "D"}) feed.commit({{"HSET", key, "close", "1"}});
  }

  TestFeed feed{TestFeed::old_schema()};
};

TEST_F(Upgrade, RollsWaitUntilEverySeriesIsAdopted) {
  constexpr SeriesId kSeries = 0x1234'0018'0000'0007;
  feed.give_to_series({kSeries}, {"A"});
  feed.give_to_series({kSeries | SeriesId{1} << 37U}, {"B"});
  feed.give_to_series({kSeries, 9}, {"C"});
  EXPECT_THROW(feed.declare(closes_source("main"), {"series-8"}), InputError);
  for (int times = 0; times < 2; ++times) feed.declare(closes_source("main"), {"series-1234001800000007"});
  EXPECT_EQ(objection_to([&] { feed.roll(closes_of("A")); }), Objection::kUnadoptedSeries);
  feed.declare(closes_source("other"), {"series-9"});
  feed.restart();
  feed.roll(closes_of("A"), "main");
  EXPECT_EQ(feed.listing(), "A B* C D");
  feed.roll(closes_of(""), "other");
  EXPECT_EQ(feed.listing(), "A B* C* D");
}

TEST_F(Upgrade, ASeriesThatWasRolledByPrefixIsAdoptedInParts) {
  for (const std::string_view key : {"EQ:A", "EQ:B", "FX:A"}) feed.commit({{"HSET", key, "close", "1"}});
  feed.give_to_series({9}, {"A", "EQ:A", "EQ:B", "FX:A"}, {{{9, "EQ:"}, true}, {{9, "FX:"}, true}});
  feed.restart();
  std::map<std::string, std::string> names;
  for (const OldSeries& series : old_series(feed.view(), {})) names[series.keys.front()] = series.name;
  for (int times = 0; times < 2; ++times) feed.declare(closes_source("eq"), {names.at("EQ:A")});
  feed.declare(closes_source("fx"), {names.at("FX:A")});
  EXPECT_EQ(objection_to([&] { feed.roll(closes_of("EQ:A"), "eq"); }), Objection::kUnadoptedSeries);
  feed.declare(closes_source("rest"), {"series-9"});
  feed.roll(closes_of("EQ:A"), "eq");
  EXPECT_EQ(feed.listing(), "A B C D EQ:A EQ:B* FX:A");
}

TEST(UnfinishedRoll, OfAnEarlierReleaseIsEndedByTheOnlySource) {
  const ListedLoad old{"day.csv@123456", "roll-0123456789abcdef+keys-0123456789abcdef"};
  EXPECT_TRUE(is_same_old_roll(old, 1));
  EXPECT_FALSE(is_same_old_roll(old, 2));
  EXPECT_FALSE(is_same_old_roll({old.name, "roll-0123456789abcdef"}, 1));
}

TEST(FileThatWasRead, IsNotPlannedUnderAnotherScale) {
  TestFeed feed;
  feed.declare(closes_source("main"));
  const SourcedFile file = feed.prepare(closes_of("A"), "main", {}).file;
  FeedView view = feed.view();
  view.schema.fields.push_back({"added"});
  EXPECT_EQ(plan_load(file, {}, view).writes.size(), 1);
  view.schema.fields[1].scale = 2;
  EXPECT_THROW(plan_load(file, {}, view), InputError);
}

TEST_F(Upgrade, AFeedWithNoLedgerAdoptsItsUnlistedKeys) {
  feed.declare(closes_source("main"), {"unlisted"});
  feed.roll(closes_of("A B C"));
  EXPECT_EQ(feed.listing(), "A B C D*");
}

TEST_F(Upgrade, ABundlesLedgerNamesTheKeysToAdopt) {
  const std::filesystem::path bundle = testing::TempDir() + "bundle-" + std::to_string(getpid());
  std::filesystem::create_directories(bundle / "loads");
  Bytes bytes;
  Writer out(bytes);
  for (const int number : {1, 2}) out.varint(number);  // One series, of two keys.
  for (const std::string_view key : {"A", "B"}) out.fixed(loads::key_hash(key));
  os::write_checked_file(bundle / "loads" / "keys", {"key ledger", 1}, bytes);
  feed.declare(closes_source("main"), {"bundle-1"}, bundle);
  std::filesystem::remove_all(bundle);
  feed.roll(closes_of("A"));
  EXPECT_EQ(feed.listing(), "A B* C D");
}

TEST(UpgradeOfAFeedThatUsesTheMarksName, IsRefusedAlsoIfTheTypeIsTheMarks) {
  TestFeed feed;
  feed.commit({{"HSET", "A", "dropped_on", "20200101"}});
  EXPECT_THROW(feed.declare(closes_source("main")), InputError);
}

TEST(UpgradeOfAFeedThatUsesTheMarksName, IsRefusedAtItsFirstSource) {
  Schema schema = TestFeed::old_schema();
  schema.fields.back().name = kDropMarkName;
  TestFeed feed(schema);
  EXPECT_THROW(feed.declare(closes_source("main")), InputError);
  EXPECT_EQ(feed.view().state.sources.size(), 0);
}

}  // namespace
}  // namespace kestrel::loader
