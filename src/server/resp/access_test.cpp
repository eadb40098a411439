#include <gmock/gmock.h>

#include "server/resp/test_support.h"

namespace kestrel::resp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

struct Access : testing::Test {
  std::string say(std::string_view input) { return converse(feed, session, input); }
  /// Leaves the writes in `commands` waiting behind a read.
  void hold_back(const std::string& commands) {
    session.receive("DBSIZE\n" + commands);
    session.advance();
    ASSERT_TRUE(feed.waiting.empty());
  }

  ManualFeed feed;
  std::vector<std::string> warnings;
  ListenerState shared{.feed = feed,
                       .accounts = Accounts({{"quotes", "one", {}, {"bid"}}, {"admin", "two"}}),
                       .warn = [this](const std::string& message) { warnings.push_back(message); }};
  Session session{shared, [] {}, "192.0.2.1"};
};

TEST_F(Access, APublisherOfSomeFieldsCannotDelist) {
  EXPECT_EQ(say("AUTH one\nHSET a bid 1\nHDEL a bid\nEXISTS a\n"), "+OK :1 :1 :1 ");
  EXPECT_EQ(say("MULTI\nHSET a bid 1\nHDEL a bid\nEXEC\nEXISTS a\n"), "+OK +QUEUED +QUEUED *2 :1 :1 :1 ");
  EXPECT_THAT(say("UNLINK a\n"), StartsWith("-NOPERM"));
  EXPECT_EQ(say("AUTH two\nHSET a bid 1\nHDEL a bid\nEXISTS a\n"), "+OK :1 :1 :0 ");
  EXPECT_EQ(say("HSET a bid 1\nUNLINK a b\n"), ":1 :1 ");
}

TEST_F(Access, APublisherOfSomeFieldsListsOnlyByGivingOneAValue) {
  EXPECT_EQ(say("AUTH one\nHSET a symbol a\nHSET b bid ''\nHDEL c bid\nDBSIZE\n"), "+OK :0 :0 :0 :0 ");
  EXPECT_EQ(say("HSET a bid 1\nHSET a bid ''\nHGET a bid\nEXISTS a\n"), ":1 :0 $-1 :1 ");
}

TEST_F(Access, ARevokedConnectionCommitsNothingMore) {
  say("AUTH two\n");
  hold_back("HSET a bid 1\nMULTI\nHSET b bid 1\n");
  shared.accounts.replace({{"admin", "three"}});
  EXPECT_THAT(say("EXEC\n"), StartsWith(":0 -NOPERM"));
  EXPECT_TRUE(session.finished());
  EXPECT_EQ(feed.store.record_count(), 0);
}

TEST_F(Access, NarrowerRightsReachWritesThatWereAlreadyReceived) {
  say("AUTH two\n");
  hold_back("HSET a bid 1\nHSET b name x\nHDEL a bid\nMULTI\nHSET c name x\n");
  shared.accounts.replace({{"admin", "two", {}, {"bid"}}});
  EXPECT_THAT(say("EXEC\nSCAN 0\n"),
              testing::MatchesRegex(R"(:0 :1 -NOPERM .* :1 \+OK \+QUEUED -NOPERM .* \*1 \$1 a )"));
  shared.accounts.replace({{"admin", "two"}});
  EXPECT_EQ(say("HSET b name x\n"), ":1 ");
}

TEST_F(Access, AnotherLoginDoesNotShelterARevokedPublishersWrites) {
  say("AUTH two\n");
  hold_back("HSET a bid 1\nAUTH one\n");
  shared.accounts.replace({{"quotes", "one", {}, {"bid"}}});
  EXPECT_THAT(say(""), StartsWith(":0 -NOPERM"));
  EXPECT_EQ(feed.store.record_count(), 0);
}

TEST_F(Access, LosingTheLastPublisherLetsNobodyIn) {
  shared.accounts.replace({});
  EXPECT_THAT(say("HSET a bid 1\n"), StartsWith("-NOAUTH"));
  EXPECT_THAT(say("AUTH default two\n"), StartsWith("-WRONGPASS"));
}

TEST_F(Access, TheFirstPublisherEndsAnonymousConnections) {
  ListenerState open{.feed = feed};
  Session anonymous(open, [] {});
  open.accounts.replace({{"admin", "two"}});
  EXPECT_EQ(converse(feed, anonymous, "HSET a bid 1\n"), "");
  EXPECT_TRUE(anonymous.finished());
}

TEST_F(Access, AFailedLoginIsLoggedWithoutAnySecret) {
  say("AUTH admin guess\nAUTH two admin\n");
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("192.0.2.1 failed to log in as publisher 'admin'"),
                                    "a client at 192.0.2.1 failed to log in as an unknown publisher"));
}

TEST_F(Access, WritesAfterAnotherLoginWaitForThoseBefore) {
  session.receive("AUTH one\nHSET a bid 1\nHSET a bid 2\nHELLO 2 AUTH admin two\nHSET a bid 3\n");
  session.advance();
  EXPECT_EQ(feed.waiting.size(), 2);
  EXPECT_THAT(say("HGET a bid\n"), testing::EndsWith(" :0 $4 3.00 "));
}

TEST_F(Access, APingOrAWriteIsASignOfLifeFromWhenItArrived) {
  const auto heard_after = [&](std::string_view input, int second) {
    session.receive(input, {Instant(std::chrono::seconds(second))});
    say("");
    return seconds(feed.heard["quotes"].time_since_epoch());
  };
  EXPECT_EQ(heard_after("AUTH one\nPING ALIVE\n", 1), 1);
  EXPECT_EQ(heard_after("HSET a bid 1\n", 2), 2);
  EXPECT_EQ(heard_after("HGET a bid\n", 3), 2);
  EXPECT_EQ(heard_after("PING\nPING health-check\nMULTI\nPING\nEXEC\n", 4), 2);
  EXPECT_EQ(heard_after("ping alive\n", 5), 5);
}

}  // namespace
}  // namespace kestrel::resp
