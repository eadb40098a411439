#include "server/sequencer/late_zeros.h"

#include <gtest/gtest.h>

#include <random>

#include "expected_failure.h"
#include "server/sequencer/sequencer.h"
#include "server/store/test_support.h"

namespace kestrel::sequencer {
namespace {

using namespace store_testing;
using Status = resp::Receipt::Status;

Batch numbered(std::uint64_t sequence, std::vector<Command> commands) {
  return {.sequence = {{"run", sequence}}, .commands = std::move(commands)};
}

struct Feed {
  /// They make one version.
  std::vector<resp::Receipt> commit(const std::vector<Batch>& batches) {
    ForwardRequest request{.epoch = 1, .origin = 1, .made = now, .arrived = now};
    for (Batch batch : batches) {
      batch.received = batch.open_until = now - held_up;
      request.submissions.push_back({1, ++ticket, 1, std::make_shared<Batch>(batch), weight_of(batch)});
    }
    sequencer->add(std::move(request), now);
    Proposal proposal = sequencer->proposal(store, retries, {100'000, 100'000}, now);
    store.apply(proposal.decoded);
    std::vector<resp::Receipt> receipts;
    for (const Outcome& outcome : std::move(proposal).outcomes_at(store.version())) {
      if (outcome.remember) retries.remember(*outcome.remember, outcome.receipt);
      receipts.push_back(decode_receipt(outcome.receipt));
    }
    return receipts;
  }

  [[nodiscard]] Row row(const std::string& key) const {
    const std::optional<RecordId> id = store.find(key);
    return id ? store.row(*id) : Row();
  }

  store::Store store = loaded_store(2);
  RetryTable retries;
  std::unique_ptr<Sequencer> sequencer = std::make_unique<Sequencer>();
  Instant now{std::chrono::hours(1)};
  Duration held_up{};  ///< At the batches' server.
  Ticket ticket = 0;
};

Batch random_batch(std::uint64_t sequence, std::mt19937& random) {
  Batch batch = numbered(sequence, {});
  for (auto left = 1 + random() % 3; left > 0; --left) {
    Command command{static_cast<Command::Kind>(random() % 3), numbered_key(random() % 3)};
    const Value value = command.kind == Command::Kind::kSet ? Value(std::int64_t(random())) : Value();
    const auto chosen = command.kind == Command::Kind::kDelete ? 0 : 1 + random() % 3;
    for (const FieldIndex field : {kBid, kAsk}) {
      if ((chosen & field) != 0) command.fields.emplace_back(field, value);
    }
    batch.commands.push_back(std::move(command));
  }
  return batch;
}

TEST(LateZero, DelistsARecordThatItWouldHaveLeftEmpty) {
  expect_failure("listed and empty", [] {
    const Batch zero =
        numbered(0, {{Command::Kind::kSet, "new", {{kBid, Value()}, {kAsk, std::int64_t{1}}}}});
    const Batch one = numbered(1, {{Command::Kind::kClear, "new", {{kAsk, Value()}}}});
    Feed in_order;
    in_order.commit({zero, one});
    Feed late;
    late.commit({one, zero});
    EXPECT_EQ(late.row("new"), in_order.row("new")) << "listed and empty";
  });
}

/// A run writes A as number 1, and so much later another run writes it as number 0 of the same name.
void expect_second_run_applied_or_refused(Duration later) {
  Feed feed;
  feed.commit({numbered(1, {set_bid("A", 1)})});
  feed.now += later;
  const bool acknowledged =
      feed.commit({numbered(0, {set_bid("A", 2)})}).at(0).status == Status::kAcknowledged;
  EXPECT_TRUE(!acknowledged || feed.row("A")[kBid] == Value(std::int64_t{2})) << "acknowledged and dropped";
}

TEST(LateZero, IsNotTakenFromALaterRunUnderTheSameName) {
  expect_second_run_applied_or_refused(std::chrono::seconds(61));
}

TEST(LateZero, IsNotTakenFromARunThatFollowsAtOnceUnderTheSameName) {
  expect_second_run_applied_or_refused(std::chrono::seconds(1));
}

/// Number 1 writes A. A second later the broadcaster gets a 0 that writes `key`, and C.
Status status_of_zero(const std::string& key, Duration held_up) {
  Feed feed;
  feed.commit({numbered(1, {set_bid("A", 1)})});
  feed.now += std::chrono::seconds(1);
  feed.held_up = held_up;
  const Status status = feed.commit({numbered(0, {set_bid(key, 0), set_bid("C", 0)})}).at(0).status;
  EXPECT_EQ(feed.row("A").at(kBid), Value(1));
  EXPECT_EQ(feed.row("C").empty(), status != Status::kAcknowledged);
  return status;
}

TEST(LateZero, CommitsIfItWasSentBeforeTheReplyToOneOrSharesNoFieldWithIt) {
  EXPECT_EQ(status_of_zero("A", std::chrono::milliseconds(1100)), Status::kAcknowledged);
  EXPECT_EQ(status_of_zero("B", {}), Status::kAcknowledged);
}

/// The batches make two versions, `apart` in time. Those of the second were `held_up` at their server.
void expect_records_as_if_zero_had_come_first(Duration apart, Duration held_up) {
  for (unsigned seed = 0; seed < 1000; ++seed) {
    std::mt19937 random(seed);
    std::vector<Batch> batches;
    while (batches.size() < 4) batches.push_back(random_batch(batches.size(), random));
    Feed in_order;
    in_order.commit(batches);

    Feed late;
    std::rotate(batches.begin(), batches.begin() + 1, batches.begin() + 2 + seed % 3);
    const auto cut = batches.begin() + seed / 3 % 4;
    for (const auto& version : {std::vector(batches.begin(), cut), std::vector(cut, batches.end())}) {
      for (const resp::Receipt& receipt : late.commit(version))
        ASSERT_EQ(receipt.status, Status::kAcknowledged) << seed << ": " << receipt.reason;
      late.now += apart;
      late.held_up = held_up;
    }
    for (std::size_t key = 0; key < 3; ++key)
      ASSERT_EQ(late.row(numbered_key(key)), in_order.row(numbered_key(key))) << seed;
  }
}

TEST(LateZero, LeavesTheRecordsAsIfItHadComeFirst) {
  expect_records_as_if_zero_had_come_first({}, {});
  expect_records_as_if_zero_had_come_first(std::chrono::milliseconds(25), std::chrono::milliseconds(30));
}

// The servers see the same of it as of a later run's 0, which must not lose its writes.
TEST(LateZero, CommitsThoughItSharesAFieldAndReachedItsServerAfterOne) {
  expect_failure("was not applied",
                 [] { expect_records_as_if_zero_had_come_first(std::chrono::milliseconds(25), {}); });
}

TEST(LateZero, AppliesOnceAndSoDoTheOthersAfterATakeover) {
  Feed feed;
  const resp::Receipt one = feed.commit({numbered(1, {set_bid("A", 1)})}).at(0);
  const resp::Receipt zero = feed.commit({numbered(0, {set_bid("B", 0)})}).at(0);
  Bytes saved;
  Writer out(saved);
  feed.retries.write(out);
  Reader in(saved);
  feed.retries = RetryTable::read(in);
  feed.sequencer = std::make_unique<Sequencer>();

  const auto again =
      feed.commit({numbered(0, {set_bid("B", 9)}), numbered(1, {set_bid("A", 9)}), numbered(2, {})});
  EXPECT_EQ(again.at(0).version, zero.version);
  EXPECT_EQ(again.at(1).version, one.version);
  EXPECT_EQ(again.at(2).status, Status::kAcknowledged);
  EXPECT_EQ(feed.row("A").at(kBid), Value(1));
  EXPECT_EQ(feed.row("B").at(kBid), Value(0));
}

TEST(LateZero, ItsDeletionCountsOneKey) {
  Feed feed;
  feed.commit({numbered(1, {{.key = numbered_key(0), .fields = {{kAsk, 1}}}})});
  feed.now += std::chrono::milliseconds(25);
  feed.held_up = std::chrono::milliseconds(30);
  EXPECT_EQ(feed.commit({numbered(0, {delete_key(numbered_key(0))})}).at(0).results.at(0).count, 1);
}

TEST(LateZero, UndoesNothingThatAnEarlierBroadcasterCommitted) {
  Feed feed;
  feed.commit({numbered(1, {set_bid("A", 1)})});
  feed.sequencer = std::make_unique<Sequencer>();
  feed.commit({numbered(2, {set_bid("B", 2)})});
  feed.commit({numbered(0, {set_bid("A", 0)})});
  EXPECT_EQ(feed.row("A").at(kBid), Value(1));
}

TEST(LateZero, CommitsThoughTheBroadcasterHasChangedSinceNumberOne) {
  Feed feed;
  feed.commit({numbered(1, {set_bid("A", 1)})});
  feed.sequencer = std::make_unique<Sequencer>();
  expect_failure("was not applied",
                 [&] { EXPECT_EQ(feed.commit({numbered(0, {set_bid("B", 0)})}).at(0).reason, ""); });
}

TEST(LateZero, TheSeriesThatAreTooWideAndThenTheOldestAreDropped) {
  const auto wide = [](std::size_t keys) {
    Batch batch = numbered(1, {});
    while (batch.commands.size() < keys)
      batch.commands.push_back(delete_key(numbered_key(batch.commands.size())));
    return batch;
  };
  LateZeros zeros;
  zeros.committed("oldest", wide(1));
  zeros.committed("too wide", wide(LateZeros::kMostKeysOfSeries + 1));
  EXPECT_EQ(zeros.written_from_one("too wide"), nullptr);
  EXPECT_NE(zeros.written_from_one("oldest"), nullptr);
  const Batch widest = wide(LateZeros::kMostKeysOfSeries);
  for (const char* series : {"a", "b", "c", "d"}) zeros.committed(series, widest);
  EXPECT_EQ(zeros.written_from_one("oldest"), nullptr);
  EXPECT_NE(zeros.written_from_one("b"), nullptr);
}

}  // namespace
}  // namespace kestrel::sequencer
