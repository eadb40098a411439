#include "base/record/load_scope.h"

#include <gtest/gtest.h>

#include <random>

#include "base/record/commit.h"
#include "base/record/limits.h"

namespace kestrel {
namespace {

using Fields = std::vector<FieldIndex>;

Bytes written(const Commit& commit) {
  Bytes bytes;
  Writer out(bytes);
  write_commit(out, commit);
  return bytes;
}

TEST(LoadScope, NeverLosesAKeyOrItsPrefixes) {
  std::mt19937 random(1);
  const auto any_key = [&] {
    std::string key(1 + random() % 12, 'a');
    for (char& letter : key) letter = random() % 4 == 0 ? '\xE9' : 'a';
    return key;
  };
  for (int round = 0; round < 20'000; ++round) {
    std::array keys{any_key(), any_key(), any_key()};
    std::ranges::sort(keys);
    const LoadScope scope(keys[0], keys[2], {});
    ASSERT_TRUE(scope.has_key(keys[1]));
    for (std::size_t length = 0; length <= keys[1].size(); ++length)
      ASSERT_TRUE(scope.has_keys_under(keys[1].substr(0, length)));
  }
}

TEST(LoadScope, LeavesOutOtherKeysAndFields) {
  const LoadScope scope("NSE:A", "NSE:Z", Fields{2, 200});
  EXPECT_FALSE(scope.has_key("FX:EURUSD") || scope.has_key("NSE") || scope.has_key("NYSE:A"));
  EXPECT_FALSE(scope.has_keys_under("FX") || scope.has_keys_under("NY"));
  EXPECT_FALSE(scope.has_any_field(Fields{1, 3}));
  EXPECT_TRUE(scope.has_any_field(Fields{1, 200}));
}

TEST(LoadScope, TakesInAllOfAnother) {
  LoadScope scope("M", "N", Fields{1});
  scope.add(LoadScope("A", "B", Fields{2}));
  EXPECT_EQ(scope, LoadScope("A", "N", Fields{1, 2}));
  scope.add(LoadScope("X", "Y", {}));
  EXPECT_EQ(scope, LoadScope("A", "Y", {}));
}

TEST(LoadScope, AddsLittleToACommitWhateverItsKeys) {
  const std::string longest(kMaxKeyBytes, 'k');
  const Commit commit{.version = 7, .loading = LoadScope(longest, longest, Fields{63, 254})};
  const Bytes bytes = written(commit);
  EXPECT_EQ(bytes.size(), written({.version = 7}).size() + LoadScope::kMostWrittenBytes);
  Reader in(bytes);
  EXPECT_EQ(read_commit(in), commit);
}

}  // namespace
}  // namespace kestrel
