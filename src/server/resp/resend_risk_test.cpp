#include <gmock/gmock.h>

#include "server/resp/test_support.h"

namespace kestrel::resp {
namespace {

struct Client {
  explicit Client(const std::string& library, const std::string& version = "6.1.0") {
    say("CLIENT SETINFO LIB-NAME " + library + "\nCLIENT SETINFO LIB-VER " + version + "\n");
  }
  std::string say(std::string_view input) { return converse(feed, session, input); }
  void wait() {
    for (int count = 0; count < 10; ++count) session.tick();
  }
  /// Whether the feed's refusal of a write reaches the client. If not, the connection must close.
  bool hears_refusal() {
    feed.outcomes = {Receipt::Status::kTryAgain};
    const std::string said = say("HSET a bid 1\nHSET b bid 1\n");
    EXPECT_EQ(said, session.finished() ? "" : "-TRYAGAIN as arranged :1 ");
    return !said.empty();
  }

  ManualFeed feed;
  ListenerState shared{.feed = feed};
  Session session{shared, [] {}};
};

TEST(ResendRisk, ANewConnectionOfAResendingLibraryIsClosedInsteadOfRefused) {
  for (const char* library : {"go-redis(,go1.24)", "ioredis", "Lettuce", "redis-py"})
    EXPECT_FALSE(Client(library).hears_refusal()) << library;
  EXPECT_TRUE(Client("jedis").hears_refusal());
  EXPECT_TRUE(Client("redis-py", "5.2.1").hears_refusal());
}

TEST(ResendRisk, PassesOnlyAfterAWriteAndAPause) {
  Client waited("ioredis");
  waited.wait();
  EXPECT_FALSE(waited.hears_refusal());

  Client wrote("ioredis");
  wrote.say("DEL a\n");
  EXPECT_FALSE(wrote.hears_refusal());

  Client both("ioredis");
  both.say("DEL a\n");
  both.wait();
  EXPECT_TRUE(both.hears_refusal());
}

TEST(ResendRisk, LastsWhileTheOpeningWritesKeepComing) {
  Client client("ioredis");
  client.session.receive("DEL a\n");
  client.session.advance();
  client.wait();
  client.feed.commit();
  client.feed.outcomes = {Receipt::Status::kTryAgain};
  EXPECT_EQ(client.say("DEL b\n"), ":0 ");
  EXPECT_TRUE(client.session.finished());
}

TEST(ResendRisk, NeverPassesForAPool) {
  Client client("go-redis(,go1.24)");
  client.say("DEL a\n");
  client.wait();
  EXPECT_FALSE(client.hears_refusal());
}

TEST(ResendRisk, CoversAServerThatIsStartingButNoRead) {
  for (const auto& [write, said] : {std::pair{"DEL a\n", ""}, {"MULTI\nDEL a\nEXEC\n", "+OK +QUEUED "}}) {
    Client client("redis-py");
    client.feed.starting = true;
    EXPECT_THAT(client.say("HGET a bid\n"), testing::StartsWith("-TRYAGAIN"));
    EXPECT_EQ(client.say(write), said);
    EXPECT_TRUE(client.session.finished());
  }
}

}  // namespace
}  // namespace kestrel::resp
