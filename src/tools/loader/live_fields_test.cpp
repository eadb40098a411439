// What a file that lists instruments does to values that streams write.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "server/loads/live_values.h"
#include "tools/loader/test_feed.h"

namespace kestrel::loader {
namespace {

struct LiveValues : testing::Test {
  explicit LiveValues(loads::LoadState state = {}) : feed(priced_schema(), std::move(state)) {
    declare_master();
    feed.load(morning);
  }

  static Schema priced_schema() {
    Schema schema = with_drop_mark(TestFeed::old_schema());
    schema.valuation = R"({"price": "bid"})";
    return schema;
  }
  /// `more` is further TOML for the column of bids.
  void declare_master(const std::string& more = "") {
    feed.declare(R"(name = "master"
        key = { columns = ["Symbol"] }
        columns = [{ header = "Symbol" }, { header = "Lot", field = "lot" }, { header = "Bid", field = "bid")" +
                 more + "}]");
  }
  void tick(std::string_view key = "EQ:A") { feed.commit({{"HSET", key, "bid", "11"}}); }
  std::string bids() {
    std::vector<std::string> bids;
    for (const std::string& key : feed.keys()) bids.push_back(feed.get(key, "bid"));
    return fmt::to_string(fmt::join(bids, " "));
  }
  static loads::FieldSet only_bid() { return loads::FieldSet().set(priced_schema().find("bid").value()); }

  TestFeed feed;
  std::string header = "Symbol,Lot,Bid\n";
  std::string morning = header + "EQ:A,1,10\nFX:B,1,20\n";
  std::string later = header + "EQ:A,1,12\nFX:B,1,22\n";
};

TEST_F(LiveValues, ListingAShareUndoesNoTick) {
  tick();
  feed.restart();
  const LoadSummary summary = feed.load(morning + "NEW,1,30\n");
  EXPECT_EQ(bids(), "11 20 30");
  EXPECT_EQ(summary.changed.count, 0);
  EXPECT_EQ(summary.fields[1].left, 1);
  feed.roll(morning);
  EXPECT_EQ(bids(), "11 20 30");
}

TEST_F(LiveValues, NorDoesChangingItsLotWhileItTicks) {
  tick("FX:B");
  feed.commit({{"HSET", "EQ:A", "bid", "10"}});
  const auto load = feed.prepare(header + "EQ:A,2,10\n", "", {});
  tick();
  feed.send(load.plan, load.file.content);
  EXPECT_EQ(bids(), "11 11");
  EXPECT_EQ(feed.get("EQ:A", "lot"), "2");
  EXPECT_EQ(load.plan.summary.fields[0].changed, 1);
  EXPECT_EQ(load.plan.summary.fields[1].changed, 0);
}

TEST_F(LiveValues, APriceThatAStreamWithdrewStaysAway) {
  feed.commit_spelled({request_of({"HDEL", "EQ:A", "bid"}), request_of({"HDEL", "FX:B", "bid"})});
  feed.load(morning);
  EXPECT_EQ(bids(), " ");
}

TEST_F(LiveValues, FilesSetWhatOnlyLoadsAndListingsHaveWritten) {
  feed.load("symbol,bid\nEQ:A,9\n");
  feed.commit({{"HSET", "NEW", "bid", "5", "lot", "1"}});
  feed.commit({{"HSET", "NEW", "close", "5"}});
  feed.load(later);
  EXPECT_EQ(bids(), "12 22 5");
}

TEST_F(LiveValues, AStreamMayReplaceWholeRecords) {
  feed.commit({{"DEL", "EQ:A"}, {"HSET", "EQ:A", "bid", "11"}});
  feed.load(morning);
  EXPECT_EQ(bids(), "11 20");
  EXPECT_EQ(feed.get("EQ:A", "lot"), "1");
}

TEST_F(LiveValues, AStreamHoldsOnlyItsOwnKeys) {
  tick();
  tick("FX:B");
  feed.streams = {{{.name = "shares", .prefixes = {"EQ:"}}, only_bid()}};
  EXPECT_EQ(objection_to([&] { feed.load(later); }), Objection::kMayBeLive);
  feed.load(later, "", {.overruled = {Check::kStale}});
  EXPECT_EQ(bids(), "11 22");
}

TEST_F(LiveValues, OnePriceThatWasMendedByHandFreezesNoOther) {
  tick();
  feed.restart();
  feed.roll(later);
  EXPECT_EQ(bids(), "11 22");
}

TEST_F(LiveValues, NorDoesAWriteOfAnotherField) {
  tick();
  feed.commit({{"HSET", "FX:B", "name", "Beta"}, {"HDEL", "FX:B", "name"}});
  feed.roll(later);
  EXPECT_EQ(bids(), "11 22");
}

TEST_F(LiveValues, AKeysFirstTickOutlastsALoadThatIsUnderWay) {
  tick("FX:B");
  const auto load = feed.prepare(later, "", {});
  tick();
  feed.send(load.plan, load.file.content);
  EXPECT_EQ(bids(), "11 11");
}

TEST_F(LiveValues, SoDoesAStreamsVeryFirstInTheLoadsOwnVersionThoughItChangesNothing) {
  const auto load = feed.prepare(header + "EQ:A,2,12\nFX:B,2,22\n", "", {});
  feed.send(load.plan, load.file.content, {request_of({"HSET", "EQ:A", "bid", "10"})});
  EXPECT_EQ(bids(), "10 22");
  EXPECT_EQ(feed.get("EQ:A", "lot"), "2");
}

TEST_F(LiveValues, AndOneThatListsANewKeyOrWakesAMarkedOne) {
  for (const char* column : {"", ", only_when_listing = true"}) {
    declare_master(column);
    tick();
    feed.commit({{"DEL", "NEW"}, {"DEL", "NEW2"}});
    feed.roll(header);
    feed.pass_days(90);
    const auto load = feed.prepare(later + "NEW,7,30\nNEW2,7,40\n", "", {});
    tick();
    feed.commit({{"HSET", "NEW", "bid", "31"}, {"HSET", "NEW2", "close", "1"}});
    feed.send(load.plan, load.file.content);
    EXPECT_EQ(bids(), "11 22 31 40") << column;
    EXPECT_EQ(feed.get("NEW", "lot"), "7");
  }
}

TEST_F(LiveValues, AndAnOccasionalPublishersFirstPriceButNotItsOtherFields) {
  const auto load = feed.prepare(header + "EQ:A,2,12\nFX:B,2,22\n", "", {});
  feed.commit({{"HSET", "EQ:A", "bid", "11", "lot", "5"}});
  feed.streams = {
      {{.name = "desk", .is_occasional = true}, only_bid().set(priced_schema().find("lot").value())}};
  feed.send(load.plan, load.file.content);
  EXPECT_EQ(bids(), "11 22");
  EXPECT_EQ(feed.get("EQ:A", "lot"), "2");
}

TEST_F(LiveValues, AClaimToKeepThemIsChecked) {
  EXPECT_THROW(feed.commit({{"KESTREL.LOAD", "KEEP", "", "bid"}}), InputError);
  EXPECT_THROW(feed.commit({{"KESTREL.LOAD", "KEEP", "", "bid", "nothing"}}), InputError);
  std::vector<std::string_view> words{"KESTREL.LOAD", "KEEP", ""};
  words.resize(words.size() + 2 * (loads::LiveValues::kMostKeepsOfField + 1), "bid");
  EXPECT_THROW(feed.commit({words}), InputError);
}

struct ManyLiveValues : LiveValues {
  static loads::LoadState with_most_keys_streamed() {
    loads::KeyWrites writes;
    for (std::size_t key = 0; key < loads::WrittenKeys::kMost; ++key)
      writes[loads::key_hash(std::to_string(key))] = 1;
    loads::LoadState state;
    state.apply({.streamed_keys = writes});
    return state;
  }
  ManyLiveValues() : LiveValues(with_most_keys_streamed()) {}
};

TEST_F(ManyLiveValues, AreStillKeptOnceTheirKeysAreTooManyToRemember) {
  tick();
  feed.restart();
  EXPECT_EQ(objection_to([&] { feed.roll(morning); }), Objection::kMayBeLive);
  EXPECT_EQ(bids(), "11 20");
  feed.roll(header + "EQ:A,2,11\nFX:B,2,20\nNEW,1,30\n");
  declare_master(", only_when_listing = true");
  feed.load(later);
  EXPECT_EQ(bids(), "11 20 30");
}

TEST_F(ManyLiveValues, FreezeNoKeyThatNoStreamWrites) {
  tick();
  EXPECT_EQ(objection_to([&] { feed.roll(header + "EQ:A,1,11\nFX:B,1,22\n"); }), Objection::kMayBeLive);
  declare_master(", live_prefixes = ['EQ:']");
  feed.roll(later);
  EXPECT_EQ(bids(), "11 22");
}

TEST_F(ManyLiveValues, SendALoadBackToCompareIfAStreamBeginsUnderIt) {
  const auto load = feed.prepare(later, "", {});
  tick();
  EXPECT_THAT([&] { feed.send(load.plan, load.file.content); },
              testing::ThrowsMessage<InputError>(testing::StartsWith(std::string(loads::kOutdatedCode))));
  EXPECT_EQ(bids(), "11 20");
}

TEST(LiveStates, APricesTimeStaysWithItAndAHaltIsAskedAbout) {
  for (const bool follows : {false, true}) {
    Schema schema = with_drop_mark(TestFeed::old_schema());
    schema.valuation = fmt::format(R"({{"price": "close", "status": "name"{}}})",
                                   follows ? "" : R"(, "price_time": "expiry")");
    if (follows) schema.fields[schema.find("expiry").value()].follows = {"close"};
    TestFeed feed(schema);
    feed.declare(R"(name = "main"
        key = { columns = ["Symbol"] }
        columns = [{ header = "Symbol" }, { header = "Close", field = "close" }, { header = "At", field = "expiry" },
                   { header = "Phase", field = "name" }])");
    feed.load("Symbol,Close,At,Phase\nA,10,2025-02-24,open\n");
    const auto under_way = feed.prepare("Symbol,Close,At,Phase\nA,12,2025-02-21,open\n", "", {});
    feed.commit({{"HSET", "A", "close", "11"}});
    const std::string time = feed.get("A", "expiry");
    feed.send(under_way.plan, under_way.file.content);
    feed.load("Symbol,Close,At,Phase\nA,12,2025-02-20,open\n");
    EXPECT_EQ(feed.get("A", "expiry"), time) << follows;
    feed.commit({{"HSET", "A", "name", "halted"}});
    feed.streams = {
        {{.name = "halts", .is_occasional = true}, loads::FieldSet().set(schema.find("name").value())}};
    EXPECT_EQ(objection_to([&] { feed.load("Symbol,Close,At,Phase\nA,11,,open\n"); }), Objection::kMayBeLive);
  }
}

TEST_F(LiveValues, ASourceMaySayOtherwiseEitherWay) {
  declare_master(", only_when_listing = true");
  feed.load(later);
  EXPECT_EQ(bids(), "10 20");
  tick();
  declare_master(", only_when_listing = false");
  feed.load(later);
  EXPECT_EQ(bids(), "12 22");
}

TEST_F(LiveValues, ACorrectionOrAnOverruledLoadReplacesThem) {
  tick();
  feed.load("symbol,bid\nEQ:A,9\n");
  EXPECT_EQ(bids(), "9 20");
  feed.load(later, "", {.overruled = {Check::kStreams}});
  EXPECT_EQ(bids(), "12 22");
}

TEST_F(LiveValues, AMarkedKeyIsListedAfreshUnlessItWasWrittenToday) {
  feed.roll(header);
  feed.pass_days(90);
  tick();
  feed.roll(later);
  EXPECT_EQ(bids(), "11 22");
}

TEST_F(LiveValues, APriceThatMayBeLiveIsAskedAbout) {
  feed.commit({{"HSET", "EQ:A", "bid", "10"}});
  feed.streams = {{{.name = "desk", .is_occasional = true}, only_bid()}};
  EXPECT_EQ(objection_to([&] { feed.load(later); }), Objection::kMayBeLive);
  feed.load(header + "EQ:A,2,10\n");
  feed.streams.emplace();
  feed.declare(R"(name = "quotes"
      role = "updates"
      key = { columns = ["Symbol"] }
      columns = [{ header = "Symbol" }, { header = "Price", field = "bid" }])");
  EXPECT_EQ(objection_to([&] { feed.load(later); }), Objection::kMayBeLive);
  EXPECT_EQ(bids(), "10 20");
}

struct UpgradedLiveValues : LiveValues {
  /// An earlier release's state has no unfinished load, and no flag.
  static loads::LoadState earlier_state() {
    const Bytes bytes{0, 0};
    Reader in(bytes);
    return loads::read_load_state(in);
  }
  UpgradedLiveValues() { feed.lose_streams(earlier_state().streams); }
};

TEST_F(UpgradedLiveValues, NoPriceIsReplacedBeforeTheLogShowsWhatStreamsWrite) {
  feed.restart();
  EXPECT_EQ(objection_to([&] { feed.load(later); }), Objection::kMayBeLive);
  tick();
  feed.load(morning);
  EXPECT_EQ(objection_to([&] { feed.load(later); }), Objection::kMayBeLive);
  EXPECT_EQ(bids(), "11 20");
}

TEST_F(UpgradedLiveValues, TheDoubtEndsForEachValueThatALoadHasSetOrFoundRight) {
  feed.load(header + "EQ:A,1,10\n", "", {.overruled = {Check::kStale}});
  feed.restart();
  feed.load(header + "EQ:A,1,12\nFX:B,1,20\n");
  EXPECT_EQ(objection_to([&] { feed.load(later); }), Objection::kMayBeLive);
  EXPECT_EQ(bids(), "12 20");
}

TEST_F(UpgradedLiveValues, ANamedStreamMayHaveWrittenAnyField) {
  feed.streams = {{{.name = "quotes"}}};
  EXPECT_EQ(objection_to([&] { feed.load(header + "EQ:A,2,10\n"); }), Objection::kMayBeLive);
}

TEST_F(UpgradedLiveValues, AStreamsDeclaredFieldsStay) {
  feed.streams = {{{.name = "quotes", .fields = {"bid"}}}};
  feed.load(later);
  EXPECT_EQ(bids(), "10 20");
}

TEST(WideSchema, AStreamHoldsNoFieldThatSharesItsBit) {
  Schema schema = TestFeed::old_schema();
  while (schema.fields.size() < 66) {
    schema.groups.back().push_back(static_cast<FieldIndex>(schema.fields.size()));
    schema.fields.push_back({.name = fmt::format("f{}", schema.fields.size()), .type = FieldType::kInt});
  }
  TestFeed feed(with_drop_mark(schema));
  feed.declare(closes_source("main"));
  feed.load(closes_of("A", 10));
  feed.commit({{"HSET", "A", "f65", "1"}});
  feed.load(closes_of("A", 11));
  EXPECT_EQ(feed.get("A", "close"), "11");
  feed.commit({{"HSET", "A", "close", "12"}});
  feed.load(closes_of("A", 11));
  EXPECT_EQ(feed.get("A", "close"), "12");
  feed.commit({{"HSET", "A", "f65", "2"}});
  feed.load(closes_of("A B", 11));
  feed.commit({{"HSET", "B", "f65", "1"}});
  feed.load(closes_of("A B", 13));
  EXPECT_EQ(feed.get("A", "close") + feed.get("B", "close"), "1213");
}

}  // namespace
}  // namespace kestrel::loader
