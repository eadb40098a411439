// Records that fit the cache are read at once, however they came, however they changed and however wide they
// are.
#include <algorithm>
#include <numeric>

#include "terminal/core/test_rig.h"
#include "terminal/core/test_traffic.h"

namespace kestrel::terminal_testing {
namespace {

constexpr std::size_t kInBatch = 100;

using Words = std::vector<std::string>;

Words words_of(std::mt19937_64& random, std::size_t count, const std::function<std::string(int)>& letter) {
  Words words(count);
  for (std::string& word : words) {
    for (std::size_t left = 4 + random() % 5; left > 0; --left)
      word += letter(static_cast<int>(random() % 26));
  }
  return words;
}

std::string latin(int letter) { return {static_cast<char>('a' + letter)}; }
std::string cyrillic(int letter) { return {'\xD0', static_cast<char>(0x90 + letter)}; }

std::string phrase(std::mt19937_64& random, const Words& words, std::size_t count) {
  std::string text = words[random() % words.size()];
  while (--count > 0) text += ' ' + words[random() % words.size()];
  return text;
}

/// Neighbours have prices that are close and names that begin alike, so their order matters.
std::vector<Row> chains(const std::function<std::string(int)>& letter) {
  std::mt19937_64 random(4);  // NOLINT(cert-*): tests must repeat
  const Words words = words_of(random, 500, letter);
  std::vector<Row> rows;
  std::string family;
  for (std::int64_t bid = 0; rows.size() < kRecords; bid += static_cast<std::int64_t>(random() % 16)) {
    if (rows.size() % 10 == 0) family = phrase(random, words, 3) + ' ';
    if (rows.size() % 10 == 0) bid = static_cast<std::int64_t>(random() % 1'000'000);
    rows.push_back({numbered_key(rows.size()), bid, bid + static_cast<std::int64_t>(random() % 256),
                    family + phrase(random, words, 4)});
  }
  return rows;
}

store::Store store_of(const Schema& schema, const std::vector<Row>& rows) {
  store::StoreBuilder builder(schema);
  for (const Row& row : rows) builder.add(row);
  return builder.finish();
}

void publish(Rig& rig, std::span<const Row> rows) {
  for (; !rows.empty(); rows = rows.subspan(kInBatch)) {
    std::vector<Command> commands;
    for (const Row& row : rows.first(kInBatch)) {
      commands.push_back({Command::Kind::kSet,
                          std::get<std::string>(row[kKeyField]),
                          {{kBid, row[kBid]}, {kAsk, row[kAsk]}, {kName, row[kName]}}});
    }
    rig.commit_now(std::move(commands));
  }
}

bool reads_at_once(Rig& rig, std::size_t records) {
  return rig.read({.keys = rig.some_keys(500, records)}, 100ms).has_value();
}

/// What the pages take in a terminal that has only just collected them.
double bytes_on_air(Rig& rig) {
  rig.power_on();
  rig.run(2 * rig.broadcaster.status().cycle);
  EXPECT_TRUE(reads_at_once(rig, kRecords));
  return static_cast<double>(rig.status().page_bytes);
}

double bytes_from_a_file(const std::vector<Row>& rows) {
  Rig rig(store_of(quote_schema(), rows));
  rig.run(1s);
  return bytes_on_air(rig);
}

TEST(Fitting, RecordsThatCameInNoOrderCostLittleMoreThanFromAFile) {
  std::vector<Row> rows = chains(latin);
  const double from_a_file = bytes_from_a_file(rows);
  Rig rig{store::Store(quote_schema())};
  std::ranges::shuffle(rows, rig.random);
  publish(rig, rows);
  rig.run(2 * rig.broadcaster.status().cycle);
  EXPECT_TRUE(reads_at_once(rig, kRecords));
  EXPECT_LT(bytes_on_air(rig), from_a_file + 1.5 * kRecords)
      << "each group spells the order of a page's slots";
}

TEST(Fitting, NamesInAnotherAlphabetAreLearnedWithinTwoCycles) {
  const std::vector<Row> renamed = chains(cyrillic);
  Rig rig(store_of(quote_schema(), chains(latin)));
  rig.run(15s);
  publish(rig, renamed);
  rig.run(2 * kMinCycle);
  EXPECT_TRUE(reads_at_once(rig, kRecords));
  EXPECT_LT(bytes_on_air(rig), 1.05 * bytes_from_a_file(renamed));
}

/// With one record changed in each version.
void expect_cached(const Schema& schema, const std::vector<Row>& rows) {
  Rig rig(store_of(schema, rows), 16'000'000, 20'000'000);
  rig.traffic = [&] {
    const auto field = static_cast<FieldIndex>(1 + rig.random() % (schema.fields.size() - 1));
    return std::vector<Command>{{Command::Kind::kSet,
                                 numbered_key(rig.random() % rows.size()),
                                 {{field, rows[rig.random() % rows.size()][field]}}}};
  };
  rig.run(3 * kMinCycle);
  for (int read = 0; read < 3; ++read) EXPECT_TRUE(reads_at_once(rig, rows.size()));
}

TEST(Fitting, RecordsOfTheMostNumbersAreCached) {
  Schema schema{.fields = {{"key", FieldType::kText}}, .groups = {{kKeyField}, {}}};
  while (schema.fields.size() < kMaxFields) {
    schema.groups.back().push_back(static_cast<FieldIndex>(schema.fields.size()));
    schema.fields.push_back({fmt::format("n{}", schema.fields.size()), FieldType::kInt});
  }
  std::mt19937_64 random(5);  // NOLINT(cert-*): tests must repeat
  std::vector<Row> rows(2000);
  for (std::size_t number = 0; Row & row : rows) {
    row.emplace_back(numbered_key(number++));
    while (row.size() < kMaxFields) row.emplace_back(static_cast<std::int64_t>(random() % 1'000'000));
  }
  expect_cached(schema, rows);
}

TEST(Fitting, RecordsOfLongTextAreCached) {
  std::mt19937_64 random(6);  // NOLINT(cert-*): tests must repeat
  const Words words = words_of(random, 5000, latin);
  std::vector<Row> rows;
  while (rows.size() < 2000) {
    rows.push_back({numbered_key(rows.size()), std::int64_t{1}, std::int64_t{2},
                    rows.size() < 1000 ? phrase(random, words, 150) : noise(random, 1000)});
  }
  expect_cached(quote_schema(), rows);
}

}  // namespace
}  // namespace kestrel::terminal_testing
