#include "server/resp/command_digest.h"

#include <gtest/gtest.h>

#include <set>

#include "server/resp/test_support.h"

namespace kestrel::resp {
namespace {

struct CommandDigestTest : testing::Test {
  /// The batch that the feed gets for a MULTI of those commands.
  Batch sent(const std::string& commands) {
    session.receive("MULTI\n" + commands + "\nEXEC\n");
    session.advance();
    if (!feed.readers.empty()) {  // It asks for the latest schema.
      feed.add_field("lot", FieldType::kInt);
      feed.serve_reads();
      session.advance();
    }
    const Batch batch = feed.waiting.at(0).first;
    converse(feed, session, "");
    return batch;
  }
  BatchDigest digest(const std::string& commands) { return sent("KESTREL.BATCH p 1\n" + commands).digest; }

  ManualFeed feed;
  ListenerState shared{.feed = feed};
  Session session{shared, [] {}};
};

TEST_F(CommandDigestTest, IsWhatStoredReceiptsHold) {
  EXPECT_EQ(digest("HSET a name x bid 1\nUNLINK b c\nHGET a bid"), 2515945371747962793U);
}

TEST_F(CommandDigestTest, IsTheSameForARetryThatAClientSpellsAfresh) {
  const BatchDigest first = digest("HSET a bid 1 name x\nDEL b");
  EXPECT_EQ(digest("hset a name x bid 1\nPING ALIVE\ndel b"), first);
  EXPECT_EQ(sent("HSET a bid 1 name x\nDEL b\nKESTREL.BATCH p 01").digest, first);
}

TEST_F(CommandDigestTest, DiffersWithAnythingThatTheBatchWritesOrReads) {
  std::set<BatchDigest> seen{0};
  for (const char* commands : {"PING",
                               "HSET a bid 1",
                               "HSET a bid 2",
                               "HSET b bid 1",
                               "HSET a name 1",
                               "HSET a bid 1 bid 2",
                               "HSET a bid 2 bid 1",
                               "HSET a bid 1 name 2",
                               "HSET a bid 2 name 1",
                               "HDEL a bid",
                               "HGET a bid",
                               "DEL ab",
                               "DEL a b",
                               "DEL a del b",
                               "DEL a\nDEL b",
                               "DEL b\nDEL a",
                               "DEL ab\nNONSENSE",
                               "HSET a bid bad\nDEL ab",
                               "HSET a bid",
                               "KESTREL.LOAD OWN 1 a",
                               "KESTREL.LOAD OWN 1 b"})
    EXPECT_TRUE(seen.insert(digest(commands)).second) << commands;
}

TEST_F(CommandDigestTest, ACommandThatWaitedForTheSchemaCountsOnce) {
  const BatchDigest waited = digest("HSET a lot 1");
  EXPECT_EQ(digest("HSET a lot 1"), waited);
}

TEST_F(CommandDigestTest, ABatchCarriesThatOfTheNumberJustBeforeItOnItsConnection) {
  const Batch first = sent("KESTREL.BATCH p 1\nDEL a");
  EXPECT_EQ(first.digest_before, 0);
  EXPECT_EQ(sent("KESTREL.BATCH q 2\nDEL b").digest_before, 0);
  EXPECT_EQ(sent("KESTREL.BATCH p 2\nDEL c").digest_before, first.digest);
  EXPECT_EQ(sent("KESTREL.BATCH p 2\nDEL c").digest_before, 0) << "so a retry is not refused for ever";
}

TEST_F(CommandDigestTest, ABatchSaysWhetherItsConnectionHasCountedUpToItFromTheStart) {
  for (const char* number : {"1", "2", "3"})
    EXPECT_TRUE(sent(std::string("KESTREL.BATCH p ") + number).counts_from_start) << number;
  for (const char* number : {"q 2", "q 3", "p 3", "p 4"})
    EXPECT_FALSE(sent(std::string("KESTREL.BATCH ") + number).counts_from_start) << number;
}

}  // namespace
}  // namespace kestrel::resp
