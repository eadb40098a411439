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
  ListenerState shared{
      .feed = feed,
      .accounts = Accounts(std::vector{account("quotes", "one", {{}, {"bid"}}), account("admin", "two")}),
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
  shared.accounts.replace({account("admin", "three")});
  EXPECT_THAT(say("EXEC\n"), StartsWith(":0 -NOPERM"));
  EXPECT_TRUE(session.finished());
  EXPECT_EQ(feed.store.record_count(), 0);
}

TEST_F(Access, NarrowerRightsReachWritesThatWereAlreadyReceived) {
  say("AUTH two\n");
  hold_back("HSET a bid 1\nHSET b name x\nHDEL a bid\nMULTI\nHSET c name x\n");
  shared.accounts.replace({account("admin", "two", {{}, {"bid"}})});
  EXPECT_THAT(say("EXEC\nSCAN 0\n"),
              testing::MatchesRegex(R"(:0 :1 -NOPERM .* :1 \+OK \+QUEUED -NOPERM .* \*1 \$1 a )"));
  shared.accounts.replace({account("admin", "two")});
  EXPECT_EQ(say("HSET b name x\n"), ":1 ");
}

TEST_F(Access, AnotherLoginDoesNotShelterARevokedPublishersWrites) {
  say("AUTH two\n");
  hold_back("HSET a bid 1\nAUTH one\n");
  shared.accounts.replace({account("quotes", "one", {{}, {"bid"}})});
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
  open.accounts.replace({account("admin", "two")});
  EXPECT_EQ(converse(feed, anonymous, "HSET a bid 1\n"), "");
  EXPECT_TRUE(anonymous.finished());
}

TEST_F(Access, AFailedLoginIsLoggedWithoutAnySecret) {
  say("AUTH admin guess\nAUTH two admin\n");
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("192.0.2.1 failed to log in as publisher 'admin'"),
                                    "a client at 192.0.2.1 failed to log in as an unknown publisher"));
}

TEST_F(Access, AServerThatIsBehindCallsNoCredentialWrongButCountsTheTries) {
  feed.vouches = false;
  for (unsigned tries = 0; tries < kMaxFailedLogins; ++tries)
    EXPECT_THAT(say("AUTH admin new\n"), StartsWith("-TRYAGAIN"));
  EXPECT_TRUE(session.finished());
}

TEST_F(Access, ACommandBehindALoginThatCameTooEarlyIsRefusedForNowAndEndsTheConnection) {
  feed.starting = true;
  EXPECT_THAT(say("AUTH new\nHSET a bid 1\n"), testing::MatchesRegex("-TRYAGAIN .* -REFUSED .*"));
  EXPECT_TRUE(session.finished());
}

TEST_F(Access, ALoginThatCameTooEarlyMayBeTriedAgain) {
  feed.starting = true;
  EXPECT_THAT(say("AUTH new\n"), StartsWith("-TRYAGAIN"));
  feed.starting = false;
  EXPECT_THAT(say("AUTH new\nPING\n"), testing::MatchesRegex("-WRONGPASS .* -NOAUTH .*"));
}

TEST_F(Access, WritesAfterAnotherLoginWaitForThoseBefore) {
  session.receive("AUTH one\nHSET a bid 1\nHSET a bid 2\nHELLO 2 AUTH admin two\nHSET a bid 3\n");
  session.advance();
  EXPECT_EQ(feed.waiting_commands, 2);
  EXPECT_THAT(say("HGET a bid\n"), testing::EndsWith(" :0 $4 3.00 "));
}

TEST_F(Access, OnlyAPingAliveThatHasNotWaitedIsOfferedToTheLog) {
  say("AUTH one\nPING\nPING health-check\nMULTI\nPING\nEXEC\n");
  EXPECT_TRUE(feed.pings.empty());
  EXPECT_EQ(say("ping alive\n"), "$5 alive ");
  ASSERT_EQ(feed.pings.size(), 1);
  EXPECT_TRUE(feed.pings[0].alive);
  EXPECT_EQ(feed.pings[0].publisher_id, first_id_of("quotes"));
  feed.lapsed_at = Instant(std::chrono::seconds(1));
  say("PING ALIVE\n");
  EXPECT_EQ(feed.pings.size(), 1);
}

struct Transit : Access {
  Transit() { say("AUTH one\n"); }
  /// The times are in seconds.
  void arrive(std::string_view input, int received, int open_until, bool more_waits = false) {
    const Instant at{std::chrono::seconds(received)};
    session.receive(input, {.last = at,
                            .more_waits = more_waits,
                            .received = at,
                            .open_until = Instant(std::chrono::seconds(open_until))});
    session.advance();
  }
  [[nodiscard]] double of_last_ping() const { return seconds(feed.pings.back().transit); }
};

TEST_F(Transit, OfAPingOrAWriteThatTheNetworkHeldUpCountsFromWhenItsConnectionWasLastSeenOpen) {
  arrive("PING ALIVE\nHSET a bid 1\n", 80, 60);
  ASSERT_EQ(feed.pings.size(), 1);
  EXPECT_EQ(of_last_ping(), 20);
  EXPECT_EQ(seconds(feed.waiting.at(0).first.transit), 20);
}

TEST_F(Transit, SoDoesThatOfOneWhichWaitedOutsideAPausedMachineAndNoneIsPassedOver) {
  feed.lapsed_at = Instant(std::chrono::seconds(60));
  arrive("PING ALIVE\n", 61, 30);
  ASSERT_EQ(feed.pings.size(), 1);
  EXPECT_EQ(of_last_ping(), 31);
  arrive("PING ALIVE\n", 62, 61);
  EXPECT_EQ(of_last_ping(), 1);
}

TEST_F(Transit, NeitherGrowsNorShrinksWhileInputWaitsForTheServer) {
  for (const int received : {62, 70, 100}) {
    arrive("PING ALIVE\n", received, 60, true);
    ASSERT_FALSE(feed.pings.empty());
    EXPECT_EQ(of_last_ping(), 2);
  }
}

TEST_F(Access, APingAliveInABatchSharesItsFate) {
  say("AUTH one\nMULTI\nPING ALIVE\nHSET US:a bid bad\nEXEC\nMULTI\nPING ALIVE\nDISCARD\n");
  session.receive("MULTI\nPING ALIVE\nKESTREL.BATCH run 1\nEXEC\n");
  session.advance();
  EXPECT_TRUE(feed.waiting.at(0).first.alive);
  EXPECT_TRUE(feed.pings.empty());
  say("MULTI\nPING ALIVE\nEXEC\n");
  EXPECT_EQ(feed.pings.size(), 1);
}

TEST_F(Access, AServerThatIsBehindCallsNoWriteForbidden) {
  say("AUTH one\n");
  feed.vouches = false;
  EXPECT_THAT(say("HSET a name x\n"), StartsWith("-REFUSED"));
  EXPECT_THAT(say("MULTI\nHSET a name x\nEXEC\n"), StartsWith("+OK +QUEUED -REFUSED"));
}

TEST_F(Access, NoLargeReplyIsMadeWhileOthersFillTheBuffers) {
  std::deque<Session> others;
  while (others.size() < 17) {
    others.emplace_back(shared, [] {}).receive("AUTH two\nKESTREL.LEDGER SOURCES\n");
    others.back().advance();
  }
  EXPECT_THAT(say("AUTH two\nSCAN 0\nDBSIZE\n"), testing::MatchesRegex(R"(\+OK -TRYAGAIN .* :0 )"));
}

TEST_F(Access, AServerThatIsStartingCallsNoCredentialWrong) {
  feed.starting = true;
  EXPECT_THAT(say("AUTH newcomer three\n"), StartsWith("-TRYAGAIN"));
  feed.starting = false;
  EXPECT_THAT(say("AUTH newcomer three\n"), StartsWith("-WRONGPASS"));
}

TEST_F(Access, ASessionClosesUntilATimeThatCanBeReadOneWayOnly) {
  const auto reopening = [&](const std::string& words) {
    session.receive("KESTREL.SESSION " + words + "\n");
    session.advance();
    const FeedTime time = feed.waiting.at(0).first.reopens.value();
    EXPECT_EQ(say(""), "+OK ");
    return time;
  };
  say("AUTH one\n");
  const FeedTime monday(std::chrono::seconds(1'799'677'800));
  EXPECT_EQ(reopening("CLOSED 2027-01-11T09:30:00-05:00"), monday);
  EXPECT_EQ(reopening("closed 1799677800000000000"), monday);
  EXPECT_EQ(reopening("OPEN"), FeedTime());
  for (const std::string bad : {"CLOSED", "CLOSED 1799677800", "CLOSED 2027-01-11T09:30:00", "CLOSED soon",
                                "CLOSED \"\"", "OPEN 1", "SHUT"})
    EXPECT_THAT(say("KESTREL.SESSION " + bad + "\n"), StartsWith("-ERR")) << bad;
}

}  // namespace
}  // namespace kestrel::resp
