// A price and what it depends on are one fact, and no load undoes a later one.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "expected_failure.h"
#include "tools/loader/test_feed.h"

namespace kestrel::loader {
namespace {

using testing::HasSubstr;

struct OneFact : testing::Test {
  OneFact() {
    declare("master", "last close split currency size isin name");
    load(morning);
  }

  static Schema schema() {
    return with_drop_mark(schema_from_json(R"({"key": "symbol", "fields": [{"name": "symbol", "type": "text"},
        {"name": "last", "type": "int"}, {"name": "close", "type": "int"}, {"name": "split", "type": "timestamp"},
        {"name": "currency", "type": "text"}, {"name": "size", "type": "int"}, {"name": "isin", "type": "text"},
        {"name": "name", "type": "text"}, {"name": "at", "type": "timestamp"},
        {"name": "bid", "type": "decimal", "scale": 1}, {"name": "ask", "type": "decimal", "scale": 1}],
        "valuation": {"price": ["last", "close"], "previous_close": "close", "action_date": "split", "name": "name",
          "currency": "currency", "multiplier": "size", "default_multiplier": 1, "identifiers": ["isin"],
          "price_time": "at"}})"));
  }
  /// The fields have spaces between them.
  void declare(const std::string& name, const std::string& fields, const std::string& of_first = "") {
    std::string toml =
        "name = '" + name + "'\nkey = { columns = ['Symbol'] }\ncolumns = [{ header = 'Symbol' }";
    header = "Symbol";
    std::istringstream in(fields);
    for (std::string field; in >> field; header += "," + field)
      toml +=
          fmt::format(", {{ header = '{0}', field = '{0}'{1} }}", field, header == "Symbol" ? of_first : "");
    feed.declare(toml + "]");
  }
  [[nodiscard]] std::string file(const std::string& row) const { return header + "\nA," + row + "\n"; }
  void load(const std::string& row, const Checks& overruled = {}) {
    feed.load(file(row), "", {.overruled = overruled});
  }
  /// Empty if the load is done.
  std::string refusal_of(const std::string& row) {
    try {
      load(row);
    } catch (const LoadRefused& refusal) {
      return refusal.what();
    }
    return "";
  }
  void write(std::string_view field, std::string_view value) { feed.commit({{"HSET", "A", field, value}}); }
  std::string prices() { return feed.get("A", "last") + " " + feed.get("A", "close"); }

  TestFeed feed{schema()};
  std::string header;
  std::string morning = "100,98,,GBX,,GB01,Acme";
};

TEST_F(OneFact, NewTermsDoNotJoinAStreamedPrice) {
  for (const char* row : {"60,59,2025-02-24,GBX,,GB01,Acme", "61,59,2025-02-24,GBP,,GB01,Acme",
                          "62,59,2025-02-24,GBP,2,GB01,Acme", "63,59,2025-02-24,GBP,2,GB02,Acme",
                          "64,59,2025-02-24,GBP,2,GB02,Newco"}) {
    write("last", "101");
    EXPECT_THAT(refusal_of(row), HasSubstr("of 'A', but the feed would keep its 'last'"));
    EXPECT_EQ(feed.get("A", "last"), "101");
    load(row, {Check::kStale});
    EXPECT_EQ(prices(), std::string(row, 2) + " 59");
  }
}

TEST_F(OneFact, NorOneThatItsColumnKeepsOrThatHasNoColumn) {
  declare("master", "last close split currency size isin name", ", only_when_listing = true");
  EXPECT_THAT(refusal_of("60,59,2025-02-24,GBX,,GB01,Acme"), HasSubstr("--overrule stale"));
  declare("master", "close split");
  write("at", "2025-02-21");
  EXPECT_THAT(refusal_of("59,2025-02-24"), HasSubstr("would keep its 'last'"));
  load("59,2025-02-24", {Check::kStale});
  EXPECT_EQ(prices() + feed.get("A", "at"), " 59");
}

TEST_F(OneFact, TakingOneKeyWholeUndoesNoOthersTick) {
  feed.load(file(morning) + "B,50,49,,GBX,,GB09,Beta\n");
  feed.commit({{"HSET", "A", "last", "101"}, {"HSET", "B", "last", "51"}});
  feed.load(file("60,59,2025-02-24,GBX,,GB01,Acme") + "B,52,50,,GBX,,GB09,Beta\n", "",
            {.overruled = {Check::kStale}});
  EXPECT_EQ(prices() + " " + feed.get("B", "last"), "60 59 51");
}

TEST_F(OneFact, AKeyThatIsTakenWholeKeepsNoOldQuoteThoughOtherTermsAreVouchedFor) {
  declare("master", "last bid split");
  feed.commit({{"HSET", "A", "last", "101", "bid", "101.5", "ask", "102.5"}});
  load("60,59.5,2025-02-24", {Check::kStale, Check::kTerms});
  EXPECT_EQ(feed.get("A", "last") + " " + feed.get("A", "bid") + feed.get("A", "ask"), "60 59.5");
}

TEST_F(OneFact, NewTermsDoNotJoinAStreamedQuoteThoughNoPriceOfTheRulesIsStreamed) {
  declare("master", "last close bid split");
  write("bid", "101.5");
  EXPECT_THAT(refusal_of("60,59,59.5,2020-02-24"), HasSubstr("would keep its 'bid'"));
  load("60,59,59.5,2020-02-24", {Check::kStale});
  write("ask", "60.5");
  load("61,60,60.0,2020-02-24");
  EXPECT_THAT(refusal_of("31,30,30.0,2021-02-24"), HasSubstr("would keep its 'ask'"));
  load("31,30,30.0,2021-02-24", {Check::kStale});
  EXPECT_EQ(feed.get("A", "bid") + feed.get("A", "ask"), "30.0");
  load("16,15,15.0,2022-02-24");
}

TEST_F(OneFact, NorDoesTheNewPriceOfASplitThatWasAnnouncedEarlier) {
  load("100,98,2025-02-27,GBX,,GB01,Acme");
  write("bid", "101.5");
  load("100,98,2025-02-27,GBX,,GB01,Acme");
  feed.pass_days(2);
  EXPECT_THAT(refusal_of("60,59,2025-02-27,GBX,,GB01,Acme"), HasSubstr("would keep its 'bid'"));
  load("60,59,2025-02-27,GBX,,GB01,Acme", {Check::kStale});
  EXPECT_EQ(prices() + feed.get("A", "bid"), "60 59");
}

TEST_F(OneFact, ASplitThatWasAnnouncedEarlierStillNeedsItsPrice) {
  load("100,98,2025-02-27,GBX,,GB01,Acme");
  write("last", "101");
  load("100,98,2025-02-27,GBX,,GB01,Acme");
  feed.pass_days(2);
  EXPECT_THAT(refusal_of("60,59,2025-02-27,GBX,,GB01,Acme"), HasSubstr("a new 'split' of 'A'"));
  load("60,59,2025-02-27,GBX,,GB01,Acme", {Check::kStale});
  feed.pass_days(2);
  write("last", "61");
  load("62,63,2025-02-27,GBX,,GB01,Acme");
  EXPECT_EQ(prices(), "61 63");
}

TEST_F(OneFact, AFileThatNeverTellsOfAStreamedSplitSetsOnlyLaterCloses) {
  declare("master", "close split", ", only_when_listing = false");
  feed.commit({{"HSET", "A", "last", "60", "close", "59", "split", "2025-02-25"}});
  EXPECT_THAT(refusal_of("98,"), HasSubstr("another 'split'"));
  load("61,");
  EXPECT_EQ(prices(), "60 61");
  EXPECT_NE(feed.get("A", "split"), "");
}

TEST_F(OneFact, ARefusalNamesTheKeysOfEachKindThatItsAdviceWouldTake) {
  feed.load(file(morning) + "B,50,49,,GBX,,GB09,Beta\n");
  feed.commit({{"HSET", "A", "close", "97"}, {"HSET", "B", "last", "51"}});
  EXPECT_THAT(refusal_of("100,96,,GBX,,GB01,Acme\nB,52,49,,GBX,,GB09,Gamma"),
              testing::AllOf(HasSubstr("'close' of 'A'"), HasSubstr("'name' of 'B'")));
}

TEST_F(OneFact, TakingADoubtedCloseUndoesNoFirstTickUnderTheLoad) {
  write("close", "97");
  const auto under_way = feed.prepare(file("102,96,,GBX,,GB01,Acme"), "", {.overruled = {Check::kStale}});
  write("last", "101");
  feed.send(under_way.plan, under_way.file.content);
  EXPECT_EQ(prices(), "101 96");
  EXPECT_THROW(feed.commit({{"KESTREL.LOAD", "TAKE", "2", "last", "close"}}), InputError);
  EXPECT_THROW(feed.commit({{"KESTREL.LOAD", "TAKE", "1", "nothing", "A"}}), InputError);
}

TEST_F(OneFact, TermsThatMeanTheSameOrAreVouchedForLeaveThePrice) {
  write("last", "101");
  load("100,98,,GBX,1,,Acme plc");
  load("100,98,,GBX,1,GB02,Acme plc");
  load("100,98,,GBX,5,GB02,Acme plc", {Check::kTerms});
  EXPECT_EQ(prices() + " " + feed.get("A", "size"), "101 98 5");
}

TEST_F(OneFact, TheMorningsFileLeavesAStreamedSplitWholeAndTheNightsAsksAboutItsClose) {
  feed.commit({{"HSET", "A", "last", "60", "close", "59", "split", "2025-02-25"}});
  feed.restart();
  load(morning);
  EXPECT_EQ(prices(), "60 59");
  EXPECT_THAT(refusal_of("61,62,2025-02-25,GBX,,GB01,Acme"), HasSubstr("'close' of 'A'"));
  load("61,62,2025-02-25,GBX,,GB01,Acme", {Check::kStale});
  write("last", "64");
  load("64,65,2025-02-25,GBX,,GB01,Acme");
  EXPECT_EQ(prices(), "64 65");
}

TEST_F(OneFact, ANewPriceDoesNotComeWithoutItsSplit) {
  load("100,98,2020-03-02,GBX,,GB01,Acme");
  feed.commit({{"HDEL", "A", "split"}});
  load("101,99,2020-03-02,GBX,,GB01,Acme");
  EXPECT_EQ(prices() + feed.get("A", "split"), "101 99");
  EXPECT_THAT(refusal_of("60,59,2025-02-24,GBX,,GB01,Acme"), HasSubstr("'split' of 'A'"));
  declare("master", "split last", ", only_when_listing = true");
  EXPECT_THAT(refusal_of("2025-02-24,60"), HasSubstr("another 'split'"));
}

TEST_F(OneFact, ANewPriceBringsItsTime) {
  declare("master", "last at");
  write("at", "2025-02-21");
  load("102,2025-02-24");
  const std::string time = feed.get("A", "at");
  write("at", "2025-02-24");
  EXPECT_EQ(feed.get("A", "at"), time);
}

TEST_F(OneFact, AReusedTickerLosesTheDeadPrice) {
  declare("master", "close name");
  write("last", "101");
  feed.roll(header + "\n");
  EXPECT_THAT(refusal_of("120,Newco"), HasSubstr("a new 'name' of 'A'"));
  feed.pass_days(1);
  load("120,Newco");
  EXPECT_EQ(prices(), " 120");
}

TEST_F(OneFact, ButNoTickThatWakesItUnderTheLoad) {
  declare("master", "close name");
  write("last", "101");
  feed.roll(header + "\n");
  feed.pass_days(1);
  const auto under_way = feed.prepare(file("120,Newco"), "", {});
  write("last", "121");
  feed.send(under_way.plan, under_way.file.content);
  EXPECT_EQ(prices(), "121 120");
}

TEST_F(OneFact, OneWriteMakesNoStreamForEver) {
  const auto night = [](int last) { return fmt::format("{},98,,GBX,,GB01,Acme", last); };
  for (const int last : {102, 103}) {
    write("last", "101");
    load(night(last));
    load(night(last));
  }
  feed.restart();
  EXPECT_THAT(refusal_of(night(104)), HasSubstr("nobody has written it since"));
  EXPECT_EQ(prices(), "101 98");
  load(night(104), {Check::kStale});
  load(night(105));
  EXPECT_EQ(prices(), "105 98");
}

TEST_F(OneFact, NorDoesANamedPublishersUnlessItsRightsNameTheField) {
  const loads::FieldSet last = loads::FieldSet().set(schema().find("last").value());
  feed.streams = {{{.name = "splits"}, last}};
  write("last", "101");
  load("102,98,,GBX,,GB01,Acme");
  EXPECT_THAT(refusal_of("103,98,,GBX,,GB01,Acme"), HasSubstr("nobody has written it since"));
  feed.streams = {{{.name = "quotes", .fields = {"last"}}, last}};
  load("103,98,,GBX,,GB01,Acme");
  EXPECT_EQ(prices(), "101 98");
}

TEST_F(OneFact, APriceThatWasWrittenByHandGivesWayToTheNextFile) {
  write("last", "101");
  const bool is_refused = !refusal_of("102,98,,GBX,,GB01,Acme").empty();
  ASSERT_THAT(feed.get("A", "last"), testing::AnyOf("101", "102"));
  expect_failure("taken for a tick", [&] {
    EXPECT_TRUE(is_refused || feed.get("A", "last") == "102") << "it is taken for a tick";
  });
}

TEST_F(OneFact, ACorrectionOutlastsTheFileThatItCorrected) {
  feed.load("symbol,last\nA,101\n");
  load(morning);
  EXPECT_EQ(prices(), "101 98");
  load("102,98,,GBX,,GB01,Acme");
  EXPECT_EQ(prices(), "102 98");
}

TEST_F(OneFact, ASplitThatIsWeeksAwayLetsNewPricesInBesideAStreamedQuote) {
  load("100,98,2025-03-27,GBX,,GB01,Acme");
  write("bid", "101.5");
  load("102,100,2025-03-27,GBX,,GB01,Acme");
  EXPECT_EQ(prices() + " " + feed.get("A", "bid"), "102 100 101.5");
}

TEST_F(OneFact, SoDoesOneOfAFieldOutsideTheRules) {
  declare("master", "last bid ask");
  load("100,99.5,");
  feed.load("symbol,bid,ask\nA,98.5,101.5\n");
  feed.restart();
  load("101,99.5,");
  EXPECT_EQ(feed.get("A", "bid") + " " + feed.get("A", "ask"), "98.5 101.5");
  load("101,97.5,");
  load("101,99.5,");
  EXPECT_EQ(feed.get("A", "bid") + " " + feed.get("A", "ask"), "99.5 101.5");
}

TEST_F(OneFact, ACorrectionOutlastsTheFileThoughTheFeedRemembersManyKeys) {
  loads::KeyWrites writes;
  for (std::size_t key = 0; key < loads::WrittenKeys::kMost / 2; ++key)
    writes[loads::key_hash(std::to_string(key))] = 1;
  loads::Streams many;
  many.keys.add(writes);
  feed.lose_streams(std::move(many));
  feed.load("symbol,last\nA,101\n");
  ASSERT_EQ(prices(), "101 98");
  load(morning);
  ASSERT_THAT(prices(), testing::AnyOf("100 98", "101 98"));
  expect_failure("is undone", [&] { EXPECT_EQ(prices(), "101 98") << "it is undone"; });
}

TEST_F(OneFact, AFileThatAgreesWithACorrectionEndsIt) {
  declare("master", "last bid");
  load("100,99.5");
  feed.load("symbol,last,bid\nA,101,98.5\n");
  load("101,98.5");
  load("100,99.5");
  EXPECT_EQ(feed.get("A", "last") + " " + feed.get("A", "bid"), "100 99.5");
}

TEST_F(OneFact, ARowThatOnlyEndsACorrectionUndoesNoWriteThatCameAfterItsPlan) {
  declare("master", "last bid");
  load("100,99.5");
  feed.load("symbol,last\nA,101\n");
  const TestFeed::Prepared agreeing = feed.prepare(file("101,99.5"), "", {});
  ASSERT_EQ(agreeing.plan.writes.size(), 1U);
  feed.load("symbol,bid\nA,97.5\n");
  feed.send(agreeing.plan, agreeing.file.content);
  EXPECT_EQ(feed.get("A", "bid"), "97.5");
}

TEST_F(OneFact, AFileThatHasAgreedWithAWriteByHandIsNoRepeatWhenItGoesBack) {
  declare("master", "last");
  load("100");
  feed.streams = {
      {{.name = "desk", .is_occasional = true}, loads::FieldSet().set(schema().find("last").value())}};
  const PublisherId loader = std::exchange(feed.account.id, TestFeed::kFirstStream);
  write("last", "101");
  feed.account.id = loader;
  load("101");
  const std::string refusal = refusal_of("100");
  ASSERT_THAT(feed.get("A", "last"), testing::AnyOf("100", "101"));
  expect_failure("stays frozen", [&] {
    EXPECT_TRUE(!refusal.empty() || feed.get("A", "last") == "100") << "it stays frozen";
  });
}

TEST_F(OneFact, ALargeUpdateOutsideTheRulesLeavesRoomForTheCorrectionOfAPrice) {
  declare("master", "last bid");
  std::string listing = file("100,99.5");
  std::string bids = "symbol,bid\n";
  for (std::size_t key = 0; key < loads::WrittenKeys::kMost / 2; ++key) {
    listing += fmt::format("K{},100,99.5\n", key);
    bids += fmt::format("K{},98.5\n", key);
  }
  feed.load(listing);
  feed.load(bids);
  feed.load("symbol,last\nA,101\n");
  load("100,99.5");
  EXPECT_EQ(feed.get("A", "last"), "101");
}

TEST_F(OneFact, AWriteByHandOutsideTheRulesOutlastsTheFileThatItMended) {
  declare("master", "last bid");
  load("100,99.5");
  feed.streams = {
      {{.name = "desk", .is_occasional = true}, loads::FieldSet().set(schema().find("bid").value())}};
  const PublisherId loader = std::exchange(feed.account.id, TestFeed::kFirstStream);
  write("bid", "98.5");
  feed.account.id = loader;
  load("101,99.5");
  ASSERT_THAT(feed.get("A", "bid"), testing::AnyOf("98.5", "99.5"));
  expect_failure("is undone", [&] { EXPECT_EQ(feed.get("A", "bid"), "98.5") << "it is undone"; });
  load("101,97.5");
  EXPECT_EQ(feed.get("A", "bid"), "97.5");

  feed.account.id = TestFeed::kFirstStream;
  write("bid", "98.5");
  load("101,97.5");
  EXPECT_EQ(feed.get("A", "bid"), "97.5") << "its own files replace its writes";
}

TEST_F(OneFact, AFileWhoseColumnsHaveChangedUndoesNoTick) {
  write("last", "101");
  for (const char* text :
       {"symbol,close,last\nA,98,100\n", "symbol,close,last\nA,99,102\n", "symbol,last\nA,100\n"})
    EXPECT_EQ(objection_to([&] { feed.load(text); }), Objection::kMayBeLive) << text;
  feed.load("symbol,close,last\nA,99,102\n", "", {.overruled = {Check::kStreams}});
  EXPECT_EQ(prices(), "102 99");
}

TEST_F(OneFact, NorPutsNewTermsBesideAnOldPrice) {
  EXPECT_EQ(objection_to([&] { feed.load("symbol,name,currency\nA,Acme,GBP\n"); }), Objection::kTornPrice);
  EXPECT_EQ(objection_to([&] { feed.load("symbol,split\nA,2025-02-24\n"); }), Objection::kTornPrice);
  feed.load("symbol,currency\nA,GBP\n");
  EXPECT_EQ(prices() + feed.get("A", "currency"), "100 98GBP");
}

TEST_F(OneFact, APriceOutlastsAWriterThatIsRemovedUnderTheLoad) {
  write("last", "101");
  const auto under_way = feed.prepare(file("102,98,,GBX,,GB01,Acme"), "", {});
  feed.streams.emplace();
  feed.send(under_way.plan, under_way.file.content);
  EXPECT_EQ(prices(), "101 98");
}

TEST_F(OneFact, APriceOutlastsItsWriter) {
  write("last", "101");
  feed.streams.emplace();
  load(morning);
  EXPECT_THAT(refusal_of("102,98,,GBX,,GB01,Acme"), HasSubstr("has since been removed"));
  EXPECT_EQ(prices(), "101 98");
}

/// Each price tells its currency, so the feed must never hold one beside another.
TEST_F(OneFact, NoHistoryTearsAPriceOrUndoesATickUnasked) {
  std::mt19937 random(1);
  int currency = 0;
  int filed = 0;
  std::string row = morning;
  std::optional<std::string> tick;
  const auto name_of = [](int number) { return number == 0 ? "GBX" : "GBP"; };
  const auto price_in = [&](int number) { return std::to_string(100 + 2 * (random() % 20) + number); };
  for (int step = 0; step < 600; ++step) {
    const unsigned choice = random() % 8;
    if (choice < 3) {
      tick = price_in(currency);
      write("last", *tick);
      continue;
    }
    if (choice == 3) filed = 1 - filed;
    if (choice < 6)
      row = fmt::format("{},{},,{},,GB01,Acme", price_in(filed), price_in(filed), name_of(filed));
    const bool overrules = random() % 3 == 0;
    std::ignore = objection_to([&] { load(row, overrules ? Checks{Check::kStale} : Checks()); });
    if (choice == 7) feed.restart();
    currency = feed.get("A", "currency") == "GBX" ? 0 : 1;
    ASSERT_EQ(std::stoi(feed.get("A", "last")) % 2, currency) << step;
    ASSERT_EQ(std::stoi(feed.get("A", "close")) % 2, currency) << step;
    if (overrules) tick.reset();
    if (tick) {
      ASSERT_EQ(feed.get("A", "last"), *tick) << step;
    }
  }
}

}  // namespace
}  // namespace kestrel::loader
