#include "server/resp/scanner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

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
  store::Store store = ManualFeed().store;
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
    if (changes_server) scanner = std::make_unique<Scanner>();
  } while (request.cursor != 0);
  for (std::size_t number = 0; number < kKeys; number += 10) {
    EXPECT_TRUE(changes_server ? seen.contains(key_of(number)) : seen.count(key_of(number)) == 1) << number;
  }
}

TEST(Scanner, ReturnsEveryLastingKeyOnceWhileRecordsMove) { walk_under_churn(false); }
TEST(Scanner, MissesNoneWhenEachCallGoesToAnotherServer) { walk_under_churn(true); }

TEST(Scanner, LooksOnlyAtKeysWithThePatternsPrefix) {
  store::Store store = ManualFeed().store;
  change(store, Command::Kind::kSet, 0, 5000, 1);
  const ScanResult result = Scanner().scan(store, {.pattern = "a long shared prefix 0420[37]"});
  EXPECT_EQ(result.keys, (std::vector{key_of(4203), key_of(4207)}));
  EXPECT_EQ(result.cursor, 0);
  EXPECT_EQ(Scanner().scan(store, {.cursor = 7, .count = 1}).keys, std::vector{key_of(0)});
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
