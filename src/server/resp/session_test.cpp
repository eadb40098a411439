#include <gmock/gmock.h>

#include "server/resp/test_support.h"

namespace kestrel::resp {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

std::string repeated(std::string_view text, std::size_t times) {
  std::string all;
  for (; times > 0; --times) all += text;
  return all;
}

struct Publishing : testing::Test {
  std::string say(std::string_view input) { return converse(feed, session, input); }

  ManualFeed feed;
  ListenerState shared{.feed = feed};
  Session session{shared, [] {}};
};

TEST(Reading, AReadThatFailsIsRefusedAndTheNextIsAnswered) {
  struct FailingFeed : ManualFeed {
    [[nodiscard]] const loads::LoadState& loads() const override { throw std::bad_alloc(); }
  } feed;
  ListenerState shared{.feed = feed};
  Session session(shared, [] {});
  EXPECT_THAT(converse(feed, session, "KESTREL.LOADS\nDBSIZE\n"),
              testing::AllOf(StartsWith("-TRYAGAIN"), EndsWith(" :0 ")));
}

TEST_F(Publishing, FewerWritesWaitForTheFeedWhereRecordsAreWide) {
  while (feed.store.schema().fields.size() < 60)
    feed.add_field("f" + std::to_string(feed.store.schema().fields.size()), FieldType::kInt);
  session.receive(repeated("HSET a bid 1\n", 60'000));
  session.advance();
  EXPECT_NEAR(static_cast<double>(feed.waiting_commands * 60), 1e6, 5e4);
  EXPECT_EQ(say("").size(), 60'000 * std::string(":0 ").size());
  EXPECT_EQ(shared.waiting_bytes, 0);
}

TEST_F(Publishing, RepliesAsRedisDoes) {
  EXPECT_EQ(say("HSET a bid 1.5 name Acme\nhset a bid 2e1 blob 0A\nHMSET b bid 3\n"), ":2 :1 +OK ");
  EXPECT_EQ(say("HGETALL a\n"), "*6 $3 bid $5 20.00 $4 name $4 Acme $4 blob $2 0a ");
  EXPECT_EQ(say("HMGET b name bid\nHGET c bid\nEXISTS a c a\nDBSIZE\n"), "*2 $-1 $4 3.00 $-1 :2 :2 ");
  EXPECT_EQ(say("HDEL a name name\nHSET a blob ''\nDEL b c\nHGETALL b\n"), ":1 :0 :1 *0 ");
  EXPECT_THAT(say("HELLO 3\nHGETALL a\nHGET a name\n"), EndsWith(" %1 $3 bid $5 20.00 _ "));
}

TEST_F(Publishing, TheKeyIsNoFieldToChange) {
  EXPECT_EQ(say("HSET a symbol a\nHGETALL a\nHGET a symbol\n"), ":0 *0 $1 a ");
  EXPECT_THAT(say("HSET a symbol b\n"), HasSubstr("is the key"));
  EXPECT_THAT(say("HDEL a symbol\n"), HasSubstr("use DEL"));
}

TEST_F(Publishing, ABatchThatWasLeftOpenDoesNotCommitWithTheNext) {
  EXPECT_THAT(say("MULTI\nHSET a bid 1\nMULTI\nHSET b bid 1\nEXEC\n"),
              HasSubstr("nested +QUEUED -EXECABORT"));
  EXPECT_EQ(feed.store.version(), 0);
}

TEST_F(Publishing, ABadCommandChangesNothingAloneOrInABatch) {
  for (const std::string& bad : std::vector<std::string>{
           "HSET a bid 1.001", "HSET a bid 1 ask 1", "HSET a bid 1 name", R"(HSET a name "\xff")", "SET a 1",
           "HSET '' bid 1", "DEL a " + std::string(kMaxKeyBytes + 1, 'k'), "KESTREL.BATCH p -1",
           "SELECT 1"}) {
    EXPECT_THAT(say(bad + "\n"), StartsWith("-ERR ")) << bad;
    EXPECT_THAT(say("MULTI\nHSET b bid 1\n" + bad + "\nHSET c bid 1\nEXEC\n"),
                HasSubstr("+QUEUED -EXECABORT"));
  }
  EXPECT_EQ(feed.store.version(), 0);
}

TEST_F(Publishing, ABatchSeesItsOwnWritesAndGetsItsReceipt) {
  EXPECT_EQ(say("HSET z bid 1\nMULTI\nHGET a bid\nHSET a bid 1\nKESTREL.BATCH p 1\nPING\nHGET a bid\nEXEC\n"),
            ":1 +OK " + repeated("+QUEUED ", 5) + "*5 $-1 :1 *2 :1 :1 +PONG $4 1.00 ");
  EXPECT_EQ(say("MULTI\nDEL a\nDISCARD\nEXEC\nMULTI\nEXEC\nEXISTS a\n"),
            "+OK +QUEUED +OK -ERR EXEC without MULTI +OK *0 :1 ");
}

TEST_F(Publishing, PipelinedCommandsShareAVersionAndKeepTheirOrder) {
  EXPECT_EQ(say("HGET a bid\nHSET a bid 1\nPING\nHGET a bid\nHSET a bid 2\nHGET a bid\nSCAN 0\n"),
            "$-1 :1 +PONG $4 1.00 :0 $4 2.00 *2 $1 0 *1 $1 a ");
  EXPECT_EQ(feed.store.version(), 1);
}

TEST_F(Publishing, ReadsBehindWritesCarryLittleThroughTheLog) {
  const std::string name(8000, 'x');
  say("HSET large name " + name + "\n");
  std::string commands;
  std::string replies;
  for (int bid = 1; bid <= 40; ++bid) {
    commands += "HSET large bid " + std::to_string(bid) + "\n" + repeated("HMGET large bid name\n", 50);
    const std::string spelled = std::to_string(bid) + ".00";
    replies += bid == 1 ? ":1 " : ":0 ";
    replies += repeated("*2 $" + std::to_string(spelled.size()) + " " + spelled + " $8000 " + name + " ", 50);
  }
  EXPECT_TRUE(say(commands) == replies);
  EXPECT_LE(feed.reads_in_batches * name.size(), 41 * kReadBytesPerWrite);
}

TEST_F(Publishing, SmallReadsBetweenWritesDoNotTakeAVersionEach) {
  EXPECT_EQ(say(repeated("HSET a bid 1\nHGET a bid\nDEL a\nHGET a bid\nHSET b bid 2\nDEL b\n", 100)),
            repeated(":1 $4 1.00 :1 $-1 :1 :1 ", 100));
  EXPECT_LE(feed.store.version(), 2);
}

TEST_F(Publishing, OnlyACertainRefusalIsAnswered) {
  feed.outcomes = {Receipt::Status::kTryAgain, Receipt::Status::kRejected, Receipt::Status::kUnknown};
  EXPECT_EQ(say("DEL a\nMULTI\nDEL a\nEXEC\nDEL a\nPING\nDEL a\n"),
            "-REFUSED as arranged. This try changed nothing, but an earlier one may have committed "
            "+OK +QUEUED -ERR as arranged ");
  EXPECT_TRUE(session.finished());
}

TEST_F(Publishing, AServerThatIsNotReadySaysTryAgain) {
  feed.vouches = false;
  EXPECT_THAT(say("HGET a bid\n"), StartsWith("-TRYAGAIN"));
  feed.starting = true;
  for (const char* read : {"HGET a bid\n", "DBSIZE\n", "KESTREL.SCHEMA\n", "MULTI\nHGET a bid\nEXEC\n"})
    EXPECT_THAT(say(read), EndsWith("-TRYAGAIN the server is starting "));
  EXPECT_THAT(say("INFO\n"), HasSubstr("loading:1"));
}

TEST_F(Publishing, OfAllWritesOnlyANumberedBatchIsToldToTryAgain) {
  for (const bool starting : {false, true}) {
    feed.starting = starting;
    const auto refusal_of = [&](std::string_view write) {
      feed.outcomes = {Receipt::Status::kTryAgain};
      const std::string said = say(write);
      return said.substr(std::min(said.find('-'), said.size()));
    };
    for (const char* plain :
         {"HSET a bid 1\n", "HDEL a bid\n", "DEL a\n", "MULTI\nDEL a\nHGET a bid\nEXEC\n"})
      EXPECT_THAT(refusal_of(plain), StartsWith("-REFUSED ")) << plain;
    EXPECT_THAT(refusal_of("MULTI\nKESTREL.BATCH p 1\nDEL a\nEXEC\n"), StartsWith("-TRYAGAIN "));
    EXPECT_THAT(refusal_of("MULTI\nDEL a\nKESTREL.BATCH p 1\nEXEC\n"), StartsWith("-TRYAGAIN "));
  }
  EXPECT_FALSE(session.finished());
}

TEST_F(Publishing, BrokenInputEndsTheConnectionAfterEarlierReplies) {
  EXPECT_THAT(say("HSET a bid 1\nMULTI\nDEL a\n*1\r\n:1\r\nEXEC\n"),
              StartsWith(":1 +OK +QUEUED -ERR Protocol"));
  EXPECT_TRUE(session.finished());
  EXPECT_EQ(feed.store.record_count(), 1);
}

TEST_F(Publishing, StopsReadingWhileTheFeedIsBehind) {
  session.receive(repeated("DEL a\n", 200'000));
  session.advance();
  EXPECT_FALSE(session.wants_input());
  EXPECT_LT(feed.waiting_commands, 200'000);
  EXPECT_EQ(say(""), repeated(":0 ", 200'000));
  EXPECT_EQ(shared.buffered_bytes, 0);
}

TEST_F(Publishing, BusyConnectionsShareTheWindow) {
  std::deque<Session> floods;
  for (int count = 0; count < 4; ++count) {
    Session& flood = floods.emplace_back(shared, [] {});
    for (int piece = 0; piece < 100 && flood.wants_input(); ++piece) {
      flood.receive(repeated("DEL a\n", 2000));
      flood.advance();
    }
  }
  EXPECT_LT(feed.waiting_commands, 250'000);
  session.receive(repeated("DEL a\n", 5000));
  session.advance();
  EXPECT_TRUE(session.wants_input());
}

TEST_F(Publishing, RefusesABatchPastTheLimit) {
  const std::size_t reads = kMaxTransactionBytes / kMaxRecordBytes;
  EXPECT_THAT(say("MULTI\n" + repeated("HGETALL a\n", reads) + "EXEC\n"),
              HasSubstr("-ERR TOOLARGE a batch may take"));
  EXPECT_EQ(shared.buffered_bytes, 0);
}

TEST_F(Publishing, AHoarderCannotStopSmallBatches) {
  shared.max_buffered_bytes = kAssuredBytes;
  const std::string large = "MULTI\n" + repeated("HSET a bid 1\n", 2000);
  Session hoarder(shared, [] {});
  converse(feed, hoarder, large);
  EXPECT_THAT(say(large + "EXEC\n"), HasSubstr("+QUEUED -REFUSED"));
  EXPECT_THAT(say(large + "KESTREL.BATCH p 1\nEXEC\n"), HasSubstr("+QUEUED -TRYAGAIN"));
  EXPECT_EQ(say("MULTI\nHSET a bid 1\nEXEC\n"), "+OK +QUEUED *1 :1 ");
  EXPECT_THAT(say("*2\r\n$3\r\nDEL\r\n$900000\r\n" + std::string(800'000, 'a')), StartsWith("-REFUSED"));
}

TEST(Publishers, WriteOnlyWhatTheyOwn) {
  ManualFeed feed;
  ListenerState shared{.feed = feed,
                       .accounts = Accounts(std::vector{account("quotes", "one", {{"US:"}, {"bid"}}),
                                                        account("admin", "two")})};
  Session session(shared, [] {});
  const auto say = [&](std::string_view input) { return converse(feed, session, input); };
  for (const char* early : {"HGET a bid\n", "PING\n", "MULTI\n", "HELLO 3\n"}) {
    EXPECT_THAT(say(early), StartsWith("-NOAUTH"));
  }
  EXPECT_THAT(say("AUTH admin one\n"), StartsWith("-WRONGPASS"));
  EXPECT_EQ(say("AUTH one\nHSET US:a bid 1\nPING\n"), "+OK :1 +PONG ");
  for (const char* foreign : {"HSET DE:a bid 1\n", "HSET US:a name x\n", "HDEL US:a name\n", "DEL US:a\n"}) {
    EXPECT_THAT(say(foreign), StartsWith("-NOPERM"));
  }
  EXPECT_THAT(say("HELLO 2 AUTH admin two\nDEL US:a\n"), EndsWith(" :1 "));
  say(repeated("AUTH guess\n", kMaxFailedLogins));
  EXPECT_TRUE(session.finished());
}

TEST_F(Publishing, WritesThatWaitedWhileTheServerWasOutOfTouchAreRefused) {
  session.receive("DBSIZE\nHSET behind_a_read bid 1\nMULTI\nHSET in_a_batch bid 1\n", {.more_waits = true});
  session.advance();
  ++feed.lapse_count;
  EXPECT_THAT(say("EXEC\nHSET in_the_socket bid 1\nDBSIZE\n"),
              testing::MatchesRegex(R"(:0 -REFUSED .* \+OK \+QUEUED -REFUSED .* -REFUSED .* :0 )"));
  EXPECT_EQ(say("HSET later bid 1\n"), ":1 ");
  ++feed.lapse_count;
  EXPECT_EQ(say("HSET after_idling bid 1\n"), ":1 ");
}

TEST_F(Publishing, SoAreThoseThatAreReadOnlyOnceItHasCaughtUp) {
  feed.lapsed_at = Instant(std::chrono::seconds(2));
  for (const auto& [second, reply] : {std::pair(1, "-REFUSED"), std::pair(3, ":1")}) {
    session.receive("HSET a bid 1\n", {Instant(std::chrono::seconds(second))});
    EXPECT_THAT(say(""), StartsWith(reply));
  }
}

TEST_F(Publishing, APublisherThatNeverPausesIsBelievedAgainAfterWhatCouldHavePiledUp) {
  const std::string write = "HSET a name " + std::string(16'000, 'x') + "\n";
  const auto answer = [&] {
    session.receive(write, {.more_waits = true});
    return say("");
  };
  EXPECT_EQ(answer(), ":1 ");
  ++feed.lapse_count;
  for (int count = 0; count < 1000; ++count) ASSERT_THAT(answer(), StartsWith("-REFUSED"));
  for (int count = 0; count < 100; ++count) answer();
  EXPECT_EQ(answer(), ":0 ");
}

TEST_F(Publishing, ABatchThatWasOpenWhileTheServerSkippedEntriesIsRefused) {
  say("MULTI\nHSET a bid 1\n");
  ++feed.lapse_count;
  EXPECT_THAT(say("EXEC\n"), StartsWith("-REFUSED"));
}

TEST_F(Publishing, AConnectionThatEndsHurriesItsWrites) {
  session.receive("HSET a bid 1\n");
  session.advance();
  EXPECT_FALSE(feed.hurried);
  session.end_input();
  session.advance();
  EXPECT_TRUE(std::exchange(feed.hurried, false));
  {
    Session reset(shared, [] {});
    reset.receive("HSET a bid 1\n");
    reset.advance();
  }
  EXPECT_TRUE(feed.hurried);
}

TEST_F(Publishing, ARunIsOpenedByItselfOrInAPipelineButNotInsideMulti) {
  EXPECT_EQ(say("KESTREL.OPEN\nHSET a bid 1\nKESTREL.OPEN\n"), "$3 1-0 :1 $3 1-2 ");
  EXPECT_EQ(say("MULTI\nKESTREL.OPEN\nHSET b bid 1\nEXEC\nEXISTS b\n"),
            "+OK -ERR 'kestrel.open' is not allowed inside MULTI +QUEUED -EXECABORT Transaction discarded "
            "because of previous errors. :0 ");
  feed.outcomes = {Receipt::Status::kTryAgain};
  EXPECT_THAT(say("KESTREL.OPEN\n"), StartsWith("-TRYAGAIN "));
}

TEST_F(Publishing, AReadThatMightBeTooLargeForABatchStaysOutOfTheStream) {
  say("HSET large name " + std::string(8000, 'x') + "\nEXISTS absent\n");
  EXPECT_THAT(say(repeated("DEL a\n", 150) + "EXISTS" + repeated(" large", 1500) + "\n"),
              EndsWith(" :1500 "));
  EXPECT_EQ(feed.reads_in_batches, 0);
}

TEST_F(Publishing, AWriteThatLayUnreadInAnOverloadIsRefusedAtOnce) {
  const Instant came(std::chrono::hours(1));
  const auto reply_after = [&](Duration unread) {
    session.receive("HSET a bid 1\nDBSIZE\n", {.received = came, .read = came + unread});
    return say("");
  };
  feed.recent_pace.steady_since = Instant();
  EXPECT_EQ(reply_after(2 * kUnreadLimit), ":1 :1 ") << "a lone connection is only slowed";
  ++shared.waiting_connections;
  EXPECT_EQ(reply_after(kUnreadLimit), ":0 :1 ");
  EXPECT_THAT(reply_after(2 * kUnreadLimit),
              testing::AllOf(StartsWith("-REFUSED the feed is overloaded"), EndsWith(" :1 ")));
  feed.recent_pace.steady_since = came + kUnreadLimit;
  EXPECT_EQ(reply_after(2 * kUnreadLimit), ":0 :1 ") << "an outage is no overload";
}

TEST_F(Publishing, MoreWritesWaitForAFeedThatHasShownItsSpeed) {
  while (feed.store.schema().fields.size() < 200)
    feed.add_field("f" + std::to_string(feed.store.schema().fields.size()), FieldType::kInt);
  feed.recent_pace.commands_per_second = 80'000;
  session.receive(repeated("HSET a bid 1\n", 60'000));
  session.advance();
  EXPECT_NEAR(static_cast<double>(feed.waiting_commands), 40'000, 1000);
}

TEST_F(Publishing, SomeMoreWaitWhereTheLogIsDistant) {
  while (feed.store.schema().fields.size() < 200)
    feed.add_field("f" + std::to_string(feed.store.schema().fields.size()), FieldType::kInt);
  feed.recent_pace.commands_per_second = 80'000;
  feed.recent_commit_time = std::chrono::milliseconds(50);
  session.receive(repeated("HSET a bid 1\n", 90'000));
  session.advance();
  EXPECT_NEAR(static_cast<double>(feed.waiting_commands), 72'000, 1500);
}

TEST_F(Publishing, PlainWritesThatComeTogetherTravelAsOneAndAreAnsweredApart) {
  using enum Receipt::Status;
  session.receive("HSET a bid 1\nHMSET b bid 1\nDEL c\nHSET a bid x\nDEL a\nDEL b\nPING\nDEL a b\n");
  session.advance();
  ASSERT_EQ(feed.waiting.size(), 3);
  const auto sent = std::exchange(feed.waiting, {});
  const Receipt done{.status = kAcknowledged, .results = {{1}}};
  sent[0].second({.status = kRejected, .apart = {{kRejected, "too long"}, done, done}});
  sent[1].second({kTryAgain, "later"});
  sent[2].second({.status = kAcknowledged, .results = {{1}, {1}}});
  EXPECT_EQ(say(""), "-ERR too long +OK :1 -ERR field 'bid': 'x' is not a decimal number " +
                         repeated("-" + temporary_refusal(Effect::kPlain, "later") + " ", 2) + "+PONG :2 ");
}

}  // namespace
}  // namespace kestrel::resp
