// A correction's cells mean what the sources of their fields declare.
#include <gtest/gtest.h>

#include "tools/loader/test_feed.h"

namespace kestrel::loader {
namespace {

struct Corrections : testing::Test {
  Corrections() {
    feed.declare(R"(name = "main"
        utc_offset = "+01:00"
        decimal_mark = ","
        key = { columns = ["Symbol"] }
        deletes = { column = "Name", cell = "D" }
        columns = [{ header = "Symbol" }, { header = "Close", field = "close", no_value = ["99999"] },
                   { header = "At", field = "at" }, { header = "Name", field = "name" }])");
    feed.roll("Symbol,Close,At,Name\nA,5,,x\n");
  }

  TestFeed feed{with_drop_mark(schema_from_json(R"({"key": "symbol", "fields": [
      {"name": "symbol", "type": "text"}, {"name": "close", "type": "decimal", "scale": 3},
      {"name": "at", "type": "timestamp"}, {"name": "name", "type": "text"}]})"))};
};

TEST_F(Corrections, KeepTheMarksAndTheZoneOfTheSource) {
  feed.load("Symbol,At,Close\nA,1970-01-02,99999\n");
  EXPECT_EQ(feed.get("A", "close"), "");
  EXPECT_EQ(feed.get("A", "at"), "82800000000000");
}

TEST_F(Corrections, AreRefusedIfACellReadsTwoWays) {
  EXPECT_THROW(feed.load("Symbol,Close\nA,1.025\n"), InputError);
  EXPECT_EQ(objection_to([&] { feed.load("Symbol,Name\nA,D\n"); }), Objection::kNoSource);
  feed.load("Symbol,Close\nA,1.5\n");
  EXPECT_EQ(feed.get("A", "close"), "1.500");
}

TEST_F(Corrections, TakeNoMarkThatOnlySomeSourcesHave) {
  feed.declare(R"(name = "venue"
      role = "updates"
      key = { columns = ["Code"] }
      columns = [{ header = "Code" }, { header = "Last", field = "close", no_value = ["0"] }])");
  EXPECT_THROW(feed.load("Symbol,Close\nA,0.00\n"), InputError);
  EXPECT_THROW(feed.load("Symbol,Close\nA,99999\n"), InputError);
  EXPECT_EQ(feed.get("A", "close"), "5.000");
}

TEST_F(Corrections, AreNotMadeOfAFileThatGainedOrLostAColumn) {
  feed.declare(R"(name = "venue"
      role = "updates"
      key = { columns = ["Symbol"] }
      columns = [{ header = "Symbol" }, { header = "Close" }, { header = "Venue", field = "name" }])");
  for (const char* text : {"Symbol,Close\nA,7\n", "Symbol,Close,At\nA,7,\n"})
    EXPECT_EQ(objection_to([&] { feed.load(text); }), Objection::kNoSource) << text;
  EXPECT_EQ(feed.get("A", "close"), "5.000");
}

}  // namespace
}  // namespace kestrel::loader
