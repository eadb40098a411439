// What rolls mark, delete and keep.
#include <gtest/gtest.h>

#include <random>

#include "tools/loader/test_feed.h"

namespace kestrel::loader {
namespace {

class Roll : public testing::Test {
 protected:
  Roll() {
    feed.declare(closes_source("main"));
    roll("A B C");
  }

  LoadSummary roll(const std::string& keys, std::string_view source = "main") {
    return feed.roll(closes_of(keys), source);
  }
  void purge(const std::optional<std::vector<std::string>>& keys = std::nullopt) {
    feed.send(plan_purge(0, keys, feed.view()));
  }
  void tick(std::string_view key) { feed.commit({{"HSET", key, "bid", "7"}}); }

  TestFeed feed;
};

TEST_F(Roll, MarksAnAbsentKeyAndKeepsItsValues) {
  tick("B");
  EXPECT_EQ(roll("A C D").marked.first, std::vector<std::string>{"B"});
  EXPECT_EQ(feed.listing(), "A B* C D");
  EXPECT_EQ(feed.get("B", "dropped_on"), "20250225");
  EXPECT_EQ(roll("A B C D").unmarked.count, 1);
  EXPECT_EQ(feed.listing(), "A B C D");
  EXPECT_EQ(feed.get("B", "bid"), "7");
}

TEST_F(Roll, SendsNothingForAFileThatTheFeedMatches) {
  roll("A B");
  EXPECT_EQ(feed.prepare(closes_of("A B"), "", {.replace = true}).plan.size(), 0);
}

TEST_F(Roll, DeletesNoKeyHoweverLongItIsAbsent) {
  roll("A B");
  feed.pass_days(4000);
  feed.restart();
  EXPECT_EQ(roll("A B").deleted.count, 0);
  EXPECT_EQ(feed.get("C", "dropped_on"), "20250225");
  EXPECT_EQ(feed.get("C", "close"), "1");
}

TEST_F(Roll, AWrongAbsenceLosesNoOthersValueUnderTheGraceOfAnEarlierRelease) {
  tick("C");
  for (const std::string grace : {"grace_days = 30", "grace_days = 0"}) {
    const std::string stored = closes_source("main", grace + "\nbelow = ['End']");
    feed.commit({{"KESTREL.LOAD", "SOURCE", "main", stored}});
    feed.roll(closes_of("A B") + "End\n");
    feed.pass_days(30);
    feed.roll(closes_of("A B") + "End\n");
    EXPECT_EQ(feed.listing(), "A B C*");
    feed.roll(closes_of("A B C") + "End\n");
    EXPECT_EQ(feed.get("C", "bid"), "7");
  }
}

TEST_F(Roll, ALateShareUndoesNoDropAndTakesNoKey) {
  roll("A B");
  tick("X");
  feed.commit({{"KESTREL.LOAD", "SHARE", "main", "C", "X"}});
  EXPECT_EQ(feed.listing(), "A B C* X");
  roll("A B");
  EXPECT_EQ(feed.listing(), "A B C* X");
}

/// Release 0.5.0 entered the dates of a first file's own column as drops, like those of its rolls.
struct OldMarks : Roll {
  OldMarks() {
    feed.commit({{"HSET", "B", "dropped_on", "20200101"}, {"HSET", "C", "dropped_on", "20200101"}});
    feed.give_to_series({loads::Membership{0, day_of_mark(20200101)}.id()}, {"B", "C"});
  }
};

TEST_F(OldMarks, AreNeitherClearedNorDeletedUnasked) {
  feed.declare(closes_source("other"));
  EXPECT_EQ(objection_to([&] { roll("A B C"); }), Objection::kForeignMark);
  EXPECT_EQ(objection_to([&] { roll("C", "other"); }), Objection::kForeignMark);
  EXPECT_EQ(objection_to([&] { purge(); }), Objection::kForeignMark);
  roll("A");
  feed.send(plan_retirement(0, feed.view()));
  EXPECT_EQ(objection_to([&] { purge(); }), Objection::kForeignMark);
  EXPECT_EQ(feed.get("C", "dropped_on"), "20200101");
  purge({{"C"}});
  EXPECT_EQ(feed.listing(), "A* B*");
}

TEST_F(OldMarks, AreAllAcceptedAtOnce) {
  feed.load(closes_of("A B"), "main", {.overruled = {Check::kOldMarks}});
  EXPECT_EQ(feed.listing(), "A B C*");
  EXPECT_EQ(feed.get("C", "dropped_on"), "20200101");
  feed.restart();
  roll("A B C");
  EXPECT_EQ(feed.listing(), "A B C");
}

TEST_F(Roll, DeletesAnAbsentKeyThatHasExpiredAndNoOther) {
  feed.declare(R"(name = "options"
      expires = "Expiry"
      key = { columns = ["Symbol"] }
      columns = [{ header = "Symbol" }, { header = "Expiry", field = "expiry" }])");
  feed.roll(
      "Symbol,Expiry\nOLD,2025-02-24\nSTAYS,2025-02-01\nTODAY,2025-02-25\nNONE,\nZERO,1970-01-01\nEPOCH,1980-"
      "01-01\n");
  feed.roll("Symbol,Expiry\nSTAYS,2025-02-01\n");
  EXPECT_EQ(feed.listing(), "A B C EPOCH* NONE* STAYS TODAY* ZERO*");
  feed.pass_days(1);
  feed.roll("Symbol,Expiry\nSTAYS,2025-02-01\n");
  EXPECT_EQ(feed.listing(), "A B C EPOCH* NONE* STAYS ZERO*");
}

TEST_F(Roll, DeletesTheKeysThatRowsNameIfTheyAreTheSourcesAlone) {
  feed.declare(R"(name = "events"
      deletes = { column = "Action", cell = "D" }
      key = { columns = ["Symbol"] }
      columns = [{ header = "Symbol" }, { header = "Action" }, { header = "Lot", field = "lot" }])");
  feed.load("Symbol,Action,Lot\nA,A,1\nX,A,1\nY,A,1\n");
  tick("Z");
  const LoadSummary summary = feed.load("Symbol,Action,Lot\nA,D,\nB,D,\nX,D,\nZ,D,\nGONE,D,\n");
  EXPECT_EQ(summary.kept.count, 3);
  EXPECT_EQ(feed.listing(), "A B C Y Z");
  roll("B C");
  EXPECT_EQ(feed.listing(), "A* B C Y Z");
}

TEST_F(Roll, LeavesAloneTheKeysThatItsSourceNeverListed) {
  feed.declare(closes_source("other"));
  feed.load(closes_of("X"), "other");
  tick("Y");
  feed.commit({{"DEL", "C"}, {"HSET", "C", "bid", "1"}});
  roll("A B");
  EXPECT_EQ(feed.listing(), "A B C X Y");
}

TEST_F(Roll, TakesAKeyThatAPublisherListedOnceItsFileHasIt) {
  feed.commit({{"HSET", "D", "close", "1"}});
  EXPECT_EQ(roll("A B C D").joined.count, 1);
  roll("A B C");
  EXPECT_EQ(feed.listing(), "A B C D*");
}

TEST_F(Roll, MarksASharedKeyWhenItsLastSourceDropsIt) {
  for (int number = 0; number < 12; ++number) {
    feed.declare(closes_source("s" + std::to_string(number)));
    roll("C", "s" + std::to_string(number));
  }
  EXPECT_EQ(roll("A B").kept.count, 1);
  for (int number = 0; number < 12; ++number) {
    EXPECT_EQ(feed.listing(), "A B C");
    roll("", "s" + std::to_string(number));
  }
  EXPECT_EQ(feed.listing(), "A B C*");
}

TEST_F(Roll, MarksAKeyThatTwoSourcesDropAtOnce) {
  feed.declare(closes_source("other"));
  roll("C", "other");
  const auto first = feed.prepare(closes_of("A B"), "main", {true, 100});
  roll("", "other");
  feed.send(first.plan, first.file.content);
  EXPECT_EQ(feed.listing(), "A B C*");
}

TEST_F(Roll, AMarkedKeyThatMovesIsTheNewSourcesAlone) {
  feed.declare(closes_source("other"));
  roll("A B");
  const LoadPlan late = plan_purge(0, std::nullopt, feed.view());
  roll("C", "other");
  feed.send(late);
  EXPECT_EQ(feed.listing(), "A B C");
  roll("", "other");
  EXPECT_EQ(feed.listing(), "A B C*");
}

TEST_F(Roll, ListsAKeyThatAnotherSourceDeletesMeanwhile) {
  feed.declare(closes_source("other"));
  const auto joining = feed.prepare(closes_of("C"), "other", {true, 100});
  roll("A B");
  purge();
  ASSERT_FALSE(feed.has("C"));
  feed.send(joining.plan, joining.file.content);
  EXPECT_EQ(feed.listing(), "A B C");
}

TEST_F(Roll, ATickNeitherClearsAMarkNorRevivesARetiredKeyWithoutOne) {
  roll("A B");
  tick("C");
  EXPECT_EQ(feed.listing(), "A B C*");
  purge();
  feed.restart();
  EXPECT_EQ(feed.listing(), "A B");
  // Batches that only write are planned together.
  feed.commit_spelled({request_of({"HSET", "C", "bid", "8"}), request_of({"HSET", "NEW", "bid", "8"})});
  EXPECT_EQ(feed.listing(), "A B C* NEW");
  EXPECT_EQ(feed.get("C", "bid"), "8");
  purge();
  EXPECT_EQ(feed.listing(), "A B NEW");
  tick("C");
  EXPECT_EQ(feed.listing(), "A B C* NEW");
  roll("A B C");
  EXPECT_EQ(feed.listing(), "A B C NEW");
}

TEST(RetiredKeys, ComeBackMarkedHoweverManyFollowThem) {
  constexpr std::size_t kMost = 8192;
  const auto retired_on = [](int day) {
    return Listers{loads::Membership{0, loads::Day(std::chrono::days(day))}.id()};
  };
  loads::LedgerChange later{retired_on(2)};
  for (std::size_t key = 0; key < 4 * kMost; ++key)
    later.key_hashes.push_back(loads::key_hash(std::to_string(key)));
  loads::LoadState state;
  const loads::LedgerChange earlier{retired_on(1), {loads::key_hash("GONE"), loads::key_hash("OWN")}};
  state.apply({.ledger = {.retired = {earlier, later}}}, kMost);
  ASSERT_TRUE(state.retired.listers_of(loads::key_hash("GONE")).empty());

  TestFeed feed(with_drop_mark(TestFeed::old_schema()), state);
  feed.declare(closes_source("main"));
  feed.restart();
  for (const std::string key : {"GONE", "NEW", "OWN"}) feed.commit({{"HSET", key, "bid", "1"}});
  EXPECT_EQ(feed.listing(), "GONE* NEW OWN*");
  // The filter may be wrong, so no purge deletes the key unasked, and its publisher can declare it new.
  feed.roll(closes_of("A"));
  feed.send(plan_purge(0, {}, feed.view()));
  EXPECT_EQ(feed.listing(), "A GONE* NEW OWN*");
  feed.commit({{"HDEL", "OWN", "dropped_on"}});
  EXPECT_EQ(feed.listing(), "A GONE* NEW OWN");
  feed.roll(closes_of("A GONE"));
  EXPECT_EQ(feed.listing(), "A GONE NEW OWN");
}

TEST_F(Roll, APublisherThatReplacesAMarkedRecordKeepsItsMark) {
  roll("A");
  feed.commit({{"DEL", "B"}, {"HSET", "B", "bid", "1"}, {"DEL", "C"}});
  tick("C");
  EXPECT_EQ(feed.listing(), "A B* C*");
}

TEST_F(Roll, APublisherTakesAKeyFromItsSourceByDeletingTheMark) {
  roll("A");
  feed.commit({{"HDEL", "B", "dropped_on"}, {"HSET", "C", "dropped_on", ""}});
  feed.pass_days(30);
  roll("A");
  purge();
  EXPECT_EQ(feed.listing(), "A B C");
}

TEST_F(Roll, APurgeSparesARecordThatLacksTheMarkOfItsLedger) {
  feed.give_to_series({loads::Membership{0, loads::Day()}.id()}, {"C"});
  purge();
  EXPECT_EQ(feed.listing(), "A B C");
}

TEST_F(Roll, ASourceIsItsPublishersUnderAnyNameAndNotANamesakes) {
  feed.account = {.name = "vendor", .key_prefixes = {"EQ:"}, .id = 1};
  feed.declare(closes_source("daily"));
  feed.restart();
  feed.account.name = "renamed";
  feed.declare(closes_source("daily"));
  feed.account = {.name = "vendor", .key_prefixes = {"FX:"}, .id = 2};
  EXPECT_THROW(feed.declare(closes_source("daily")), InputError);
}

TEST_F(Roll, ARetirementDropsNothingBeyondItsPublishersRightsThroughAnothersRoll) {
  feed.account.key_prefixes = {"EQ:", "FX:"};
  feed.declare(closes_source("daily"));
  roll("EQ:A FX:A", "daily");
  feed.account.key_prefixes = {"FX:"};
  feed.send(plan_retirement(1, feed.view()));
  feed.account = {};
  roll("A B C");
  EXPECT_EQ(feed.listing(), "A B C EQ:A FX:A*");
}

TEST_F(Roll, ReplacesNoValueThatAPublisherKeepsInTheMarksField) {
  const LoadRules trusted{.replace = true, .max_delete_percent = 100, .overruled = {Check::kOldMarks}};
  for (const char* value : {"7", "20200101", "20250225", "20250226"}) {
    feed.commit({{"HSET", "C", "dropped_on", value}});
    for (const char* keys : {"A B C", "A B"}) {
      EXPECT_EQ(objection_to([&] { roll(keys); }), Objection::kForeignMark);
      EXPECT_EQ(objection_to([&] { feed.load(closes_of(keys), "main", trusted); }), Objection::kForeignMark);
    }
    EXPECT_EQ(objection_to([&] { plan_retirement(0, feed.view()); }), Objection::kForeignMark);
    EXPECT_EQ(feed.get("C", "dropped_on"), value);
  }
}

TEST_F(Roll, NorOneThatIsWrittenAfterItsComparison) {
  const auto late = feed.prepare(closes_of("A B D"), "main", {true, 100});
  feed.commit({{"HSET", "C", "dropped_on", "7"}, {"HSET", "D", "dropped_on", "7"}});
  EXPECT_THROW(feed.send(late.plan, late.file.content), InputError);
  feed.commit({{"HDEL", "C", "dropped_on"}});
  feed.send(late.plan, late.file.content);
  EXPECT_EQ(feed.get("D", "dropped_on"), "7");
}

TEST_F(Roll, IsRefusedIfItDropsTooMuchThoughOthersListTheKeys) {
  feed.declare(closes_source("other"));
  roll("C", "other");
  EXPECT_EQ(objection_to([&] { feed.load(closes_of("A B"), "main", {.replace = true}); }),
            Objection::kTooManyDrops);
  EXPECT_EQ(objection_to([&] { feed.load(closes_of(""), "main", {true, 99}); }), Objection::kTooManyDrops);
  feed.load(closes_of("A B"), "main", {true, 34});
}

TEST_F(Roll, IsRefusedIfARowIsBad) {
  feed.options.max_bad_rows = 1;
  EXPECT_EQ(objection_to([&] { feed.roll(closes_of("A B") + "C,x\n"); }), Objection::kBadRows);
  EXPECT_EQ(feed.listing(), "A B C");
}

TEST_F(Roll, IsRefusedIfARecordHasNoRoomForItsMark) {
  feed.commit({{"HSET", "C", "name", std::string(kMaxRecordBytes - 16, 'n')}});
  EXPECT_THROW(roll("A D"), InputError);
  EXPECT_EQ(feed.listing(), "A B C");
  feed.commit({{"HSET", "C", "name", std::string(kMaxRecordBytes - 17, 'n')}});
  roll("A");
  EXPECT_EQ(feed.listing(), "A B* C*");
}

TEST_F(Roll, ATickIsRefusedIfItWouldListADeletedKeyWithNoRoomForItsMark) {
  roll("A B");
  purge();
  EXPECT_THROW(feed.commit({{"HSET", "C", "name", std::string(kMaxRecordBytes - 1, 'n')}}),
               std::length_error);
  EXPECT_EQ(feed.listing(), "A B");
}

TEST_F(Roll, IsRefusedIfItsSourceTakesALiveKeyForATitle) {
  feed.declare(closes_source("main", "between = ['N<number>']"));
  roll("A B C N50");
  EXPECT_EQ(objection_to([&] { feed.roll(closes_of("A B C") + "N50,\n"); }), Objection::kKeyBetween);
  feed.roll(closes_of("A B C") + "N1,\n");
  EXPECT_EQ(feed.listing(), "A B C N50*");
}

TEST_F(Roll, IsRefusedIfItsSourceTakesALiveRecordForAFooter) {
  feed.load(closes_of("TOTAL"), "main", {.overruled = {Check::kRemark}});
  feed.declare(closes_source("main", "below = ['TOTAL, <number>']"));
  EXPECT_EQ(objection_to([&] { roll("A B C TOTAL"); }), Objection::kKeyBetween);
}

TEST_F(Roll, DropsOnlyWithinItsPublishersRights) {
  roll("A B C EQ:A EQ:B");
  feed.account.key_prefixes = {"EQ:"};
  roll("A EQ:A");
  feed.commit({{"KESTREL.LOAD", "DELETE", "main", "B"}});
  EXPECT_EQ(feed.listing(), "A B C EQ:A EQ:B*");
  feed.account = {.fields = {"symbol", "close"}};
  EXPECT_EQ(objection_to([&] { roll("A"); }), Objection::kWrongRole);
  feed.commit({{"KESTREL.LOAD", "DELETE", "main", "B"}, {"KESTREL.LOAD", "LIST", "main", "EQ:B"}});
  EXPECT_EQ(feed.listing(), "A B C EQ:A EQ:B*");
}

TEST_F(Roll, APublisherThatMayNotListCreatesNoKeyAndClearsNoMark) {
  roll("A B");
  feed.account.may_list = false;
  EXPECT_THROW(feed.commit({{"HSET", "A", "bid", "1"}, {"HSET", "D", "bid", "1"}}), InputError);
  EXPECT_THROW(feed.commit({{"DEL", "A"}, {"HSET", "A", "bid", "1"}}), InputError);
  EXPECT_THROW(feed.load(closes_of("A D")), InputError);
  EXPECT_THROW(feed.commit({{"HDEL", "C", "dropped_on"}}), InputError);
  EXPECT_THROW(feed.commit({{"HSET", "C", "dropped_on", ""}}), InputError);
  EXPECT_EQ(objection_to([&] { roll("A"); }), Objection::kWrongRole);
  EXPECT_EQ(feed.get("A", "bid"), "");
  feed.load(closes_of("C", 2));
  EXPECT_EQ(feed.get("C", "close"), "2");
  EXPECT_EQ(feed.listing(), "A B C*");
}

TEST_F(Roll, ARefusedBatchChangesNoSourceAndNoMark) {
  EXPECT_THROW(feed.commit({{"KESTREL.LOAD", "DROP", "main", "A"},
                            {"KESTREL.LOAD", "RETIRE", "main"},
                            {"KESTREL.LOAD", "DROP", "unknown", "B"}}),
               InputError);
  EXPECT_EQ(feed.listing(), "A B C");
  EXPECT_FALSE(feed.view().state.sources[0].is_retired);
}

TEST_F(Roll, ASourceKeepsItsKeysThroughANewNameAndNewColumns) {
  feed.send({.declaration = {"RENAME", "main", "listings"}});
  feed.declare(R"(name = "listings"
      key = { columns = ["Ticker"] }
      columns = [{ header = "Ticker" }, { header = "Lot", field = "lot" }])");
  feed.roll("Ticker,Lot\nA,1\nB,1\n");
  EXPECT_EQ(feed.listing(), "A B C*");
}

TEST_F(Roll, ARetiredSourceMarksItsKeysUntilTheyArePurged) {
  feed.declare(closes_source("other"));
  roll("A", "other");
  feed.send(plan_retirement(0, feed.view()));
  EXPECT_EQ(feed.listing(), "A B* C*");
  EXPECT_EQ(objection_to([&] { roll("A B C"); }), Objection::kWrongRole);
  feed.pass_days(30);
  roll("A B", "");
  EXPECT_EQ(feed.listing(), "A B C*");
  purge();
  EXPECT_EQ(feed.listing(), "A B");
}

TEST_F(Roll, APurgeDeletesOnlyMarkedKeys) {
  roll("A");
  EXPECT_EQ(objection_to([&] { purge({{"A", "B"}}); }), Objection::kNotMarked);
  purge({{"B", "GONE"}});
  EXPECT_EQ(feed.listing(), "A C*");
  purge();
  EXPECT_EQ(feed.listing(), "A");
}

/// Each source's last file is all that the model knows.
TEST_F(Roll, AgreesWithAModelOfThreeSourcesAndLateTicks) {
  std::mt19937 random(1);
  std::map<std::string, std::set<std::string>> files{{"main", {"A", "B", "C"}}, {"b", {}}, {"c", {}}};
  std::set<std::string> ever{"A", "B", "C"};
  feed.declare(closes_source("b"));
  feed.declare(closes_source("c"));
  for (int day = 0; day < 300; ++day) {
    auto& [source, keys] = *std::next(files.begin(), static_cast<int>(random() % 3));
    keys.clear();
    std::string spelled;
    for (int count = 0; count < 4; ++count)
      keys.insert(std::string(1, static_cast<char>('A' + random() % 16)));
    for (const std::string& key : keys) spelled += *ever.insert(key).first + " ";
    roll(spelled, source);
    if (day % 3 == 0) purge();
    tick(*std::next(ever.begin(), static_cast<int>(random() % ever.size())));
    for (const std::string& key : ever) {
      const bool is_listed =
          std::ranges::any_of(files, [&](const auto& file) { return file.second.contains(key); });
      ASSERT_EQ(feed.has(key) && feed.get(key, "dropped_on").empty(), is_listed) << key << " on day " << day;
    }
    feed.pass_days(1);
    if (day % 50 == 0) feed.restart();
  }
}

// No program could tell these from true files. README.md has them among the limits.

TEST_F(Roll, LimitAnOverwrittenKeyThatFitsThePatternIsListedAndTheRealOneMarked) {
  EXPECT_THROW(feed.roll(closes_of("A B #N/A")), InputError);
  EXPECT_EQ(objection_to([&] { roll("A B TRUE"); }), Objection::kRemark);
  roll("A B ASDF");
  EXPECT_EQ(feed.listing(), "A ASDF B C*");
}

}  // namespace
}  // namespace kestrel::loader
