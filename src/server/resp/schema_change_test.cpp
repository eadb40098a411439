#include <gmock/gmock.h>

#include "server/resp/test_support.h"

namespace kestrel::resp {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

struct SchemaChange : testing::Test {
  std::string say(std::string_view input) { return converse(feed, session, input); }
  /// The server takes `input` before it has applied the new field, or a write of it.
  std::string say_while_behind(std::string_view input) {
    session.receive(input);
    session.advance();
    add_lot();
    return say("");
  }
  void add_lot() {
    feed.add_field("lot", FieldType::kInt);
    store::Planner planner(feed.store);
    planner.add({.commands = {{.key = "a", .fields = {{1, 100}, {4, 7}}}}});
    feed.store.apply(kRestChannel, planner.plan().changes);
  }

  ManualFeed feed;
  ListenerState shared{.feed = feed};
  Session session{shared, [] {}};
};

TEST_F(SchemaChange, ARecordHasTheFieldsOfTheVersionThatIsRead) {
  EXPECT_EQ(say_while_behind("HGETALL a\n"), "*4 $3 bid $4 1.00 $3 lot $1 7 ");
}

TEST_F(SchemaChange, SoHasOneThatABatchReads) {
  EXPECT_THAT(say_while_behind("MULTI\nDEL b\nHGETALL a\nEXEC\n"), EndsWith("$3 lot $1 7 "));
}

TEST_F(SchemaChange, AServerCatchesUpBeforeItCallsAFieldUnknown) {
  EXPECT_EQ(say_while_behind("HSET b lot 1\nHGET a lot\nHGET a lost\n"),
            ":1 $1 7 -ERR unknown field 'lost': KESTREL.SCHEMA lists them ");
}

TEST_F(SchemaChange, AServerCatchesUpEachTimeThatItGivesTheSchema) {
  say("KESTREL.SCHEMA\n");
  EXPECT_THAT(say_while_behind("KESTREL.SCHEMA\n"), HasSubstr("lot"));
}

TEST_F(SchemaChange, AServerThatCannotCatchUpRefusesOnlyForNow) {
  feed.vouches = false;
  EXPECT_THAT(say("HSET a lot 1\n"), StartsWith("-REFUSED"));
  EXPECT_THAT(say("HGET a lot\n"), StartsWith("-TRYAGAIN"));
  EXPECT_THAT(say("KESTREL.SCHEMA\n"), StartsWith("-TRYAGAIN"));
  EXPECT_THAT(say("MULTI\nHSET a lot 1\nKESTREL.BATCH p 1\nEXEC\n"),
              StartsWith("+OK +QUEUED +QUEUED -TRYAGAIN"));
}

TEST_F(SchemaChange, AnOpenBatchMayUseAFieldThatCameAfterIt) {
  say("MULTI\nHSET b bid 1\n");
  add_lot();
  EXPECT_EQ(say("HSET b lot 2\nHGETALL b\nEXEC\n"),
            "+QUEUED +QUEUED *3 :1 :1 *4 $3 bid $4 1.00 $3 lot $1 2 ");
}

TEST_F(SchemaChange, ABatchNamesTheOffsetWithWhichItsTimesWereRead) {
  feed.add_field("at", FieldType::kTimestamp, R"({"utc_offset":"+01:00"})");
  session.receive("HSET a at 0\nPING\nHSET a at 2030-01-31T16:00:00\nMULTI\nHSET a at 2030-01-31\n");
  session.advance();
  ASSERT_EQ(feed.waiting.size(), 2);
  EXPECT_EQ(feed.waiting[0].first.utc_offset, "");
  EXPECT_EQ(feed.waiting[1].first.utc_offset, "+01:00");
  feed.commit();
  feed.add_field("until", FieldType::kTimestamp, R"({"utc_offset":"+02:00"})");
  EXPECT_THAT(say("HSET a until 2030-01-31\nEXEC\n"), HasSubstr("-REFUSED the feed's utc_offset changed"));
}

}  // namespace
}  // namespace kestrel::resp
