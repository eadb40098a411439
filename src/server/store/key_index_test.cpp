#include "server/store/key_index.h"

#include <gtest/gtest.h>

#include <random>

#include "server/store/test_support.h"

namespace kestrel::store_testing {
namespace {

bool names(const store::KeyIndex& index, std::uint64_t hash, RecordId id) {
  return std::ranges::count(index.candidates(hash), id, &store::KeyIndex::Entry::id) == 1;
}

TEST(KeyIndex, NamesExactlyItsKeysAsItGrowsAndShrinksAndACopyStaysAsItWas) {
  std::mt19937_64 random(1);
  store::KeyIndex index;
  std::vector<std::uint64_t> hashes;
  for (RecordId id = 0; id < 60'000; ++id) {
    // Some repeat, and some crowd either end of a shard.
    const std::array choices{random(), random(), id > 0 ? hashes[random() % id] : 0, random() >> 12U,
                             ~(random() >> 12U)};
    index.insert(hashes.emplace_back(choices[random() % choices.size()]), id);
  }
  const store::KeyIndex copy = index;
  for (RecordId id = 0; id < hashes.size(); id += 3) index.erase(hashes[id], id);
  for (RecordId id = 0; id < hashes.size(); ++id) {
    ASSERT_FALSE(index.may_lack(hashes[id]));
    ASSERT_EQ(names(index, hashes[id], id), id % 3 != 0);
    ASSERT_TRUE(names(copy, hashes[id], id));
  }
}

TEST(KeyIndex, LeavesOutAFloodOfOneHashAndSaysSoUntilThatHasGone) {
  constexpr std::uint64_t kHash = 0x1234'5678'9ABC'DEF0;
  constexpr RecordId kFlood = 10'000;
  store::KeyIndex index;
  for (RecordId id = 0; id < kFlood; ++id) index.insert(kHash, id);
  EXPECT_LT(index.candidates(kHash).size(), kFlood / 2);
  EXPECT_FALSE(index.may_lack(kHash + 1));
  for (RecordId id = 0; id < kFlood; ++id) {
    ASSERT_TRUE(index.may_lack(kHash));
    index.erase(kHash, id);
  }
  EXPECT_FALSE(index.may_lack(kHash));
  EXPECT_TRUE(index.candidates(kHash).empty());
}

/// The index cannot tell them apart.
std::pair<std::string, std::string> twin_keys() {
  store::KeyIndex index;
  for (RecordId number = 0;; ++number) {
    const std::uint64_t hash = quick_hash(numbered_key(number));
    if (const auto same = index.candidates(hash); !same.empty())
      return {numbered_key(same.front().id), numbered_key(number)};
    index.insert(hash, number);
  }
}

TEST(KeyIndex, AWriteToAKeyNeverLandsOnItsTwin) {
  const auto [key, twin] = twin_keys();
  store::Store store(quote_schema());
  const auto bid_of = [&](const std::string& wanted) {
    const std::optional<RecordId> id = store.find(wanted);
    return id ? store.row(*id)[kBid] : Value("absent");
  };
  commit(store, {set_bid(key, 1)});
  EXPECT_EQ(commit(store, {delete_key(twin)}), Changes());
  commit(store, {set_bid(twin, 2), set_bid(key, 3), set_bid(twin, 4)});
  EXPECT_EQ(std::pair(bid_of(key), bid_of(twin)), std::pair(Value(3), Value(4)));
  commit(store, {set_bid(key, 5), set_bid(twin, 6)});
  EXPECT_EQ(std::pair(bid_of(key), bid_of(twin)), std::pair(Value(5), Value(6)));
  commit(store, {delete_key(key)});
  EXPECT_EQ(std::pair(bid_of(key), bid_of(twin)), std::pair(Value("absent"), Value(6)));
}

TEST(KeyIndex, AStoreFindsTheKeysThatItLeavesOut) {
  // They all have one shard, and homes in its first thirty-second.
  std::vector<Command> listings;
  for (std::size_t number = 0; listings.size() < 2600; ++number) {
    const std::string key = std::to_string(number);
    if (const std::uint64_t hash = quick_hash(key); hash % 64 == 0 && hash >> 59U == 0)
      listings.push_back(set_bid(key, 1));
  }
  store::Store store(quote_schema());
  commit(store, listings);
  ASSERT_TRUE(store.index().may_lack(0));
  for (Command& command : listings) command.fields[0].second = 2;
  EXPECT_EQ(commit(store, listings).edits.size(), listings.size());
  for (const Command& command : listings)
    ASSERT_EQ(store.row(store.find(command.key).value())[kBid], Value(2));
}

}  // namespace
}  // namespace kestrel::store_testing
