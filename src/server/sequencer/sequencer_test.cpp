#include "server/sequencer/sequencer.h"

#include <gmock/gmock.h>

#include <random>

#include "base/os/thread_pool.h"
#include "format/report_codec/section_codec.h"
#include "server/sequencer/timing.h"
#include "server/store/store_builder.h"
#include "server/store/test_support.h"

namespace kestrel::sequencer {
namespace {

using namespace std::chrono_literals;
using namespace store_testing;
using Status = publishers::Receipt::Status;
using testing::HasSubstr;

/// Its bid serves as its digest.
Batch digested(std::uint64_t sequence, std::int64_t bid, BatchDigest before = 0) {
  return {.sequence = {{"run", sequence}},
          .commands = {set_bid("A", bid)},
          .digest = static_cast<BatchDigest>(bid),
          .digest_before = before};
}

class SequencerTest : public testing::Test {
 protected:
  SequencerTest() { retries.remember({{kAnonymous, "run"}}, {}); }

  Ticket submit(Batch batch) {
    const std::size_t weight = weight_of(batch);
    sequencer.add({.epoch = 1,
                   .submissions = {{1, ++last_ticket, 1, std::make_shared<Batch>(std::move(batch)), weight}},
                   .origin = 1},
                  now);
    return last_ticket;
  }

  Ticket submit_numbered(std::uint64_t sequence, std::int64_t bid) {
    return submit({"", {{"run", sequence}}, {set_bid("A", bid)}});
  }

  /// Does not compress.
  Batch noise(const std::string& publisher, std::size_t records) {
    Batch batch{publisher};
    while (batch.commands.size() < records) {
      const auto bid = static_cast<std::int64_t>(random());
      batch.commands.push_back(set_bid(numbered_key(random() % 5000), bid));
    }
    return batch;
  }

  /// Commits one version, as a state machine would. Gives the size of its changes.
  std::size_t commit() {
    Proposal proposal = sequencer.proposal(store, retries, admission, now);
    Changes changes;
    report_codec::decode_report(store.schema(), proposal.changes[0], changes);
    store.apply(changes);
    const std::size_t size = proposal.changes[0].size();
    for (const Outcome& outcome : std::move(proposal).outcomes_at(store.version())) {
      if (outcome.remember) retries.remember(*outcome.remember, outcome.receipt);
      EXPECT_TRUE(receipts.emplace(outcome.ticket, decode_receipt(outcome.receipt)).second);
    }
    now += 25ms;
    return size;
  }

  Value bid() { return store.row(store.find("A").value_or(0)).at(kBid); }

  store::Store store = loaded_store(5000);
  RetryTable retries;
  Sequencer sequencer;
  Admission admission{100'000, 100'000};
  Instant now{1h};
  Ticket last_ticket = 0;
  std::map<Ticket, publishers::Receipt> receipts;
  std::mt19937_64 random{1};  // NOLINT(cert-msc*): a test must repeat
};

TEST_F(SequencerTest, ARepeatedSequenceGetsItsFirstReceiptAndAppliesNothing) {
  submit_numbered(1, 10);
  const Ticket first = submit_numbered(2, 20);
  const Ticket same_version = submit_numbered(2, 98);
  commit();
  const Ticket later_version = submit_numbered(2, 99);
  commit();
  EXPECT_EQ(bid(), Value(20));
  for (const Ticket ticket : {first, same_version, later_version}) {
    const publishers::Receipt& receipt = receipts.at(ticket);
    EXPECT_EQ(std::tuple(receipt.status, receipt.version, receipt.position),
              std::tuple(Status::kAcknowledged, 1, 1));
  }
}

TEST_F(SequencerTest, BatchesBehindAHoleLeaveTheOthersToBePlannedTogether) {
  std::vector<std::size_t> shared;
  sequencer = Sequencer([&](std::size_t count, const std::function<void(std::size_t)>& task) {
    shared.push_back(count);
    one_by_one(count, task);
  });
  constexpr std::uint64_t kBatches = 37;
  std::vector<std::pair<Ticket, Ticket>> tickets;
  for (std::uint64_t number = 1; number <= kBatches; ++number) {
    Batch batch = noise("", 100);
    batch.sequence = {{"run", number}};
    batch.commands.push_back(set_bid("A", static_cast<std::int64_t>(number)));
    const Ticket taken = submit(batch);
    tickets.emplace_back(taken, submit_numbered(number + 2, -1));
  }
  commit();
  EXPECT_THAT(shared, testing::Contains(kBatches));
  EXPECT_EQ(bid(), Value(std::int64_t{kBatches}));
  for (std::uint32_t position = 0; const auto& [taken, behind_hole] : tickets) {
    EXPECT_EQ(receipts.at(taken).results.size(), 101);
    EXPECT_EQ(receipts.at(taken).position, position++);
    EXPECT_THAT(receipts.at(behind_hole).reason,
                HasSubstr("the next one is " + std::to_string(position + 1)));
  }
}

TEST_F(SequencerTest, ABusyFeedStillNotesNewFieldsAndWritesToDroppedKeys) {
  loads::KeyWrites many;
  while (many.size() <= loads::WrittenKeys::kMost) many.emplace_hint(many.end(), many.size(), 1);
  admission.loads.streams.keys.add(many);
  admission.loads.streams.written[kAnonymous].set(kBid);
  admission.loads.today = loads::Day(std::chrono::days(20'000));
  const SeriesId dropped = loads::Membership{.dropped = admission.loads.today - std::chrono::days(1)}.id();
  admission.loads.ledger.apply({{dropped}, {loads::key_hash(numbered_key(7))}});
  admission.loads.retired.apply({{dropped}, {loads::key_hash("retired")}});
  const auto noted_for = [&](const Command& command) {
    submit({.commands = {set_bid(numbered_key(1), -1)}});
    submit({.commands = {set_bid(numbered_key(2), -1), command}});
    return sequencer.proposal(store, retries, admission, now).loads;
  };
  EXPECT_EQ(noted_for(set_bid(numbered_key(3), -1)), loads::LoadChanges());
  EXPECT_TRUE(noted_for({.key = numbered_key(3), .fields = {{kAsk, 1}}}).streamed[kAnonymous][kAsk]);
  EXPECT_EQ(noted_for(set_bid(numbered_key(7), -1)).ledger.keys.size(), 1);
  EXPECT_EQ(noted_for(set_bid("retired", -1)).ledger.keys.size(), 1);
}

TEST_F(SequencerTest, WhilePublishingIsClosedARepeatPutsNoRowsInTheLog) {
  const Batch reading{.sequence = {{"run", 1}}, .commands = {set_bid("A", 1), {Command::Kind::kRead, "A"}}};
  const auto repeat = [&] {
    const Ticket ticket = submit(reading);
    for (int version = 0; version < 50; ++version) commit();
    return receipts.at(ticket).status;
  };
  repeat();
  admission.closed = "no monitor hears the air";
  EXPECT_EQ(repeat(), Status::kTryAgain);
  admission.closed.clear();
  EXPECT_EQ(repeat(), Status::kAcknowledged);
}

TEST_F(SequencerTest, WhilePublishingIsClosedASpoiltRepeatIsNotGivenAReplyThatItCannotSpell) {
  submit({.sequence = {{"run", 1}}, .commands = {set_bid("A", 1)}});
  commit();
  admission.closed = "no monitor hears the air";
  const Ticket ticket = submit({.sequence = {{"run", 1}}, .spoilt = true});
  for (int version = 0; version < 50; ++version) commit();
  EXPECT_EQ(receipts.at(ticket).status, Status::kTryAgain);
}

TEST_F(SequencerTest, ANumberThatAnEarlierTryTookOnceRightsWidenedAcknowledgesNoOtherBatch) {
  Batch batch = digested(1, 1);
  batch.publisher = "vendor";
  const publishers::CredentialHash credential = publishers::hash_of(0, "secret");
  batch.credential = publishers::fingerprint_of(credential);
  admission.publishers.add(batch.publisher_id, {.name = "vendor", .rights = {.key_prefixes = {"B"}}},
                           credential);
  const Ticket retry = submit(batch);
  commit();
  ASSERT_EQ(receipts.at(retry).code, "NOPERM");
  admission.publishers.named("vendor").rights = {};
  const Ticket held_up = submit(batch);
  commit();
  ASSERT_EQ(receipts.at(held_up).status, Status::kAcknowledged);
  batch.commands = {set_bid("B", 2)};
  batch.digest = 2;
  const Ticket next = submit(batch);
  commit();
  EXPECT_EQ(receipts.at(next).code, "CONFLICT");
  EXPECT_FALSE(store.find("B"));
}

TEST_F(SequencerTest, OtherCommandsUnderAUsedNumberAreNeverAcknowledged) {
  submit(digested(1, 10));
  std::vector<Ticket> same;
  std::vector<Ticket> other;
  const auto try_both = [&] {
    other.push_back(submit(digested(1, 11)));
    same.push_back(submit(digested(1, 10)));
    for (int version = 0; version < 50; ++version) commit();
  };
  try_both();  // In the version of the first try.
  try_both();
  admission.closed = "no monitor hears the air";
  try_both();
  for (const Ticket ticket : same) EXPECT_EQ(receipts.at(ticket).status, Status::kAcknowledged);
  for (const Ticket ticket : other) EXPECT_EQ(receipts.at(ticket).code, "CONFLICT");
  EXPECT_EQ(bid(), Value(10));
}

TEST_F(SequencerTest, ABatchDoesNotOvertakeOneThatLostItsNumber) {
  submit(digested(1, 10));
  const Ticket same_version = submit(digested(2, 21, 11));
  commit();
  const Ticket later = submit(digested(2, 21, 11));
  const Ticket behind = submit(digested(3, 31, 21));
  commit();
  EXPECT_EQ(receipts.at(same_version).status, Status::kTryAgain);
  EXPECT_EQ(receipts.at(later).status, Status::kTryAgain);
  EXPECT_THAT(receipts.at(behind).reason, HasSubstr("hole"));
  EXPECT_EQ(bid(), Value(10));
  submit(digested(2, 20, 10));
  submit(digested(3, 30, 20));
  commit();
  EXPECT_EQ(bid(), Value(30));
}

TEST_F(SequencerTest, ReadsPutNoMoreInTheLogThanTrimmingFreesAndHoldUpNoOtherPublisher) {
  submit({.commands = {{Command::Kind::kSet, "A", {{kName, std::string(16'000, 'n')}}}}});
  Batch reading{.publisher = "reader", .commands = std::vector<Command>(250, {Command::Kind::kRead, "A"})};
  commit();
  std::size_t bytes = 0;
  for (const Instant end = now + 2s; now < end;) {
    submit(reading);
    const Ticket write = submit({.publisher = "writer", .commands = {set_bid("B", 1)}});
    commit();
    if (!receipts.contains(write)) commit();  // A version that read too much was halved.
    EXPECT_TRUE(receipts.contains(write));
    for (const auto& [ticket, receipt] : std::exchange(receipts, {})) bytes += bytes_read_by(receipt);
  }
  EXPECT_GT(bytes, 2 * sequencer::kMostBytesReadInSecond);
  EXPECT_LT(bytes, 3 * sequencer::kMostBytesReadInSecond + sequencer::kMostBytesRead);
}

TEST_F(SequencerTest, RefusesABatchAfterAHole) {
  submit_numbered(1, 10);
  const Ticket after_hole = submit_numbered(3, 30);
  commit();
  EXPECT_EQ(bid(), Value(10));
  EXPECT_THAT(receipts.at(after_hole).reason, HasSubstr("the next one is 2"));
}

TEST_F(SequencerTest, ReadsSlowDownWhileTheLogHoldsMuchMemory) {
  submit({.commands = {{Command::Kind::kSet, "A", {{kName, std::string(16'000, 'n')}}}}});
  const Batch reading{.commands = std::vector<Command>(30, {Command::Kind::kRead, "A"})};
  const auto bytes_read_in = [&](Duration span) {
    for (const Instant end = now + span; now < end; commit()) submit(reading);
    std::size_t bytes = 0;
    for (const auto& [ticket, receipt] : std::exchange(receipts, {})) bytes += bytes_read_by(receipt);
    return bytes;
  };
  admission.log_memory_bytes = sequencer::kMostLogMemory + 1;
  const std::size_t slowed = bytes_read_in(8s);
  EXPECT_GT(slowed, 0);
  EXPECT_LT(slowed, sequencer::kMostBytesReadInSecond);
  admission.log_memory_bytes = sequencer::kMostLogMemory;
  EXPECT_GT(bytes_read_in(3s), sequencer::kMostBytesReadInSecond);
}

TEST_F(SequencerTest, WithoutItsReceiptANumberIsCalledCommittedOnlyIfItWas) {
  for (std::uint64_t sequence = 1; sequence <= RetryTable::kMostReceiptsInRun + 1; ++sequence)
    retries.remember({{kAnonymous, "run"}, sequence}, {});
  const Ticket never = submit_numbered(0, 10);
  const Ticket long_ago = submit_numbered(1, 10);
  commit();
  EXPECT_EQ(receipts.at(never).code, "");
  EXPECT_THAT(receipts.at(never).reason, HasSubstr("numbered from 1"));
  EXPECT_EQ(receipts.at(long_ago).code, "COMMITTED");
  EXPECT_THAT(receipts.at(long_ago).reason, HasSubstr("too old to repeat: the last one committed is 65537"));
  EXPECT_FALSE(store.find("A"));
}

TEST_F(SequencerTest, ARepeatTakesNoMoreMemoryThanItsOwnCommandsWould) {
  submit({.commands = {{.key = "A", .fields = {{kName, std::string(10'000, 'x')}}}}});
  const Batch large{.sequence = {{"run", 1}},
                    .commands = std::vector<Command>(300, {Command::Kind::kRead, "A"})};
  submit(large);
  std::vector<Ticket> small{submit_numbered(1, 10)};
  commit();
  small.push_back(submit_numbered(1, 10));
  commit();
  admission.room = 0;
  small.push_back(submit_numbered(1, 10));
  for (int count = 0; count < 20; ++count) submit(large);
  now += kRoomWaitLimit + 1ms;
  commit();
  for (const Ticket ticket : small) {
    EXPECT_EQ(receipts.at(ticket).version, 1);
    EXPECT_EQ(receipts.at(ticket).results.size(), 1);
    EXPECT_EQ(bytes_read_by(receipts.at(ticket)), 0);
  }
  EXPECT_EQ(receipts.at(small.back() + 1).results.size(), 300);
  EXPECT_EQ(receipts.at(last_ticket).status, Status::kTryAgain);
}

TEST_F(SequencerTest, ARequestSentTwiceCountsOnce) {
  const ForwardRequest request{
      .epoch = 1,
      .submissions = {{5, 1, 1, std::make_shared<Batch>(Batch{.commands = {set_bid("A", 1)}}), 9}},
      .origin = 5};
  sequencer.add(request, now);
  commit();
  sequencer.add(request, now);
  EXPECT_EQ(sequencer.waiting_weight(), 0);
}

TEST_F(SequencerTest, ARequestThatWasHeldUpOnItsWayIsRefused) {
  const auto arrive = [&](std::int64_t bid, Version missed) {
    const auto batch = std::make_shared<Batch>(Batch{.commands = {set_bid("A", bid)}});
    ForwardRequest request = decode_forward_request(encode_forward_request(
        {.epoch = 1, .submissions = {{1, ++last_ticket, 1, batch}}, .seen = 1000, .origin = 1}));
    mark_if_late(request, missed * 25ms);
    sequencer.add(request, now);
    commit();
    return receipts.at(last_ticket).status;
  };
  EXPECT_EQ(arrive(2, 40), Status::kAcknowledged);
  EXPECT_EQ(arrive(1, 41), Status::kTryAgain);
  EXPECT_EQ(bid(), Value(2));
}

TEST_F(SequencerTest, ABadBatchDoesNotHarmItsNeighbours) {
  const Ticket bad = submit({.commands = {set_bid("A", 1), set_bid(std::string(500, 'x'), 1)}});
  const Ticket good = submit({.commands = {set_bid("B", 1)}});
  commit();
  EXPECT_EQ(receipts.at(bad).status, Status::kRejected);
  EXPECT_EQ(receipts.at(good).position, 0);
  EXPECT_FALSE(store.find("A"));
}

TEST_F(SequencerTest, ABadBatchLeavesAHoleForThosePlannedWithIt) {
  const Ticket before = submit_numbered(1, 10);
  const Ticket bad = submit({"", {{"run", 2}}, {set_bid("A", 20), set_bid(std::string(500, 'x'), 1)}});
  const Ticket after = submit_numbered(3, 30);
  commit();
  EXPECT_EQ(bid(), Value(10));
  EXPECT_EQ(receipts.at(before).results.at(0).count, 1);
  EXPECT_EQ(receipts.at(bad).status, Status::kRejected);
  EXPECT_THAT(receipts.at(after).reason, HasSubstr("the next one is 2"));
}

TEST_F(SequencerTest, RejectsAtOnceWhatCanNeverFit) {
  admission = {0, 1000};
  const Ticket large = submit(noise("", 1000));
  commit();
  EXPECT_EQ(receipts.at(large).status, Status::kRejected);
  EXPECT_THAT(receipts.at(large).reason, HasSubstr("allows 1000"));
}

TEST_F(SequencerTest, ABatchWaitsBrieflyForRoom) {
  admission.room = 10;
  const Ticket patient = submit(noise("", 100));
  commit();
  EXPECT_TRUE(receipts.empty());
  admission.room = 10'000;
  commit();
  EXPECT_EQ(receipts.at(patient).status, Status::kAcknowledged);

  admission.room = 10;
  const Ticket refused = submit(noise("", 100));
  now += kRoomWaitLimit + 1ms;
  EXPECT_EQ(commit(), 0);
  EXPECT_EQ(receipts.at(refused).status, Status::kTryAgain);
  EXPECT_THAT(receipts.at(refused).reason, HasSubstr("air is full"));
}

TEST_F(SequencerTest, ABatchThatChangesNothingIsRefusedTooWhileTheAirIsFull) {
  admission.room = 0;
  const Ticket ticket = submit({.commands = {{Command::Kind::kDelete, "absent"}}});
  commit();
  now += kRoomWaitLimit;
  commit();
  EXPECT_EQ(receipts.at(ticket).status, Status::kTryAgain);
  EXPECT_THAT(receipts.at(ticket).reason, HasSubstr("air is full"));
}

TEST_F(SequencerTest, WhileClosedItGivesTheCauseButNeverDeniesACommit) {
  submit_numbered(1, 10);
  commit();
  admission.closed = "no monitor hears the air";
  const Ticket repeat = submit_numbered(1, 10);
  const Ticket fresh = submit_numbered(2, 20);
  now += kRoomWaitLimit + 1ms;
  commit();
  EXPECT_EQ(receipts.at(repeat).version, 1);
  EXPECT_EQ(receipts.at(fresh).reason, admission.closed);
  EXPECT_EQ(bid(), Value(10));
}

TEST_F(SequencerTest, AFloodOfRefusalsMakesAFewShortEntries) {
  admission.closed = "no monitor hears the air";
  constexpr std::size_t kBatches = 150'000;
  for (std::size_t count = 0; count < kBatches; ++count) submit({});
  now += kRoomWaitLimit + 1ms;
  std::size_t refused = 0;
  for (Version version = 1; version <= 3; ++version) {
    const Entry entry{.outcomes = sequencer.proposal(store, retries, admission, now).outcomes_at(version)};
    const Bytes bytes = encode_entry(entry);
    EXPECT_LT(bytes.size(), 150'000);
    EXPECT_TRUE(decode_entry(bytes).outcomes == entry.outcomes);
    refused += entry.outcomes.size();
  }
  EXPECT_EQ(refused, kBatches);
}

TEST_F(SequencerTest, OverloadIsSharedFairlyAndInOrder) {
  admission.room = 3000;
  std::map<std::string, std::vector<Ticket>> tickets;
  for (int tick = 0; tick < 300; ++tick) {
    tickets["modest"].push_back(submit(noise("modest", 10)));
    for (int count = 0; count < 30; ++count) tickets["busy"].push_back(submit(noise("busy", 10)));
    for (int count = 0; count < 30; ++count) tickets["flood"].push_back(submit(noise("flood", 50)));
    ASSERT_LE(commit(), admission.room);
  }
  std::map<std::string, double> accepted;
  for (const auto& [publisher, sent] : tickets) {
    std::pair<Version, std::uint32_t> last;
    for (const Ticket ticket : sent) {
      const publishers::Receipt& receipt = receipts[ticket];
      if (receipt.status != Status::kAcknowledged) continue;
      const std::pair place(receipt.version, receipt.position);
      EXPECT_LT(std::exchange(last, place), place);
      ++accepted[publisher];
    }
  }
  EXPECT_EQ(accepted["modest"], 300);
  EXPECT_NEAR(accepted["busy"] * 10 / (accepted["flood"] * 50), 1, 0.1);
}

/// Nameless publishers, each with a connection and a run of its own, offer far more than the air takes. After
/// a refusal each sends that batch and all the later ones again.
class Retriers : public SequencerTest {
 protected:
  struct Publisher {
    std::size_t records = 0;
    std::uint64_t taken = 0;
    std::uint64_t sent = 0;
    std::deque<std::pair<Ticket, std::uint64_t>> awaited;
    Ticket first_of_try = 0;
    Instant last_taken;
  };

  /// Gives the longest that any of them had no batch taken.
  Duration longest_wait(std::vector<Publisher> all, std::uint64_t in_flight) {
    Duration longest{};
    for (std::size_t at = 0; at < all.size(); ++at) {
      retries.remember({{kAnonymous, std::to_string(at)}}, {});
      all[at].last_taken = now;
    }
    for (const Instant end = now + 30s; now < end; commit()) {
      sequencer::ForwardRequest request{
          .epoch = 1, .origin = 1, .made = now, .follows_answer = true, .arrived = now};
      for (std::size_t at = 0; at < all.size(); ++at) {
        take_replies(all[at]);
        if (all[at].sent < all[at].taken + in_flight) request.submissions.push_back(next_of(all[at], at));
        longest = std::max(longest, now - all[at].last_taken);
      }
      sequencer.add(std::move(request), now);
    }
    return longest;
  }

 private:
  void take_replies(Publisher& own) {
    for (; !own.awaited.empty() && receipts.contains(own.awaited.front().first); own.awaited.pop_front()) {
      const auto [ticket, number] = own.awaited.front();
      if (receipts[ticket].status == Status::kAcknowledged) {
        if (number > own.taken) own.last_taken = now;
        own.taken = std::max(own.taken, number);
      } else if (ticket >= own.first_of_try) {
        own.sent = own.taken;
        own.first_of_try = last_ticket + 1;
      }
    }
  }

  Submission next_of(Publisher& own, std::size_t place) {
    Batch batch{.sequence = {{std::to_string(place), ++own.sent}}, .digest = own.sent};
    for (std::size_t record = 0; record < own.records; ++record)
      batch.commands.push_back(
          set_bid(numbered_key(place * 100 + record), static_cast<std::int64_t>(random())));
    batch.received = batch.open_until = now;
    own.awaited.emplace_back(++last_ticket, own.sent);
    const std::size_t weight = weight_of(batch);
    return {1, last_ticket, place, std::make_shared<Batch>(std::move(batch)), weight};
  }
};

// The air gives each a turn about every 0.6 s.
TEST_F(Retriers, NoBatchStarvesBehindTheRestOfItsEarlierTry) {
  admission.room = 400;
  EXPECT_LT(seconds(longest_wait(std::vector<Publisher>(48, {.records = 20}), 200)), 3);
}

TEST_F(Retriers, NorDoesALargeOneAmongSmallOnes) {
  admission.room = 1200;
  std::vector<Publisher> all(48, {.records = 10});
  for (std::size_t at = 0; at < all.size(); at += 2) all[at].records = 100;
  EXPECT_LT(seconds(longest_wait(all, 60)), 3);
}

TEST_F(SequencerTest, ATrickleOfTicksDoesNotStarveABatchThatMustGoAlone) {
  admission = {kMaxReportBytes, kMaxReportBytes};
  Batch roll{"operations"};
  while (weight_of(roll) <= sequencer::kLeastVersionBudget) {
    for (std::size_t number = 0; number < 5000; ++number)
      roll.commands.push_back(set_bid(numbered_key(number), 0));
  }
  const Ticket large = submit(roll);
  for (int version = 0; version < 4; ++version) {
    submit(noise("ticks", 1));
    commit();
  }
  EXPECT_EQ(receipts[large].status, Status::kAcknowledged);
  EXPECT_EQ(receipts.size(), 5) << "the ticks go on too";
}

TEST_F(SequencerTest, ATrickleOfTicksDoesNotStarveABatchThatNearlyFillsAVersion) {
  const Batch large = noise("operations", 1000);
  store::Planner planner(store);
  planner.add(large);
  const store::Plan plan = planner.plan();
  admission.room = admission.largest =
      report_codec::encode_report(store.schema(), plan.changes, plan.previous).size() + 20;
  const Ticket ticket = submit(large);
  for (int version = 0; version < 6; ++version) {
    submit(noise("ticks", 10));
    commit();
  }
  EXPECT_EQ(receipts[ticket].status, Status::kAcknowledged);
}

TEST_F(SequencerTest, ABatchIsNotRefusedForTheAirThatWouldLetItBeUndone) {
  Batch scatter;
  Batch reset;
  for (std::size_t number = 0; number < 1000; ++number) {
    scatter.commands.push_back(
        set_bid(numbered_key(number), static_cast<std::int64_t>(random() % 1'000'000'000)));
    reset.commands.push_back(set_bid(numbered_key(number), 0));
  }
  submit(scatter);
  commit();
  admission.room = admission.largest = 2000;
  const Ticket ticket = submit(reset);
  commit();
  EXPECT_EQ(receipts.at(ticket).status, Status::kAcknowledged);
}

TEST_F(SequencerTest, TextThatTheAirRepeatsInEachPieceIsCountedInEach) {
  std::vector<std::string> notices(5, std::string(4000, ' '));
  for (std::string& notice : notices) std::ranges::generate(notice, [&] { return 'a' + random() % 26; });
  Batch batch;
  for (std::size_t number = 0; number < 2000; ++number)
    batch.commands.push_back({.key = numbered_key(number), .fields = {{kName, notices[random() % 5]}}});
  const Ticket ticket = submit(batch);
  commit();
  EXPECT_EQ(receipts.at(ticket).status, Status::kRejected);
  EXPECT_THAT(receipts.at(ticket).reason, HasSubstr("split it"));
}

TEST_F(SequencerTest, OnASlowLinkANewKeyIsListedHoweverFullItsPage) {
  admission = {4000, 4000};
  const auto name = [&](std::size_t bytes) {
    std::string text(bytes, ' ');
    std::ranges::generate(text, [&] { return random(); });
    return text;
  };
  // Most records are small, and some take most of a report, which leaves no room for moves beside them.
  for (int count = 0; count < 600; ++count) {
    const Ticket ticket = submit({.commands = {{.key = numbered_key(random() % 100) + std::to_string(count),
                                                .fields = {{kName, name(count % 50 == 49 ? 1700 : 200)}}}}});
    commit();
    ASSERT_EQ(receipts.at(ticket).status, Status::kAcknowledged) << count << receipts.at(ticket).reason;
  }
}

TEST_F(SequencerTest, LanesOnSeveralThreadsMakeOneVersionAndABadBatchFailsInAll) {
  constexpr std::size_t kRecords = 30'000;
  os::ThreadPool pool("lanes", 3);
  sequencer = Sequencer(pool.as_for_each());
  store = loaded_store(kRecords, 2);
  admission = {.room = kMaxReportBytes, .largest = kMaxReportBytes, .budget = kMostVersionBudget};
  const auto everywhere = [](std::int64_t bid) {
    Batch batch;
    for (std::size_t record = 0; record < kRecords; ++record) {
      const std::string key = numbered_key(2 * record + (record % 100 == 1 ? 1 : 0));
      batch.commands.push_back(
          record % 100 == 0 ? delete_key(key) : Command{.key = key, .fields = {{kBid, bid}, {kName, key}}});
    }
    return batch;
  };
  Batch bad = everywhere(-2);
  bad.commands.push_back({.key = numbered_key(kRecords), .fields = {{kBid, "text"}}});
  const Ticket good = submit(everywhere(-1));
  const Ticket refused = submit(bad);
  commit();
  EXPECT_EQ(receipts.at(good).status, Status::kAcknowledged);
  EXPECT_EQ(receipts.at(refused).status, Status::kRejected);
  for (const Command command : everywhere(-1).commands) {
    const std::optional<RecordId> id = store.find(command.key);
    ASSERT_EQ(id.has_value(), command.kind == Command::Kind::kSet) << command.key;
    if (!id) continue;
    ASSERT_EQ(store.row(*id), (Row{command.key, -1, Value(), command.key}));
  }

  store::Planner planner(store);
  planner.add(everywhere(0));
  EXPECT_GT(planner.lane_count(kRestChannel), 8);
  store::Planner quiet(store);
  quiet.add(noise("", 1000));
  EXPECT_EQ(quiet.lane_count(kRestChannel), 1);
}

TEST_F(SequencerTest, ManyWritesToAFewRecordsKeepTheirOrder) {
  const std::array<std::string, 3> keys{numbered_key(4000), numbered_key(1), "new"};
  Batch batch;
  for (std::int64_t bid = 0; bid < 900; ++bid) batch.commands.push_back(set_bid(keys.at(bid % 3), bid));
  submit(batch);
  commit();
  for (std::int64_t bid = 897; const std::string& key : keys)
    EXPECT_EQ(store.row(store.find(key).value()).at(kBid), Value(bid++));
}

TEST_F(SequencerTest, ABatchIsRejectedForItsFirstFaultWhateverTheOrderOfItsKeys) {
  const Ticket ticket = submit({.commands = {set_bid(numbered_key(3), -1),
                                             {.key = numbered_key(2), .fields = {{kAsk, "text"}}},
                                             {.key = numbered_key(1), .fields = {{kBid, "text"}}},
                                             {.key = numbered_key(4), .fields = {{kName, 1}}}}});
  EXPECT_EQ(commit(), 0);
  EXPECT_THAT(receipts.at(ticket).reason, HasSubstr("'ask'"));
}

TEST_F(SequencerTest, RightsThatShrinkUnderATrainRefuseOnlyTheWritesThatTheyForbid) {
  constexpr PublisherId kId = 5;
  const publishers::CredentialHash credential = publishers::hash_of(0, "secret");
  admission.publishers = {1, {{kId, {"vendor", {credential}}}}};
  admission.publishers.named("vendor").rights = {{"US:"}};
  last_ticket = 3;  // Its writes have the tickets before its own.
  submit({.publisher = "vendor",
          .commands = {set_bid("US:A", 1), set_bid("DE:A", 2), set_bid("US:A", 3)},
          .credential = publishers::fingerprint_of(credential),
          .rights = publishers::digest_of({}),
          .publisher_id = kId,
          .is_train = true});
  commit();
  EXPECT_EQ(receipts.at(1).status, Status::kAcknowledged);
  EXPECT_EQ(receipts.at(2).code, "NOPERM");
  EXPECT_EQ(receipts.at(3).status, Status::kAcknowledged);
  EXPECT_EQ(store.row(store.find("US:A").value()).at(kBid), Value(3));
  EXPECT_FALSE(store.find("DE:A"));
}

TEST_F(SequencerTest, ARepeatInTheSameVersionDoesNotCloseTheSessionAgain) {
  constexpr PublisherId kQuotes = 7;
  retries.remember({{kQuotes, "run"}}, {});
  for (const std::uint64_t number : {1, 2, 1})
    submit(
        {.sequence = {{"run", number}}, .publisher_id = kQuotes, .reopens = FeedTime(number == 1 ? 1h : 0h)});
  EXPECT_EQ(sequencer.proposal(store, retries, admission, now).signs_of_life.at(kQuotes).reopens, FeedTime());
}

TEST_F(SequencerTest, AVersionPlansOnlySoManyBadWrites) {
  Batch train{.is_train = true};
  while (train.commands.size() < 10'000) {
    Command tick = set_bid("absent", 1);
    tick.may_list = false;
    train.commands.push_back(tick);
  }
  last_ticket += train.commands.size();
  submit(train);
  commit();
  EXPECT_LE(receipts.size(), 1024);
  for (int version = 0; version < 100; ++version) commit();
  EXPECT_EQ(receipts.size(), train.commands.size());
}

TEST_F(SequencerTest, OnlyARefusalThatTellsOfACommitWaitsForEveryChannel) {
  const Command too_long{.key = "C", .fields = {{kName, std::string(kMaxRecordBytes, 'x')}}};
  submit({.sequence = {{"run", 1}}, .commands = {too_long}});
  const Ticket after_hole = submit_numbered(2, 1);
  submit({.sequence = {{"run", 1}}, .spoilt = true});
  const Proposal proposal = sequencer.proposal(store, retries, admission, now);
  ASSERT_EQ(proposal.decisions.size(), 3);
  for (const Decision& decision : proposal.decisions)
    EXPECT_EQ(decision.channels.empty(), decision.ticket != after_hole) << decision.ticket;
}

TEST_F(SequencerTest, AnUnheardChannelRefusesOnlyItsOwnWritesOfATrain) {
  const store::ChannelStores stores = store::build_stores(schema_from_json(R"({"key": "symbol",
      "fields": [{"name": "symbol", "type": "text"}, {"name": "bid", "type": "int"}],
      "channels": [{"name": "fx", "prefixes": ["FX:"]}]})"),
                                                          0, nullptr, nullptr, nullptr);
  admission.channels[1].closed = "no monitor hears the air";
  last_ticket = 2;
  submit({.commands = {{.key = "FX:A"}, {.key = "A"}}, .is_train = true});
  std::vector<Status> statuses;
  for (int version = 0; version < 50; ++version, now += 25ms) {
    for (const Decision& decision : sequencer.proposal(stores, retries, admission, now).decisions)
      statuses.push_back(decision.receipt.status);
  }
  EXPECT_THAT(statuses, testing::ElementsAre(Status::kTryAgain, Status::kAcknowledged));
}

TEST(MoveToEnd, KeepsTheOrderOfBatchesThatWriteOneKey) {
  std::vector<Waiting> batches;
  for (const Batch& batch : {Batch{.commands = {set_bid("tight", 1), set_bid("A", 1)}},
                             Batch{.commands = {set_bid("A", 2), set_bid("B", 2)}},
                             Batch{.commands = {set_bid("B", 3)}}, Batch{.commands = {set_bid("C", 4)}}}) {
    batches.push_back({.submission = {.stream = batches.size(), .batch = std::make_shared<Batch>(batch)},
                       .channels = ChannelSet::first(batches.empty() ? 2 : 1)});
  }
  EXPECT_EQ(move_to_end(batches, 1), 1);
  for (std::uint64_t at = 0; at < 4; ++at) EXPECT_EQ(batches[at].submission.stream, (at + 3) % 4);
}

TEST(VersionBudget, FollowsTheMachineWithinItsBounds) {
  VersionBudget budget;
  for (int version = 0; version < 20; ++version) budget.note(budget.weight(), kLongestVersion / 3, 0ms);
  EXPECT_EQ(budget.weight(), kMostVersionBudget);
  budget.note(100, 1s, 0ms);
  EXPECT_EQ(budget.weight(), kMostVersionBudget) << "a light version shows nothing";
  for (int version = 0; version < 20; ++version) budget.note(budget.weight(), 3 * kLongestVersion, 0ms);
  EXPECT_EQ(budget.weight(), kLeastVersionBudget);
}

TEST(VersionBudget, IsTheSameHoweverDistantTheLog) {
  constexpr std::size_t kDoneInTime = 8 * kLeastVersionBudget;
  for (const Duration round_trips : {1ms, 30ms, 80ms, 150ms}) {
    VersionBudget budget;
    for (int version = 0; version < 30; ++version)
      budget.note(budget.weight(), round_trips + kLongestVersion * budget.weight() / kDoneInTime,
                  round_trips);
    EXPECT_NEAR(budget.weight(), kDoneInTime, kDoneInTime / 100.0) << seconds(round_trips);
  }
}

}  // namespace
}  // namespace kestrel::sequencer
