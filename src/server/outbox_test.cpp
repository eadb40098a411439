#include "server/outbox.h"

#include <gmock/gmock.h>

#include "server/timing.h"

namespace kestrel::server {
namespace {

using namespace std::chrono_literals;
using Status = Receipt::Status;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr OriginId kOrigin = 77;

class OutboxTest : public testing::Test {
 protected:
  void submit() { outbox.submit(1, {}, nullptr, now, replies); }

  /// The next version, in which `tickets` commit.
  void apply(Epoch epoch, const std::vector<Ticket>& tickets = {}, OriginId origin = kOrigin,
             const std::string& successor = "") {
    Entry entry{.lineage = 1, .epoch = epoch, .successor = successor, .commit = {.version = ++version}};
    for (const Ticket ticket : tickets) {
      entry.outcomes.push_back({origin, ticket, {}, encode_receipt({Status::kAcknowledged, "", version})});
    }
    outbox.applied(entry, now, replies);
  }

  std::vector<Ticket> offered() {
    std::vector<Ticket> tickets;
    for (const Submission& next : outbox.take_parcel(now).value_or(Parcel()).submissions) {
      tickets.push_back(next.ticket);
    }
    return tickets;
  }

  std::vector<Status> answers() {
    outbox.expire(now, replies);
    std::vector<Status> statuses;
    for (const auto& reply : std::exchange(replies, {})) statuses.push_back(reply.second.status);
    return statuses;
  }

  Outbox outbox{kOrigin};
  Outbox::Replies replies;
  Instant now{1h};
  Version version = 0;
};

TEST_F(OutboxTest, AcknowledgesOnlyWhatIsCommittedAndHeard) {
  apply(1);
  submit();
  EXPECT_THAT(offered(), ElementsAre(1));
  apply(1, {1}, kOrigin + 1);
  apply(1, {1});
  outbox.heard(1, {2, 0}, now, replies);
  outbox.heard(2, {9, 0}, now, replies);
  EXPECT_THAT(answers(), IsEmpty());
  outbox.heard(1, {3, 0}, now, replies);
  EXPECT_THAT(answers(), ElementsAre(Status::kAcknowledged));
}

TEST_F(OutboxTest, NeverAcknowledgesAReportThatWasGivenUp) {
  apply(1);
  submit();
  offered();
  apply(1, {1});
  outbox.heard(1, {9, 2}, now, replies);
  EXPECT_THAT(answers(), ElementsAre(Status::kUnknown));
}

TEST_F(OutboxTest, ARepeatOfABatchThatWasGivenUpWaitsForItsPagesToAir) {
  const auto repeat = [&](Ticket ticket) {
    apply(1);
    submit();
    offered();
    const Bytes first_receipt = encode_receipt({Status::kAcknowledged, "", 1});
    outbox.applied(
        {.lineage = 1, .epoch = 1, .commit = {++version}, .outcomes = {{kOrigin, ticket, {}, first_receipt}}},
        now, replies);
    outbox.heard(1, {version, 1}, now, replies);
    return answers();
  };
  EXPECT_THAT(repeat(1), ElementsAre(Status::kUnknown));
  now += kGivenUpQuarantine;
  EXPECT_THAT(repeat(2), ElementsAre(Status::kAcknowledged));
}

TEST_F(OutboxTest, OffersAgainInOrderWhatTheLastEpochDidNotCommit) {
  apply(1);
  for (int count = 0; count < 3; ++count) submit();
  EXPECT_THAT(offered(), ElementsAre(1, 2, 3));
  EXPECT_THAT(offered(), IsEmpty());
  apply(1, {1});
  now += 400ms;
  submit();
  EXPECT_THAT(offered(), IsEmpty()) << "the log stands still";
  apply(2);
  EXPECT_THAT(offered(), ElementsAre(2, 3, 4));
  EXPECT_THAT(answers(), IsEmpty());
}

TEST_F(OutboxTest, SaysTryAgainOnlyOfWhatCannotCommit) {
  apply(1);
  submit();
  offered();
  submit();
  now += kHoldLimit + 1ms;
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
  now += kReceiptDeadline;
  EXPECT_THAT(answers(), ElementsAre(Status::kUnknown));
  EXPECT_EQ(outbox.size(), 0);
}

TEST_F(OutboxTest, AHandoverFreesWhatWasOffered) {
  apply(1);
  submit();
  const Parcel parcel = outbox.take_parcel(now).value_or(Parcel());
  EXPECT_TRUE(outbox.awaits(parcel));
  apply(1, {}, kOrigin, "s2");
  EXPECT_FALSE(outbox.awaits(parcel));
  EXPECT_THAT(offered(), IsEmpty());
  now += kHoldLimit + 1ms;
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
}

TEST_F(OutboxTest, CannotTellWhatSkippedEntriesHeld) {
  apply(1);
  submit();
  offered();
  submit();
  outbox.abandon("catching up", replies);
  EXPECT_THAT(answers(), ElementsAre(Status::kUnknown, Status::kTryAgain));
}

TEST_F(OutboxTest, RefusesAtOnceWhenFull) {
  for (std::size_t count = 0; count <= Outbox::kMostBatches; ++count) submit();
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
}

}  // namespace
}  // namespace kestrel::server
