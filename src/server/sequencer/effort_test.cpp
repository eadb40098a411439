// What a batch may cost the servers, apart from the air.
#include <gmock/gmock.h>

#include "server/sequencer/sequencer.h"
#include "server/store/test_support.h"

namespace kestrel::sequencer {
namespace {

using namespace store_testing;
using Status = publishers::Receipt::Status;
using testing::EndsWith;

/// Each record has `text` in its first field, and nothing in the others.
store::Store store_of(std::size_t records, std::size_t fields, const std::string& text) {
  Schema schema{.fields = {{"key", FieldType::kText}}, .groups = {{kKeyField}, {}}};
  for (std::size_t field = 1; field < fields; ++field) {
    schema.fields.push_back({"f" + std::to_string(field), FieldType::kText});
    schema.groups[1].push_back(static_cast<FieldIndex>(field));
  }
  store::StoreBuilder builder(schema);
  Row row(fields);
  row[1] = text;
  for (std::size_t number = 0; number < records; ++number) {
    row[kKeyField] = numbered_key(number);
    builder.add(row);
  }
  return builder.finish();
}

Command write_to(std::string key) { return {Command::Kind::kSet, std::move(key), {{1, std::string("x")}}}; }

Batch batch_of(std::size_t count, const std::function<Command(std::string)>& command, std::size_t first = 0) {
  Batch batch;
  for (std::size_t number = 0; number < count; ++number)
    batch.commands.push_back(command(numbered_key(first + number)));
  return batch;
}

class BatchEffort : public testing::Test {
 protected:
  Ticket submit(Batch batch) {
    const std::size_t weight = weight_of(batch);
    sequencer.add({.epoch = 1,
                   .submissions = {{1, ++last_ticket, 1, std::make_shared<Batch>(std::move(batch)), weight}},
                   .origin = 1},
                  {});
    return last_ticket;
  }

  void commit() {
    Proposal proposal = sequencer.proposal(store, retries, admission, {});
    store.apply(proposal.decoded[0]);
    for (Decision& decision : proposal.decisions) receipts[decision.ticket] = std::move(decision.receipt);
  }

  publishers::Receipt answer_to(Batch batch) {
    const Ticket ticket = submit(std::move(batch));
    commit();
    return receipts.at(ticket);
  }

  /// The store is then one full page, whose records take 9,000 bytes of air.
  void fill_page_with_noise() {
    std::string noise(9000, ' ');
    std::ranges::generate(noise,
                          [state = 1U]() mutable { return (state = state * 1664525 + 1013904223) >> 24; });
    store = store_of(kLoadedSlotsPerPage, 2, noise);
    fill_pages(1);
    for (std::size_t number = 0; number < kLoadedSlotsPerPage; ++number) {
      std::ranges::rotate(noise, noise.begin() + 1);
      answer_to({.commands = {{Command::Kind::kSet, numbered_key(number), {{1, noise}}}}});
    }
  }

  void expect_too_large(Batch batch) {
    const std::size_t records = store.record_count();
    const publishers::Receipt receipt = answer_to(std::move(batch));
    EXPECT_EQ(receipt.status, Status::kRejected);
    EXPECT_THAT(receipt.reason, EndsWith("values in all: split it"));
    EXPECT_EQ(store.record_count(), records);
  }

  /// Lists one more key in each page.
  Batch listing(std::size_t pages, std::size_t turn) {
    Batch batch;
    for (std::size_t page = 0; page < pages; ++page)
      batch.commands.push_back(write_to(numbered_key(page * kLoadedSlotsPerPage + 4 * turn) + "x"));
    return batch;
  }
  void fill_pages(std::size_t pages) {
    for (std::size_t turn = 0; turn < kSlotsPerPage - kLoadedSlotsPerPage; ++turn)
      ASSERT_EQ(answer_to(listing(pages, turn)).status, Status::kAcknowledged);
  }

  store::Store store = store_of(1, 2, "x");
  RetryTable retries;
  Sequencer sequencer;
  Admission admission{kMaxReportBytes, kMaxReportBytes};
  Ticket last_ticket = 0;
  std::map<Ticket, publishers::Receipt> receipts;
};

TEST_F(BatchEffort, TooManyWideRecordsAreNeitherDelistedNorListed) {
  store = store_of(10'000, kMaxFields, "x");
  expect_too_large(batch_of(10'000, delete_key));
  expect_too_large(batch_of(10'000, write_to, 10'000));
  EXPECT_EQ(answer_to(batch_of(2000, delete_key)).status, Status::kAcknowledged);
  EXPECT_EQ(store.record_count(), 8000);
}

TEST_F(BatchEffort, TextThatIsDelistedOrReplacedCounts) {
  store = store_of(5200, 2, std::string(16'000, 'x'));
  expect_too_large(batch_of(5200, delete_key));
  expect_too_large(batch_of(5200, write_to));
}

TEST_F(BatchEffort, AHurriedProposalLeavesAGreatBatchForOneWithTime) {
  store = store_of(2000, kMaxFields, "x");
  admission.hurried = true;
  const Ticket ticket = submit(batch_of(2000, delete_key));
  commit();
  EXPECT_TRUE(sequencer.needs_time() && receipts.empty());
  admission.hurried = false;
  commit();
  EXPECT_EQ(receipts.at(ticket).status, Status::kAcknowledged);
  EXPECT_FALSE(sequencer.needs_time());
}

TEST_F(BatchEffort, SmallBatchesOfGreatEffortTogetherAreSpreadOverVersionsInOrder) {
  store = store_of(4000, kMaxFields, "x");
  for (std::size_t first = 0; first < 4000; first += 100) submit(batch_of(100, delete_key, first));
  for (int version = 0; version < 40 && store.record_count() > 0; ++version) {
    const std::size_t before = store.record_count();
    commit();
    EXPECT_LE((before - store.record_count()) * kMaxFields, sequencer::kMostEffortInVersion);
    EXPECT_EQ(receipts.rbegin()->first, receipts.size());
  }
  EXPECT_EQ(store.record_count(), 0);
}

TEST_F(BatchEffort, AStreamOfNewKeysIsNotPlannedOverAndOverInEachVersion) {
  std::size_t shared_plans = 0;  // Only a trial of far more than a version takes is shared among threads.
  sequencer = Sequencer([&](std::size_t count, const auto& task) {
    ++shared_plans;
    one_by_one(count, task);
  });
  store = store_of(1, kMaxFields, "x");
  for (std::size_t first = 1; first <= 20'000; ++first) submit(batch_of(1, write_to, first));
  commit();
  const std::size_t at_first = std::exchange(shared_plans, 0);
  for (int version = 0; version < 10; ++version) commit();
  EXPECT_LT(shared_plans, at_first);
  EXPECT_GT(store.record_count(), 5000);
}

TEST_F(BatchEffort, RefusalsAfterAHoleAreAllAlikeSoThatTheLogHoldsOne) {
  retries.remember({{kAnonymous, "run"}}, {});
  const publishers::Receipt fifth = answer_to({.sequence = {{"run", 5}}});
  EXPECT_EQ(fifth.status, Status::kRejected);
  EXPECT_EQ(answer_to({.sequence = {{"run", 6}}}).reason, fifth.reason);
  EXPECT_EQ(answer_to({.sequence = {{"one", 1}}}).reason, answer_to({.sequence = {{"other", 2}}}).reason);
}

TEST_F(BatchEffort, OneVersionTakesFewOfTheSmallBatchesThatSearchOrChangeTheSources) {
  using enum SourceClaim::Kind;
  for (const auto& [kind, most] : {std::pair(kList, 2048), std::pair(kRetire, 128)}) {
    sequencer = Sequencer();
    for (int count = 0; count < 10'000; ++count) submit({.claims = {{kind, "source"}}});
    EXPECT_LE(sequencer.proposal(store, retries, admission, {}).decisions.size(), most);
  }
}

TEST_F(BatchEffort, ANewKeyInEachOfManyFullPagesMovesFewRecords) {
  constexpr std::size_t kPages = 120;
  store = store_of(kPages * kLoadedSlotsPerPage, kMaxFields, "x");
  fill_pages(kPages);
  submit(listing(kPages, 50));
  const Proposal proposal = sequencer.proposal(store, retries, admission, {});
  EXPECT_EQ(proposal.decisions.at(0).receipt.status, Status::kAcknowledged);
  EXPECT_EQ(proposal.decoded[0].keys.removals.size(), kPages);
}

TEST_F(BatchEffort, AFullPageTakesAKeyIfAReportHasRoomForOneOfItsRecords) {
  fill_page_with_noise();
  admission = {12'000, 12'000};
  for (const char* key : {"K00000100a", "K00000100b", "K00000100c"})
    EXPECT_EQ(answer_to({.commands = {write_to(key)}}).reason, "") << key;
}

TEST_F(BatchEffort, AFullPageTakesAKeyThoughNoReportHasRoomForOneOfItsRecords) {
  fill_page_with_noise();
  admission = {8000, 8000};
  const Row first = store.row(store.find(numbered_key(0)).value());
  const Ticket ticket = submit({.commands = {write_to("K00000100a")}});
  admission.room = 7999;
  commit();
  EXPECT_EQ(store.page_count(), 1) << "the move must wait until reports have no backlog";
  admission.room = 8000;
  commit();
  EXPECT_EQ(store.record_count(), kSlotsPerPage);
  commit();
  EXPECT_EQ(receipts.at(ticket).status, Status::kAcknowledged);
  EXPECT_EQ(store.record_count(), kSlotsPerPage + 1);
  EXPECT_EQ(store.row(store.find(numbered_key(0)).value()), first);
}

TEST_F(BatchEffort, AFullPageTakesARecordThatFitsAReportOnlyAlone) {
  fill_page_with_noise();
  const Value noise = store.row(store.find(numbered_key(0)).value()).at(1);
  std::string other = std::get<std::string>(noise);
  std::ranges::reverse(other);
  admission = {12'000, 12'000};
  const Ticket fits = submit({.commands = {{.key = "K00000100a", .fields = {{1, other}}}}});
  commit();
  commit();
  EXPECT_EQ(receipts.at(fits).status, Status::kAcknowledged);
  admission = {8000, 8000};
  const Ticket never = submit({.commands = {{.key = "K00000100b", .fields = {{1, other}}}}});
  commit();
  commit();
  EXPECT_EQ(receipts.at(never).status, Status::kRejected);
}

TEST_F(BatchEffort, ABatchThatASlowLogCannotCommitInTimeIsRefusedAtOnce) {
  store = store_of(100, 2, std::string(10'000, 'x'));
  admission.most_logged = 500'000;
  const auto read = [](std::string key) { return Command{Command::Kind::kRead, std::move(key)}; };
  const publishers::Receipt receipt = answer_to(batch_of(60, read));
  EXPECT_EQ(receipt.status, Status::kTryAgain);
  EXPECT_THAT(receipt.reason, EndsWith("split it"));
  EXPECT_EQ(answer_to(batch_of(30, read)).status, Status::kAcknowledged);
}

TEST_F(BatchEffort, ABatchWhosePlanningFailsIsRefusedAndItsNeighboursCommit) {
  // Only the large batch is shared among threads.
  sequencer = Sequencer([](std::size_t, const auto&) { throw std::bad_alloc(); });
  const Ticket before = submit(batch_of(1, write_to));
  const Ticket failing = submit(batch_of(kLeastSharedRecords, write_to));
  const Ticket after = submit(batch_of(2, write_to));
  for (int version = 0; version < 3; ++version) commit();
  EXPECT_EQ(receipts.at(before).status, Status::kAcknowledged);
  EXPECT_EQ(receipts.at(failing).status, Status::kRejected);
  EXPECT_EQ(receipts.at(after).status, Status::kAcknowledged);
}

}  // namespace
}  // namespace kestrel::sequencer
