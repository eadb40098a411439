#include "lab/bench/publisher/unacknowledged_batches.h"

#include <gmock/gmock.h>

#include <regex>

namespace kestrel::lab::publisher {
namespace {

using namespace std::chrono_literals;
using Outcome = recording::BatchEnded::Outcome;
using testing::ElementsAre;

class OutboxTest : public testing::Test {
 protected:
  void add(const std::string& name) { outbox.add({.due = time}, "<" + name + ">", 0); }

  /// Such as "1a 2b": each batch's sequence number and name.
  std::string sent() {
    const std::string text = outbox.take_unsent(time);
    const std::regex batch("([0-9]+)\r\n<(.)>");
    std::string list;
    for (std::sregex_iterator found(text.begin(), text.end(), batch); found != std::sregex_iterator();
         ++found) {
      list += (list.empty() ? "" : " ") + found->str(1) + found->str(2);
    }
    return list;
  }

  void reply(std::string_view error = "") {
    while (!outbox.next_reply_ends_batch()) {
    }
    error.empty() ? outbox.acknowledged(1, 0, time) : outbox.refused(error, error != "TRYAGAIN");
  }

  recording::Time time{1s};
  std::vector<Outcome> outcomes;
  UnacknowledgedBatches outbox{
      [this](const recording::BatchEnded& batch) { outcomes.push_back(batch.outcome); }};
};

TEST_F(OutboxTest, SendsAYoungRefusedBatchAgain) {
  add("a");
  add("b");
  EXPECT_EQ(sent(), "1a 2b");
  reply();
  reply("TRYAGAIN");
  add("c");
  EXPECT_EQ(sent(), "");
  ASSERT_TRUE(outbox.stalled());
  outbox.rewind(time, true);
  EXPECT_EQ(sent(), "2b 3c");
}

TEST_F(OutboxTest, GivesUpAnOldRefusedBatchAndClosesTheHole) {
  add("a");
  time += 5s;
  add("b");
  EXPECT_EQ(sent(), "1a 2b");
  reply("TRYAGAIN");
  reply("ERR a hole");
  outbox.rewind(time, true);
  EXPECT_EQ(sent(), "1b");
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kGivenUp));
}

TEST_F(OutboxTest, NeverReusesTheNumberOfABatchThatMayHaveCommitted) {
  add("a");
  EXPECT_EQ(sent(), "1a");
  outbox.rewind(time += 5s, true);
  add("b");
  EXPECT_EQ(sent(), "1a 2b");
  reply("TRYAGAIN");
  reply("TRYAGAIN");
  outbox.rewind(time += 5s, true);
  outbox.abandon(time);
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kGivenUp, Outcome::kUnknown));  // b, then a.
}

TEST_F(OutboxTest, GivesUpOldBatchesBehindOneInDoubt) {
  add("a");
  EXPECT_EQ(sent(), "1a");
  outbox.rewind(time, true);
  add("b");
  time += 5s;
  add("c");
  EXPECT_EQ(sent(), "1a 2b 3c");
  for (int batch = 0; batch < 3; ++batch) reply("TRYAGAIN");
  outbox.rewind(time, true);
  EXPECT_EQ(sent(), "1a 2c");
}

TEST_F(OutboxTest, GivesUpABadBatchAtOnce) {
  add("a");
  add("b");
  EXPECT_EQ(sent(), "1a 2b");
  reply("EXECABORT");
  reply("ERR a hole");
  outbox.rewind(time, true);
  EXPECT_EQ(sent(), "1b");
}

}  // namespace
}  // namespace kestrel::lab::publisher
