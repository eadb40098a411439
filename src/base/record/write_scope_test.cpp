#include "base/record/write_scope.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/record/commit.h"

namespace kestrel {
namespace {

Bytes bytes_of(const Commit& commit) {
  Bytes bytes;
  Writer out(bytes);
  write_commit(out, commit);
  return bytes;
}

TEST(WriteScope, HoldsTheKeysUnderItsPrefixesAndItsFields) {
  const WriteScope scope{{"EQ:", "FX:E"}, {2, 3}};
  EXPECT_TRUE(scope.has_key("EQ:A"));
  EXPECT_FALSE(scope.has_key("FX:"));
  EXPECT_TRUE(scope.has_keys_under("FX:"));
  EXPECT_TRUE(scope.has_keys_under("EQ:AB"));
  EXPECT_FALSE(scope.has_keys_under("FX:U"));
  EXPECT_TRUE(scope.has_any_field(std::vector<FieldIndex>{1, 3}));
  EXPECT_FALSE(scope.has_any_field(std::vector<FieldIndex>{1, 4}));
}

TEST(WriteScope, OnlyWidensToFit) {
  const WriteScope small{{"EQ:", "FX:"}, {2}};
  EXPECT_EQ(compact_scope(small), small);
  for (const int first_letters : {2, 200}) {
    WriteScope large{.fields = std::vector<FieldIndex>(200)};
    std::iota(large.fields.begin(), large.fields.end(), 1);
    for (int number = 0; number < 1000; ++number)
      large.key_prefixes.push_back(static_cast<char>('A' + number % first_letters) + std::to_string(number));
    const WriteScope compact = compact_scope(large);
    Bytes bytes;
    Writer out(bytes);
    write_scope(out, compact);
    EXPECT_LE(bytes.size(), kMaxWriteScopeBytes);
    for (const std::string& prefix : large.key_prefixes) EXPECT_TRUE(compact.has_key(prefix)) << prefix;
    EXPECT_TRUE(compact.has_any_field(std::vector<FieldIndex>{200}));
    EXPECT_EQ(compact.has_key("Z"), first_letters == 200);
  }
}

TEST(Commit, CarriesTheScopesOfItsSilentPublishers) {
  const Commit commit{
      .mark = true, .silent_publishers = {"a", "b"}, .silent_scopes = {{"b", {{"FX:"}, {1}}}}};
  const Bytes bytes = bytes_of(commit);
  Reader in(bytes);
  EXPECT_EQ(read_commit(in), commit);
}

TEST(Commit, WithoutScopesIsAsTheFirstReleaseStoredIt) {
  const Bytes stored{7, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 'a', 0};
  const Commit commit{.version = 7, .mark = true, .silent_publishers = {"a"}};
  Reader in(stored);
  EXPECT_EQ(read_commit(in), commit);
  EXPECT_EQ(bytes_of(commit), stored);
}

}  // namespace
}  // namespace kestrel
