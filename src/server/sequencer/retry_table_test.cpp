#include "server/sequencer/retry_table.h"

#include <gtest/gtest.h>

#include "server/sequencer/server_state.h"

namespace kestrel::sequencer {
namespace {

RetryKey key(const std::string& publisher, std::size_t series, std::uint64_t sequence = 1) {
  return {series_of({publisher, {{std::to_string(series), sequence}}}), sequence};
}

TEST(RetryTable, OnePublishersManySeriesDoNotPushAnothersOut) {
  RetryTable table;
  table.remember(key("modest", 0), {});
  for (std::size_t series = 0; series < RetryTable::kMostSeries; ++series)
    table.remember(key("greedy", series), {});
  EXPECT_NE(table.receipt(key("modest", 0)), nullptr);
  EXPECT_EQ(table.receipt(key("greedy", 0)), nullptr);
}

TEST(RetryTable, OnePublishersManyBytesDoNotPushAnothersOut) {
  RetryTable table;
  table.remember(key("modest", 0), Bytes(200'000));
  for (std::size_t series = 0; series < 400; ++series) table.remember(key("greedy", series), Bytes(100'000));
  EXPECT_LE(table.bytes(), RetryTable::kMostBytes);
  EXPECT_NE(table.receipt(key("modest", 0)), nullptr);
}

TEST(RetryTable, APublishersSeriesOutlastItsCredentialsButDoNotPassToANewOneOfItsName) {
  ServerState state;
  const auto commit = [&](const PublisherRoster& roster) {
    Entry entry;
    entry.controls = {.publishers = roster};
    state.apply(entry);
  };
  commit({{1, {"r"}}, {9, {"rr"}}});
  for (const char* publisher : {"r", "rr"}) state.retries.remember(key(publisher, 0), Bytes(10));
  const std::size_t of_both = state.retries.bytes();
  commit({{1, {"", true}}, {2, {"r"}}, {9, {"rr"}}});
  commit({{1, {"", true}}, {2, {"r", true}}, {9, {"rr"}}});
  EXPECT_TRUE(state.retries.committed(key("r", 0)));
  commit({{1, {"", true}}, {2, {"", true}}, {9, {"rr"}}});
  commit({{1, {"", true}}, {2, {"r"}}, {9, {"rr"}}});
  EXPECT_TRUE(state.retries.committed(key("r", 0))) << "it was forgotten by mistake, and put back";
  commit({{1, {"", true}}, {2, {"", true}}, {9, {"rr"}}});
  commit({{1, {"", true}}, {2, {"", true}}, {3, {"r"}}, {9, {"rr"}}});
  EXPECT_FALSE(state.retries.committed(key("r", 0)));
  EXPECT_TRUE(state.retries.committed(key("rr", 0)));
  EXPECT_EQ(state.retries.bytes(), of_both / 2);
  commit({{3, {"r"}}, {9, {"", true}}});
  commit({{3, {"rr"}}, {9, {"", true}}});
  EXPECT_FALSE(state.retries.committed(key("rr", 0))) << "nor to one that is renamed";
}

TEST(RetryTable, ACopySharesItsReceiptsAndKeepsThemWhateverFollows) {
  const auto receipt_for = [](std::uint64_t sequence) { return Bytes(1 + sequence % 7, sequence % 251); };
  constexpr std::uint64_t kLast = RetryTable::kMostReceiptsInSeries + 100;
  RetryTable table;
  for (std::uint64_t sequence = 1; sequence <= kLast; ++sequence)
    table.remember(key("a", 0, sequence), receipt_for(sequence));
  const RetryTable copy = table;
  for (std::uint64_t sequence = kLast + 1; sequence <= kLast + 1000; ++sequence)
    table.remember(key("a", 0, sequence), {});

  EXPECT_EQ(copy.receipt(key("a", 0, kLast / 2)), table.receipt(key("a", 0, kLast / 2)));
  EXPECT_EQ(table.receipt(key("a", 0, 1100)), nullptr);
  EXPECT_EQ(*table.receipt(key("a", 0, 1101)), receipt_for(1101));
  EXPECT_EQ(copy.receipt(key("a", 0, 100)), nullptr);
  for (std::uint64_t sequence = 101; sequence <= kLast; ++sequence)
    ASSERT_EQ(*copy.receipt(key("a", 0, sequence)), receipt_for(sequence));
}

TEST(RetryTable, ACheckpointKeepsDigestsAndTheFirstOutlastsItsReceipt) {
  constexpr std::uint64_t kLast = RetryTable::kMostReceiptsInSeries + 2;
  ServerState state;
  for (std::uint64_t sequence = 1; sequence <= kLast; ++sequence)
    state.retries.remember({"run", sequence, sequence}, {});
  const RetryTable table = decode_server_state(encode_server_state(state)).retries;
  EXPECT_EQ(table.bytes(), state.retries.bytes());
  ASSERT_EQ(table.receipt({"run", 1}), nullptr);
  for (const std::uint64_t sequence : {std::uint64_t{1}, kLast}) {
    EXPECT_FALSE(table.conflicts({"run", sequence, sequence}));
    EXPECT_TRUE(table.conflicts({"run", sequence, 7}));
  }
  EXPECT_FALSE(table.conflicts({"run", kLast + 1, 7}));
}

TEST(RetryTable, OfFormatThreeTakesAnyCommandsForARepeat) {
  // One series, "r", whose number 1 has the receipt {9}.
  const Bytes bytes{1, 1, 1, 'r', 1, 1, 1, 0, 1, 9, 1};
  Reader in(bytes);
  const RetryTable table = RetryTable::read(in, 3);
  EXPECT_TRUE(in.done());
  EXPECT_EQ(*table.receipt({"r", 1, 7}), Bytes{9});
  EXPECT_FALSE(table.conflicts({"r", 1, 7}));
}

TEST(RetryTable, ASeriesThatStartsAfreshKeepsNoEarlierReceipt) {
  RetryTable table;
  table.remember(key("a", 0, 1), {});
  table.remember(key("a", 0, 2), {});
  table.remember(key("a", 0, 1), {});
  EXPECT_EQ(table.receipt(key("a", 0, 0)), nullptr);
}

TEST(RetryTable, APublishersOldestReceiptsGoFirstWhicheverSeriesHasThem) {
  const Bytes receipt(10'000);
  RetryTable table;
  for (std::size_t idle = 2; idle < 1000; ++idle) {
    for (std::uint64_t sequence = 1; sequence <= 3; ++sequence)
      table.remember(key("a", idle, sequence), receipt);
  }
  Bytes saved;
  Writer out(saved);
  table.write(out);
  Reader in(saved);
  table = RetryTable::read(in);
  for (std::uint64_t sequence = 1; sequence <= 2500; ++sequence) {
    for (const std::size_t live : {0, 1}) table.remember(key("a", live, sequence), receipt);
    for (const std::size_t live : {0, 1})
      ASSERT_NE(table.receipt(key("a", live, sequence > 1500 ? sequence - 1500 : 1)), nullptr) << sequence;
  }
  EXPECT_EQ(table.receipt(key("a", 999, 3)), nullptr);
  EXPECT_LE(table.bytes(), RetryTable::kMostBytes);
}

}  // namespace
}  // namespace kestrel::sequencer
