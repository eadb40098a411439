#include "server/sequencer/retry_table.h"

#include <gtest/gtest.h>

#include <random>

#include "server/sequencer/server_state.h"

namespace kestrel::sequencer {
namespace {

constexpr PublisherId kModest = 1;
constexpr PublisherId kGreedy = 2;

RetryKey key(PublisherId publisher, std::size_t run, std::uint64_t sequence = 1) {
  return {{publisher, std::to_string(run)}, sequence};
}

/// Opens the run, and commits so many batches in it.
void add_run(RetryTable& table, PublisherId publisher, std::size_t run, std::uint64_t batches,
             const Bytes& receipt = {}) {
  for (std::uint64_t sequence = 0; sequence <= batches; ++sequence)
    table.remember(key(publisher, run, sequence), receipt);
}

Bytes saved(const RetryTable& table) { return encode_server_state({.retries = table}); }
RetryTable reopened(const RetryTable& table) { return decode_server_state(saved(table)).retries; }

TEST(RetryTable, OnePublishersManyRunsDoNotPushAnothersOut) {
  for (const std::uint64_t batches : {0, 1, 2}) {
    RetryTable table;
    for (std::size_t run = 0; run < 3; ++run) add_run(table, kModest, run, run);
    for (std::size_t run = 0; run < 2 * RetryTable::kMostRuns; ++run) add_run(table, kGreedy, run, batches);
    EXPECT_EQ(table.size(), RetryTable::kMostRuns);
    for (std::size_t run = 0; run < 3; ++run) EXPECT_EQ(table.last(key(kModest, run).run), run);
    EXPECT_EQ(table.last(key(kGreedy, RetryTable::kMostRuns + 2).run), std::nullopt);
    EXPECT_EQ(table.last(key(kGreedy, RetryTable::kMostRuns + 3).run), batches);
  }
}

TEST(RetryTable, AFloodOfShortRunsSparesItsOwnPublishersLongOne) {
  RetryTable table;
  add_run(table, kGreedy, 0, 2);
  for (std::size_t run = 1; run < 2 * RetryTable::kMostRuns; ++run) add_run(table, kGreedy, run, run % 2);
  EXPECT_NE(table.receipt(key(kGreedy, 0)), nullptr);
}

TEST(RetryTable, ANewRunOutlastsTheIdleOnesThatFillTheTable) {
  RetryTable table;
  for (std::size_t run = 0; run < RetryTable::kMostRuns; ++run) add_run(table, kGreedy, run, 2);
  table.remember(key(kGreedy, 0, 3), {});
  for (std::size_t run = 0; run < 1000; ++run) add_run(table, kGreedy, RetryTable::kMostRuns + run, 0);
  EXPECT_EQ(table.last(key(kGreedy, RetryTable::kMostRuns).run), 0);
  EXPECT_EQ(table.last(key(kGreedy, 0).run), 3);
  EXPECT_EQ(table.last(key(kGreedy, 1).run), std::nullopt);
}

TEST(RetryTable, ARunThatWasPushedOutInItsBatchsOwnEntryComesBackWithAllItsNumbersUsed) {
  RetryTable table;
  table.remember(key(kModest, 0, 7), {});
  EXPECT_TRUE(table.committed(key(kModest, 0, 1)));
  EXPECT_EQ(table.receipt(key(kModest, 0, 6)), nullptr);
  EXPECT_FALSE(table.is_self_chosen(key(kModest, 0).run));
}

TEST(RetryTable, OnePublishersManyBytesDoNotPushAnothersOut) {
  RetryTable table;
  add_run(table, kModest, 0, 1, Bytes(200'000));
  for (std::size_t run = 0; run < 400; ++run) add_run(table, kGreedy, run, 1, Bytes(100'000));
  EXPECT_LE(table.bytes(), RetryTable::kMostBytes);
  EXPECT_NE(table.receipt(key(kModest, 0)), nullptr);
  EXPECT_EQ(table.receipt(key(kGreedy, 0)), nullptr);
  EXPECT_TRUE(table.committed(key(kGreedy, 0)));
}

TEST(RetryTable, APublishersOldestReceiptsGoFirstWhicheverRunHasThem) {
  const Bytes receipt(10'000);
  RetryTable table;
  for (std::size_t idle = 2; idle < 1000; ++idle) add_run(table, kGreedy, idle, 3, receipt);
  table = reopened(table);
  for (std::uint64_t sequence = 1; sequence <= 2500; ++sequence) {
    for (const std::size_t live : {0, 1}) table.remember(key(kGreedy, live, sequence), receipt);
    const std::uint64_t earlier = sequence > 1500 ? sequence - 1500 : 1;
    for (const std::size_t live : {0, 1})
      ASSERT_NE(table.receipt(key(kGreedy, live, earlier)), nullptr) << sequence;
  }
  EXPECT_EQ(table.receipt(key(kGreedy, 999, 3)), nullptr);
  EXPECT_LE(table.bytes(), RetryTable::kMostBytes);
}

TEST(RetryTable, AServerThatStartsFromACheckpointDropsWhatTheOthersDrop) {
  std::mt19937 random(1);  // NOLINT(cert-msc*): a test must repeat
  RetryTable running;
  RetryTable restarted;
  for (std::size_t step = 0; step < 100'000; ++step) {
    if (step % 30'000 == 0) restarted = reopened(running);
    const auto run = random() % (step / 4 + 1);
    RetryKey next = key(random() % 3, run, 0);
    if (const std::optional<std::uint64_t> last = running.last(next.run)) next.sequence = *last + 1;
    const Bytes receipt(random() % 4000);
    running.remember(next, receipt);
    restarted.remember(next, receipt);
  }
  ASSERT_EQ(running.size(), RetryTable::kMostRuns);
  ASSERT_GT(running.bytes(), RetryTable::kMostBytes * 9 / 10);
  EXPECT_TRUE(saved(restarted) == saved(running));
}

TEST(RetryTable, ACopySharesItsReceiptsAndKeepsThemWhateverFollows) {
  const auto receipt_for = [](std::uint64_t sequence) { return Bytes(1 + sequence % 7, sequence % 251); };
  constexpr std::uint64_t kLast = RetryTable::kMostReceiptsInRun + 100;
  RetryTable table;
  for (std::uint64_t sequence = 1; sequence <= kLast; ++sequence)
    table.remember(key(kModest, 0, sequence), receipt_for(sequence));
  const RetryTable copy = table;
  for (std::uint64_t sequence = kLast + 1; sequence <= kLast + 1000; ++sequence)
    table.remember(key(kModest, 0, sequence), {});

  EXPECT_EQ(copy.receipt(key(kModest, 0, kLast / 2)), table.receipt(key(kModest, 0, kLast / 2)));
  EXPECT_EQ(table.receipt(key(kModest, 0, 1100)), nullptr);
  EXPECT_EQ(*table.receipt(key(kModest, 0, 1101)), receipt_for(1101));
  EXPECT_EQ(copy.receipt(key(kModest, 0, 100)), nullptr);
  for (std::uint64_t sequence = 101; sequence <= kLast; ++sequence)
    ASSERT_EQ(*copy.receipt(key(kModest, 0, sequence)), receipt_for(sequence));
}

TEST(RetryTable, ACheckpointKeepsDigestsAndTellsRunsFromNames) {
  const RunName run{kModest, "run"};
  const RunName name{kModest, "name"};
  RetryTable written;
  written.remember({run, 1, 5}, {});
  written.remember({name, 1, 0, true}, {});
  const RetryTable table = reopened(written);
  EXPECT_EQ(table.bytes(), written.bytes());
  EXPECT_FALSE(table.conflicts({run, 1, 5}));
  EXPECT_TRUE(table.conflicts({run, 1, 7}));
  EXPECT_FALSE(table.conflicts({run, 2, 7}));
  EXPECT_FALSE(table.is_self_chosen(run));
  EXPECT_TRUE(table.is_self_chosen(name));
}

TEST(RetryTable, ANameInAnOlderCheckpointGoesToItsPublishersId) {
  // Publisher "p" has the name "r", whose numbers 0 and 1 have the receipts {8} and {9}, and no digests.
  const Bytes bytes{2, 1, 3, 1, 'p', 'r', 1, 2, 2, 1, 1, 8, 0, 1, 9, 0};
  Reader in(bytes);
  const RetryTable table = RetryTable::read(in, 3);
  EXPECT_TRUE(in.done());
  const RunName name{first_id_of("p"), "r"};
  EXPECT_TRUE(table.is_self_chosen(name));
  EXPECT_EQ(*table.receipt({name, 1, 7}), Bytes{9});
  EXPECT_EQ(table.receipt({name, 0}), nullptr);
  EXPECT_FALSE(table.conflicts({name, 1, 7}));
}

TEST(RetryTable, InOlderEntriesANameMayStartAgainAndALateZeroRewindsNothing) {
  const RunName name{kModest, "name"};
  RetryTable table;
  for (const std::uint64_t sequence : {1, 2, 3, 1, 2, 0}) table.remember({name, sequence, 0, true}, {});
  EXPECT_EQ(table.last(name), 2);
  EXPECT_EQ(table.receipt({name, 0}), nullptr);
  EXPECT_NE(table.receipt({name, 1}), nullptr);
}

}  // namespace
}  // namespace kestrel::sequencer
