// Only the log creates a run, and a batch of any other is never taken for new.
#include <gmock/gmock.h>

#include "server/sequencer/sequencer.h"
#include "server/sequencer/server_state.h"
#include "server/store/test_support.h"

namespace kestrel::sequencer {
namespace {

using testing::ElementsAre;

Batch bid_in(const std::string& run, std::uint64_t sequence, std::int64_t bid) {
  return {.sequence = {{run, sequence}},
          .commands = {store_testing::set_bid("A", bid)},
          .digest = static_cast<BatchDigest>(bid)};
}

class Runs : public testing::Test {
 protected:
  /// They make one version. Gives "OK", or the first word of the error, for each that it decides.
  std::vector<std::string> commit(const std::vector<Batch>& batches) {
    ForwardRequest request{.epoch = 1, .origin = origin};
    for (const Batch& batch : batches)
      request.submissions.push_back({origin, ++ticket, 1, std::make_shared<Batch>(batch)});
    sequencer.add(decode_forward_request(encode_forward_request(request)), now);
    Proposal proposal = sequencer.proposal(store, state.retries, admission, now);
    store.apply(proposal.decoded[0]);
    entry = decode_entry(encode_entry({.outcomes = std::move(proposal).outcomes_at(store.version())}));
    state.apply(entry);
    std::vector<std::string> words;
    for (const Outcome& outcome : entry.outcomes) {
      const publishers::Receipt receipt = decode_receipt(outcome.receipt);
      const bool acknowledged = receipt.status == publishers::Receipt::Status::kAcknowledged;
      words.push_back(acknowledged ? "OK" : receipt.code.empty() ? "ERR" : receipt.code);
    }
    return words;
  }

  std::string open() {
    commit({{.opens_run = true}});
    return entry.outcomes.at(0).remember.value().run.id;
  }

  /// As a feed of 0.4.0 left it. Each batch's bid was its number.
  void store_name(std::uint64_t last) {
    for (std::uint64_t sequence = 0; sequence <= last; ++sequence) {
      state.retries.remember(
          {{kAnonymous, "name"}, sequence, sequence, true},
          encode_receipt({.status = publishers::Receipt::Status::kAcknowledged, .version = 1}));
    }
    commit({{.commands = {store_testing::set_bid("A", 99)}}});
  }

  Value bid() { return store.row(store.find("A").value()).at(store_testing::kBid); }

  store::Store store = store_testing::loaded_store(2);
  ServerState state;
  Sequencer sequencer;
  Admission admission{10'000'000, 10'000'000};
  Instant now;
  Entry entry;
  OriginId origin = 1;
  Ticket ticket = 0;
};

TEST_F(Runs, APublisherThatStartsAgainHasTheSameBatchApplied) {
  commit({bid_in(open(), 1, 10), {.commands = {store_testing::set_bid("A", 20)}}});
  EXPECT_THAT(commit({bid_in(open(), 1, 10)}), ElementsAre("OK"));
  EXPECT_EQ(bid(), Value(10));
}

TEST_F(Runs, AnIdThatWasNeverIssuedIsNotTakenForNew) {
  EXPECT_THAT(commit({bid_in("mine", 0, 1), bid_in("mine", 1, 1), bid_in("mine", 2, 1)}),
              ElementsAre("NORUN", "NORUN", "NORUN"));
  EXPECT_THAT(decode_receipt(entry.outcomes[1].receipt).reason, testing::HasSubstr("send KESTREL.OPEN"));
  EXPECT_FALSE(store.find("A"));
}

TEST_F(Runs, AreNumberedFromOne) {
  const std::string run = open();
  EXPECT_THAT(commit({bid_in(run, 0, 5), bid_in(run, 2, 6), bid_in(run, 1, 7), bid_in(run, 0, 8)}),
              ElementsAre("ERR", "ERR", "OK", "ERR"));
  EXPECT_EQ(bid(), Value(7));
}

TEST_F(Runs, BelongToAPublishersIdWhateverItsName) {
  Batch batch = bid_in(open(), 1, 10);
  commit({batch, {.commands = {store_testing::set_bid("A", 20)}}});
  batch.publisher = "renamed";
  EXPECT_THAT(commit({batch}), ElementsAre("OK"));
  batch.publisher_id = 7;
  EXPECT_THAT(commit({batch}), ElementsAre("NORUN"));
  EXPECT_EQ(bid(), Value(20));
}

TEST_F(Runs, ARetryInAForgottenRunAppliesNothing) {
  const Batch batch = bid_in(open(), 1, 10);
  commit({batch, {.commands = {store_testing::set_bid("A", 20)}}});
  for (std::size_t run = 0; run < RetryTable::kMostRuns; ++run)
    state.retries.remember({{kAnonymous, std::to_string(run)}, 1}, {});
  EXPECT_THAT(commit({batch}), ElementsAre("NORUN"));
  EXPECT_EQ(bid(), Value(20));
}

TEST_F(Runs, NoIdComesAgainWhenTheSameVersionIsMadeFromACopy) {
  const store::Store copy = store;
  const std::string lost = open();
  store = copy;
  state = {};
  ticket = 0;
  ++origin;
  EXPECT_NE(open(), lost);
  EXPECT_THAT(commit({bid_in(lost, 1, 10)}), ElementsAre("NORUN"));
}

TEST_F(Runs, OneVersionOpensOnlyASmallPartOfTheTable) {
  const std::size_t opened = commit(std::vector<Batch>(RetryTable::kMostRuns, {.opens_run = true})).size();
  EXPECT_GT(opened, 100);
  EXPECT_LE(opened, RetryTable::kMostRuns / 16);
  EXPECT_EQ(state.retries.size(), opened);
}

TEST_F(Runs, AStoredNameGoesOnUpwardsAndItsLaterNumbersApplyOnce) {
  store_name(3);
  commit({{.commands = {store_testing::set_bid("A", 3)}}});
  EXPECT_THAT(commit({bid_in("name", 3, 3), bid_in("name", 3, 30)}), ElementsAre("OK", "CONFLICT"));
  EXPECT_EQ(decode_receipt(entry.outcomes[0].receipt).version, 1);
  EXPECT_EQ(bid(), Value(3));
  EXPECT_THAT(commit({bid_in("name", 4, 4), bid_in("name", 5, 5), bid_in("name", 4, 4)}),
              ElementsAre("OK", "OK", "OK"));
  EXPECT_EQ(bid(), Value(5));
  EXPECT_TRUE(entry.outcomes[0].remember.value().self_chosen);
}

TEST_F(Runs, APublisherThatStartsAgainUnderAStoredNameGetsNoReceipt) {
  store_name(3);
  std::vector<Batch> again;
  for (const int sequence : {0, 1, 2, 3}) {
    again.push_back(bid_in("name", sequence, sequence));
    again.back().counts_from_start = sequence > 1;
  }
  EXPECT_THAT(commit(again), ElementsAre("NORUN", "NORUN", "NORUN", "NORUN"));
  EXPECT_EQ(bid(), Value(99));
}

TEST_F(Runs, NorDoesOneThatHasCountedUpToAValueThatStands) {
  store_name(3);
  commit({{.commands = {store_testing::set_bid("A", 3)}}});
  Batch third = bid_in("name", 3, 3);
  third.counts_from_start = true;
  EXPECT_THAT(commit({third}), ElementsAre("NORUN"));
}

TEST_F(Runs, NorDoesOneWhoseSecondBatchComesFirstOnAnotherConnection) {
  store_name(3);
  EXPECT_THAT(commit({bid_in("name", 2, 2)}), ElementsAre("NORUN"));
  EXPECT_EQ(bid(), Value(99));
}

TEST_F(Runs, OtherCommandsAreNeverCalledCommittedHoweverOldTheirNumber) {
  constexpr std::int64_t kLast = RetryTable::kMostReceiptsInRun + RetryTable::kMostDigests + 10;
  constexpr std::int64_t kWithoutReceipt = 100'000;
  const std::string run = open();
  commit({bid_in(run, 1, 1)});
  for (std::uint64_t sequence = 2; sequence <= kLast; ++sequence)
    state.retries.remember({{kAnonymous, run}, sequence, sequence}, {});
  state = decode_server_state(encode_server_state(state));
  EXPECT_THAT(commit({bid_in(run, kWithoutReceipt, kWithoutReceipt), bid_in(run, kWithoutReceipt, 7),
                      bid_in(run, 1, 1), bid_in(run, 1, 7)}),
              ElementsAre("COMMITTED", "CONFLICT", "COMMITTED", "NORUN"));
  EXPECT_THAT(commit({bid_in(run, kLast + 1, 8)}), ElementsAre("OK"));
}

TEST_F(Runs, AStoredNameEndsAtItsRestartWhateverConnectionFollows) {
  Batch spoilt = bid_in("name", 1, 1);
  spoilt.spoilt = true;
  for (const Batch& first : {bid_in("name", 0, 0), bid_in("name", 1, 1), bid_in("name", 1, 7), spoilt}) {
    store_name(3);
    EXPECT_THAT(commit({first}), ElementsAre("NORUN"));
    EXPECT_THAT(commit({bid_in("name", 2, 2), bid_in("name", 4, 4)}), ElementsAre("NORUN", "NORUN"));
    EXPECT_EQ(bid(), Value(99));
  }
}

TEST_F(Runs, AStoredNameEndsAlsoWhilePublishingIsClosed) {
  store_name(3);
  admission.closed = "closed";
  commit({bid_in("name", 1, 1)});
  now += std::chrono::minutes(1);
  EXPECT_THAT(commit({}), ElementsAre("NORUN"));
  EXPECT_EQ(state.retries.size(), 0);
}

TEST_F(Runs, ABatchThatCommitsBesideTheEndOfItsNameDoesNotBringItBack) {
  store_name(3);
  const std::string other = open();
  EXPECT_THAT(commit({bid_in("name", 1, 1), bid_in("name", 4, 4)}), ElementsAre("NORUN", "OK"));
  EXPECT_THAT(commit({bid_in("name", 4, 4), bid_in(other, 1, 5)}), ElementsAre("NORUN", "OK"));
  EXPECT_EQ(state.retries.size(), 1);
}

TEST_F(Runs, NumberOneOfAStoredNameIsAcknowledgedOnlyAsItApplies) {
  store_name(0);
  EXPECT_THAT(commit({bid_in("name", 1, 1), bid_in("name", 1, 1)}), ElementsAre("OK", "NORUN"));
  EXPECT_EQ(bid(), Value(1));
}

}  // namespace
}  // namespace kestrel::sequencer
