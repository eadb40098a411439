#include "server/resp/scanner.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <ctime>
#include <random>
#include <set>

#include "server/resp/glob.h"
#include "server/resp/test_support.h"

namespace kestrel::resp {
namespace {

std::string key_of(std::size_t number) { return fmt::format("a long shared prefix {:05}", number); }

void change(store::Store& store, Command::Kind kind, std::size_t first, std::size_t end, std::size_t step) {
  Batch batch;
  for (std::size_t number = first; number < end; number += step)
    batch.commands.push_back({kind, key_of(number)});
  store::Planner planner(store);
  planner.add(batch);
  store.apply(planner.plan().changes);
}

/// Every tenth key stays, while runs of the others come and go and make pages split and merge.
void walk_under_churn(bool changes_server) {
  constexpr std::size_t kKeys = 6000;
  store::Store store = ManualFeed().store[kRestChannel];
  change(store, Command::Kind::kSet, 0, kKeys, 1);
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must repeat
  auto scanner = std::make_unique<Scanner>();
  std::multiset<std::string> seen;
  ScanRequest request{.count = 200};
  int calls = 0;
  do {
    ASSERT_LT(++calls, 2000);
    const ScanResult result = scanner->scan(store, request);
    seen.insert(result.keys.begin(), result.keys.end());
    request.cursor = result.cursor;
    const std::size_t first = random() % (kKeys / 10) * 10;
    const auto kind = random() % 2 == 0 ? Command::Kind::kSet : Command::Kind::kDelete;
    for (std::size_t offset = 1; offset < 10; ++offset) change(store, kind, first + offset, first + 1500, 10);
    if (changes_server && calls % 3 == 0 && calls < 20) scanner = std::make_unique<Scanner>();
  } while (request.cursor != 0);
  for (std::size_t number = 0; number < kKeys; number += 10) {
    EXPECT_TRUE(changes_server ? seen.contains(key_of(number)) : seen.count(key_of(number)) == 1) << number;
  }
}

TEST(Scanner, ReturnsEveryLastingKeyOnceWhileRecordsMove) { walk_under_churn(false); }
TEST(Scanner, MissesNoneWhenTheWalkChangesServer) { walk_under_churn(true); }

TEST(Scanner, LooksOnlyAtKeysWithThePatternsPrefix) {
  store::Store store = ManualFeed().store[kRestChannel];
  change(store, Command::Kind::kSet, 0, 5000, 1);
  const ScanResult result = Scanner().scan(store, {.pattern = "a long shared prefix 0420[37]"});
  EXPECT_EQ(result.keys, (std::vector{key_of(4203), key_of(4207)}));
  EXPECT_EQ(result.cursor, 0);
  EXPECT_EQ(Scanner().scan(store, {.cursor = 8, .count = 1}).keys, std::vector{key_of(0)});
}

/// The record at the cursor goes, and a later key with the same short hash takes its slot.
void walk_past_a_twin(bool changes_server) {
  const auto short_hash = [](const std::string& key) {
    return std::hash<std::string_view>()(key) % (1U << 28U);
  };
  std::unordered_map<std::size_t, std::string> lower;
  for (int number = 0; number < 100'000; ++number)
    lower[short_hash(fmt::format("b{}", number))] = fmt::format("b{}", number);
  std::string twin = "d";
  for (int number = 0; !lower.contains(short_hash(twin)); ++number) twin = fmt::format("d{}", number);

  store::Store store = ManualFeed().store[kRestChannel];
  const auto commit = [&](Command::Kind kind, const std::string& key) {
    store::Planner planner(store);
    planner.add({.commands = {{kind, key}}});
    store.apply(planner.plan().changes);
  };
  const std::string gone = lower.at(short_hash(twin));
  for (const std::string& key : std::vector<std::string>{"a", gone, "c"}) commit(Command::Kind::kSet, key);
  const std::optional<RecordId> slot = store.find(gone);
  Scanner first;
  Scanner second;
  const std::uint64_t cursor = first.scan(store, {.count = 1}).cursor;
  commit(Command::Kind::kDelete, gone);
  commit(Command::Kind::kSet, twin);
  ASSERT_EQ(store.find(twin), slot);
  const ScanResult rest = (changes_server ? second : first).scan(store, {.cursor = cursor});
  EXPECT_EQ(std::ranges::count(rest.keys, "c"), 1) << "a lasting key was missed";
}

TEST(Scanner, MissesNoneWhenAKeyWithTheSameHashTakesTheCursorsSlot) { walk_past_a_twin(false); }
TEST(Scanner, MissesNoneWhenThatHappensAndTheWalkChangesServer) { walk_past_a_twin(true); }

TEST(Scanner, BelievesNoCursorOfAnotherHistory) {
  store::Store before = ManualFeed().store[kRestChannel];
  store::Store restored = before;
  change(before, Command::Kind::kSet, 0, 10, 1);
  change(restored, Command::Kind::kSet, 2, 10, 1);
  const std::uint64_t cursor = Scanner().scan(before, {.count = 4}).cursor;
  EXPECT_EQ(Scanner().scan(restored, {.cursor = cursor}).keys.at(0), key_of(2));
}

TEST(Scanner, StartsAgainAtACursorThatItHasForgotten) {
  store::Store store = ManualFeed().store[kRestChannel];
  change(store, Command::Kind::kSet, 0, 3, 1);
  Scanner scanner;
  const std::uint64_t cursor = scanner.scan(store, {.count = 1}).cursor;
  EXPECT_EQ(static_cast<std::uint64_t>(static_cast<double>(cursor)), cursor);
  for (int others = 1; others < 16'384; ++others) scanner.scan(store, {.count = 1});
  EXPECT_EQ(scanner.scan(store, {.cursor = cursor}).keys.at(0), key_of(1));
  scanner.scan(store, {.count = 1});
  EXPECT_EQ(scanner.scan(store, {.cursor = cursor}).keys.at(0), key_of(0));
}

TEST(Scanner, RefusesAWalkThatGoesToAnotherServerAtEachCall) {
  ManualFeed feed;
  ListenerState shared{.feed = feed};
  Session session(shared, [] {});
  converse(feed, session, "HSET a bid 1\nHSET b bid 1\n");
  std::uint64_t cursor = 0;
  for (int calls = 0; calls < 8; ++calls)
    cursor = Scanner().scan(feed.store, {.cursor = cursor, .count = 1}).cursor;
  EXPECT_THAT(converse(feed, session, fmt::format("SCAN {}\n", cursor)),
              testing::MatchesRegex("-ERR .* keep a SCAN on one server "));
}

TEST(Scanner, TellsApartTwoRecordsThatHeldOneSlot) {
  store::Store store = ManualFeed().store[kRestChannel];
  change(store, Command::Kind::kSet, 0, 3, 1);
  const std::optional<RecordId> slot = store.find(key_of(1));
  Scanner scanner;
  const std::uint64_t cursor = scanner.scan(store, {.count = 1}).cursor;
  change(store, Command::Kind::kDelete, 1, 2, 1);
  change(store, Command::Kind::kSet, 3, 4, 1);
  ASSERT_EQ(store.find(key_of(3)), slot);
  const std::uint64_t later = scanner.scan(store, {.count = 2}).cursor;
  EXPECT_EQ(scanner.scan(store, {.cursor = cursor}).keys, (std::vector{key_of(2), key_of(3)}));
  EXPECT_EQ(scanner.scan(store, {.cursor = later}).keys, std::vector{key_of(3)});
}

bool glob_matches(std::string_view pattern, std::string_view key) { return Glob(pattern).matches(key); }

TEST(Glob, TheLongestPatternCostsAKeyAboutWhatAShortOneDoes) {
  const std::string key(kMaxKeyBytes, 'a');
  const auto processor_time = [&](const std::string& pattern) {
    const Glob glob(pattern);
    const std::clock_t began = std::clock();
    for (int count = 0; count < 10'000; ++count) EXPECT_FALSE(glob.matches(key));
    return std::clock() - began;
  };
  EXPECT_LT(processor_time("*[" + std::string(kMaxPatternBytes - 3, 'z') + "]"), 10 * processor_time("*z"));
}

TEST(Glob, MatchesUpToTheLongestKey) {
  const std::string key(kMaxKeyBytes, 'a');
  EXPECT_TRUE(glob_matches(std::string(kMaxKeyBytes, '?'), key));
  EXPECT_TRUE(glob_matches("*" + key + "*", key));
  EXPECT_FALSE(glob_matches(key + "?", key));
  EXPECT_FALSE(glob_matches(key.substr(1), key));
}

TEST(Glob, FollowsRedis) {
  for (const char* pattern :
       {"h?llo", "h*o", "*", "**l*o*", "h[ae]llo", "h[^a]llo", "h[f-a]llo", "\\hello"}) {
    EXPECT_TRUE(glob_matches(pattern, "hello")) << pattern;
  }
  for (const char* pattern : {"", "hell", "hello?", "h[^e]llo", "h\\*", "*x*", "hell[", "H*"}) {
    EXPECT_FALSE(glob_matches(pattern, "hello")) << pattern;
  }
  EXPECT_FALSE(glob_matches("*a*a*a*a*a*a*a*a*a*a*a*a*a*b", std::string(kMaxKeyBytes, 'a')));
}

}  // namespace
}  // namespace kestrel::resp
