#include "server/ingest/inflight_batches.h"

#include <gmock/gmock.h>

#include "server/ingest/leader_inbox.h"
#include "server/ingest/recent_receipts.h"
#include "server/sequencer/admission_queue.h"
#include "server/sequencer/timing.h"

namespace kestrel::ingest {
namespace {

using namespace std::chrono_literals;
using Status = publishers::Receipt::Status;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr sequencer::OriginId kOrigin = 77;

class InflightBatchesTest : public testing::Test {
 protected:
  void submit(std::uint64_t stream = 1) { inflight.submit(stream, {.received = now}, nullptr, now, replies); }

  /// Applies empty versions that were made `apart`, taking `each` over each.
  void follow(int versions, Duration apart, Duration each, Epoch epoch = 1) {
    for (; versions > 0; --versions) {
      now += each;
      stamp += apart;
      inflight.applied({.lineage = 1, .epoch = epoch, .commit = {.version = ++version, .time = stamp}}, now,
                       replies);
    }
  }

  /// The next version, in which `tickets` commit.
  void apply(Epoch epoch, const std::vector<sequencer::Ticket>& tickets = {},
             sequencer::OriginId origin = kOrigin, const std::string& successor = "") {
    sequencer::Entry entry{
        .lineage = 1, .epoch = epoch, .successor = successor, .commit = {.version = ++version}};
    for (const sequencer::Ticket ticket : tickets) {
      entry.outcomes.push_back(
          {origin, ticket, {}, sequencer::encode_receipt({Status::kAcknowledged, "", version})});
    }
    inflight.applied(entry, now, replies);
  }

  std::vector<sequencer::Ticket> offered() {
    std::vector<sequencer::Ticket> tickets;
    for (const sequencer::Submission& next :
         inflight.take_request(now).value_or(sequencer::ForwardRequest()).submissions) {
      tickets.push_back(next.ticket);
    }
    return tickets;
  }

  std::vector<Status> answers() {
    inflight.expire(now, replies);
    std::vector<Status> statuses;
    for (const auto& reply : std::exchange(replies, {})) statuses.push_back(reply.second.status);
    return statuses;
  }

  InflightBatches inflight{kOrigin};
  InflightBatches::Replies replies;
  Instant now{1h};
  FeedTime stamp{1h};
  Version version = 0;
  Version reaired = 0;
};

TEST_F(InflightBatchesTest, ALateEntryOfAnEndedEpochLeavesHeldBatchesRefusable) {
  apply(1);
  submit(1);
  EXPECT_THAT(offered(), ElementsAre(1));
  now += 1s;
  submit(2);
  now += 1s;
  apply(1);
  inflight.epoch_ended();
  EXPECT_THAT(offered(), IsEmpty());
  now += sequencer::kHoldLimit;
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
  apply(2);  // Only this shows that the first batch is not in the log.
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
}

TEST_F(InflightBatchesTest, TheBroadcasterLetsNoNewConnectionPassOneThatHasEnded) {
  sequencer::AdmissionQueue queue;
  const auto forward = [&] {
    const Bytes bytes = sequencer::encode_forward_request(inflight.take_request(now).value());
    sequencer::ForwardRequest request = sequencer::decode_forward_request(bytes);
    request.arrived = now += 1ms;
    queue.add(std::move(request), now);
  };
  apply(1);
  for (int count = 0; count < 3; ++count) submit(1);
  forward();
  inflight.hurry(1);
  forward();
  submit(2);
  inflight.hurry(2);
  now += 1ms;
  submit(3);
  forward();
  std::vector<sequencer::Ticket> order;
  for (const sequencer::Waiting& batch : queue.take(
           SIZE_MAX, now, [](const auto&) { return true; }, [](const auto&) { return false; }))
    order.push_back(batch.submission.ticket);
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(inflight.take_request(now).value().ended, IsEmpty());
  EXPECT_FALSE(inflight.take_request(now));
}

TEST_F(InflightBatchesTest, TheNextBroadcasterIsToldOfAnEndToo) {
  apply(1);
  submit();
  inflight.hurry(1);
  offered();
  apply(2);
  EXPECT_THAT(inflight.take_request(now).value().ended, ElementsAre(1));
}

TEST_F(InflightBatchesTest, ABatchThatTwoBroadcastersFailedWithIsNotOfferedToAThird) {
  apply(1);
  submit();
  EXPECT_THAT(offered(), ElementsAre(1));
  apply(1, {}, kOrigin, "s2");  // A handover is no failure.
  apply(2);
  EXPECT_THAT(offered(), ElementsAre(1));
  apply(3);
  submit();
  EXPECT_THAT(offered(), ElementsAre(1, 2));
  apply(4);
  EXPECT_THAT(offered(), ElementsAre(2));
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
}

TEST_F(InflightBatchesTest, AcknowledgesOnlyWhatIsCommittedAndHeard) {
  apply(1);
  submit();
  EXPECT_THAT(offered(), ElementsAre(1));
  apply(1, {1}, kOrigin + 1);
  apply(1, {1});
  inflight.heard(1, {{{2, 0}}}, replies);
  inflight.heard(2, {{{9, 0}}}, replies);
  EXPECT_THAT(answers(), IsEmpty());
  inflight.heard(1, {{{3, 0}}}, replies);
  EXPECT_THAT(answers(), ElementsAre(Status::kAcknowledged));
}

TEST_F(InflightBatchesTest, WaitsForEachChannelThatTheBatchTouchesAndForNoOther) {
  apply(1);
  submit();
  ASSERT_THAT(offered(), ElementsAre(1));
  sequencer::Entry entry{.lineage = 1, .epoch = 1, .commit = {.version = 2}};
  entry.channels.resize(3);
  entry.outcomes.push_back({kOrigin, 1, {}, sequencer::encode_receipt({Status::kAcknowledged, "", 2})});
  entry.outcomes.back().channels = ChannelSet::only(1) | ChannelSet::only(2);
  inflight.applied(entry, now, replies);
  inflight.heard(1, {{{2}, {2}, {1}}}, replies);
  inflight.heard(1, {{{2}, {1}, {2}}}, replies);
  EXPECT_THAT(answers(), IsEmpty());
  inflight.heard(1, {{{1, 1}, {2}, {2}}}, replies);
  EXPECT_THAT(answers(), ElementsAre(Status::kAcknowledged));
}

TEST_F(InflightBatchesTest, ASteadyPublisherCannotShutOutALargeBatch) {
  apply(1);
  submit();
  const Command large{.key = "a", .fields = {{1, std::string(sequencer::kMostUncommittedWeight, 'a')}}};
  inflight.submit(2, {.commands = {large}}, nullptr, now, replies);
  EXPECT_THAT(answers(), IsEmpty());
  submit();
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
}

TEST_F(InflightBatchesTest, NeverAcknowledgesAReportThatWasGivenUp) {
  apply(1);
  submit();
  offered();
  apply(1, {1});
  inflight.heard(1, {{{9, 2}}}, replies);
  EXPECT_THAT(answers(), ElementsAre(Status::kUnknown));
}

TEST_F(InflightBatchesTest, ARepeatOfABatchThatWasGivenUpWaitsForItsPagesToAir) {
  const auto repeat = [&](sequencer::Ticket ticket) {
    apply(1);
    submit();
    offered();
    const Bytes first_receipt = sequencer::encode_receipt({Status::kAcknowledged, "", 1});
    inflight.applied(
        {.lineage = 1, .epoch = 1, .commit = {++version}, .outcomes = {{kOrigin, ticket, {}, first_receipt}}},
        now, replies);
    inflight.heard(1, {{{version, 1, reaired}}}, replies);
    return answers();
  };
  EXPECT_THAT(repeat(1), ElementsAre(Status::kUnknown));
  reaired = 1;
  EXPECT_THAT(repeat(2), ElementsAre(Status::kAcknowledged));
}

TEST_F(InflightBatchesTest, ANewBatchWaitsForThePagesOfReportsThatWereGivenUp) {
  apply(1);
  submit();
  offered();
  apply(1, {1});
  inflight.heard(1, {{{version, 1}}}, replies);
  EXPECT_THAT(answers(), ElementsAre(Status::kUnknown));
}

TEST_F(InflightBatchesTest, TheNextNumberIsNamedOnlyOnceThoseBeforeItHaveAired) {
  const auto after_hole = [&](sequencer::Ticket ticket) {
    apply(1);
    inflight.submit(1, {.sequence = {{"run", 9}}}, nullptr, now, replies);
    offered();
    const Bytes hole = sequencer::encode_receipt(sequencer::refusal(Status::kRejected, "the next one is 5"));
    inflight.applied(
        {.lineage = 1, .epoch = 1, .commit = {++version}, .outcomes = {{kOrigin, ticket, {}, hole}}}, now,
        replies);
    EXPECT_THAT(answers(), IsEmpty());
  };
  after_hole(1);
  inflight.heard(1, {{{version, 0}}}, replies);
  EXPECT_THAT(answers(), ElementsAre(Status::kRejected));
  after_hole(2);
  now += sequencer::kReceiptDeadline + 1ms;
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
}

TEST_F(InflightBatchesTest, ARepeatIsCalledCommittedOnlyOnceItsBatchHasAired) {
  const auto repeat = [&](sequencer::Ticket ticket) {
    apply(1);
    submit();
    offered();
    const Bytes too_old = sequencer::encode_receipt(sequencer::refusal(Status::kRejected, "", "COMMITTED"));
    inflight.applied(
        {.lineage = 1, .epoch = 1, .commit = {++version}, .outcomes = {{kOrigin, ticket, {}, too_old}}}, now,
        replies);
    EXPECT_THAT(answers(), IsEmpty());
    inflight.heard(1, {{{version, ticket == 1 ? 0U : 1U, reaired}}}, replies);
    return answers();
  };
  EXPECT_THAT(repeat(1), ElementsAre(Status::kRejected));
  EXPECT_THAT(repeat(2), ElementsAre(Status::kUnknown)) << "a report was given up";
  reaired = 1;
  EXPECT_THAT(repeat(3), ElementsAre(Status::kRejected));
}

TEST_F(InflightBatchesTest, OffersAgainInOrderWhatTheLastEpochDidNotCommit) {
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

TEST_F(InflightBatchesTest, SaysTryAgainOnlyOfWhatCannotCommit) {
  apply(1);
  submit();
  offered();
  submit();
  now += sequencer::kHoldLimit + 1ms;
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
  now += sequencer::kReceiptDeadline;
  EXPECT_THAT(answers(), ElementsAre(Status::kUnknown));
  EXPECT_EQ(inflight.size(), 0);
}

TEST_F(InflightBatchesTest, AHandoverFreesWhatWasOffered) {
  apply(1);
  submit();
  const sequencer::ForwardRequest request = inflight.take_request(now).value_or(sequencer::ForwardRequest());
  EXPECT_TRUE(inflight.awaits(request));
  apply(1, {}, kOrigin, "s2");
  EXPECT_FALSE(inflight.awaits(request));
  EXPECT_THAT(offered(), IsEmpty());
  now += sequencer::kHoldLimit + 1ms;
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
}

TEST_F(InflightBatchesTest, CannotTellWhatSkippedEntriesHeld) {
  apply(1);
  submit();
  offered();
  submit();
  inflight.abandon("catching up", replies);
  EXPECT_THAT(answers(), ElementsAre(Status::kUnknown, Status::kTryAgain));
}

TEST_F(InflightBatchesTest, RefusesAtOnceWhenFull) {
  for (std::size_t count = 0; count <= sequencer::kMostUnansweredBatches; ++count) submit();
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
}

TEST_F(InflightBatchesTest, NothingMoreOfAStreamIsOfferedAfterAnUnknownOutcome) {
  apply(1);
  submit();
  offered();
  now += sequencer::kReceiptDeadline;
  submit();
  submit(2);
  now += 1ms;
  EXPECT_THAT(answers(), ElementsAre(Status::kUnknown, Status::kTryAgain));
  apply(1);
  EXPECT_THAT(offered(), ElementsAre(3));
}

TEST_F(InflightBatchesTest, ABrokenStreamIsNotOfferedToTheNextEpoch) {
  apply(1);
  submit();
  offered();
  now += sequencer::kReceiptDeadline;
  apply(1);
  submit();
  offered();
  now += 1ms;
  apply(1);
  EXPECT_THAT(answers(), ElementsAre(Status::kUnknown));
  apply(2);
  EXPECT_THAT(offered(), IsEmpty());
}

TEST_F(InflightBatchesTest, TheWritesOfAnEndedConnectionDoNotWaitOutATakeover) {
  apply(1);
  submit(1);
  submit(2);
  inflight.hurry(1);
  EXPECT_THAT(offered(), ElementsAre(1, 2));
  now += 1s;
  apply(2);
  EXPECT_THAT(offered(), ElementsAre(2));
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain));
}

TEST_F(InflightBatchesTest, WhatWaitedWhileVersionsWereMissedIsNeverOfferedAgain) {
  follow(10, 25ms, 25ms);
  submit();
  offered();
  now += 2s;
  submit();
  follow(70, 25ms, 1ms);
  follow(10, 25ms, 1ms, 2);
  EXPECT_EQ(inflight.lapses(), 1);
  submit();
  EXPECT_THAT(offered(), ElementsAre(3));
  EXPECT_THAT(answers(), ElementsAre(Status::kTryAgain, Status::kTryAgain));
}

TEST_F(InflightBatchesTest, APauseOfTheWholeFeedOrAStepOfItsClockIsNoLapse) {
  follow(1000, 25ms, 25ms);
  submit();
  follow(1, 3s, 3s, 2);
  follow(1, 1h, 25ms, 2);
  EXPECT_THAT(offered(), ElementsAre(1));
  EXPECT_EQ(inflight.lapses(), 0);
}

TEST(RecentReceipts, MeasuresThePaceAndSinceWhenItHasBeenSteady) {
  RecentReceipts recent;
  Instant now(std::chrono::hours(1));
  const auto run = [&](int seconds, std::size_t commands) {
    for (int step = 0; step < 8 * seconds; ++step, now += std::chrono::milliseconds(125)) {
      recent.add({.status = publishers::Receipt::Status::kAcknowledged,
                  .results = std::vector<CommandResult>(commands)});
      recent.advance(now);
    }
  };
  run(3, 100);
  EXPECT_EQ(recent.pace().commands_per_second, 800);
  EXPECT_EQ(recent.pace().steady_since, now - std::chrono::seconds(3));
  run(1, 0);
  EXPECT_EQ(recent.pace().steady_since, Instant::max());
  run(1, 100);
  EXPECT_EQ(recent.pace().steady_since, now - std::chrono::seconds(1));
}

TEST(LeaderInbox, AddsUpTheRealGapsOfTheVersionsThatARequestMissed) {
  LeaderInbox inbox;
  for (Version version = 1; version <= 1000; ++version) inbox.began(version, version <= 900 ? 25ms : 2ms);
  EXPECT_EQ(inbox.time_since(1000), 0ms);
  EXPECT_EQ(inbox.time_since(898), 250ms);
  EXPECT_GT(inbox.time_since(1), kOnAirDeadline - 25ms);
}

TEST(ReplayMeter, SeesAPauseHoweverSlowlyItsVersionsAreReplayed) {
  constexpr Duration kStep = std::chrono::milliseconds(25);
  ReplayMeter meter;
  FeedTime stamp(std::chrono::hours(1000));
  Instant now(std::chrono::hours(1));
  ASSERT_FALSE(meter.replays(stamp, now));
  now += 140 * kStep;
  int lapses = 0;
  for (int version = 0; version < 400; ++version)
    lapses += meter.replays(stamp += kStep, now += kStep * 2 / 3) ? 1 : 0;
  EXPECT_EQ(lapses, 3);
}

}  // namespace
}  // namespace kestrel::ingest
