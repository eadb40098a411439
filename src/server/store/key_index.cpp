#include "server/store/key_index.h"

#include <algorithm>

#include "base/record/assert.h"
#include "base/record/unshare.h"

namespace kestrel::store {
namespace {

// A shard is fitted with 10 homes for every 7 keys, and again once it has 4 keys for every 5.
constexpr std::size_t homes_for(std::size_t keys) { return keys * 10 / 7 + 8; }
constexpr bool is_crowded(std::size_t keys, std::size_t homes) { return keys * 5 > homes * 4; }
/// A run of entries this long comes by chance less than once in 10^20 insertions.
constexpr std::size_t kLongestRun = 2048;
constexpr std::size_t kSpareEntries = 16;

}  // namespace

KeyIndex::KeyIndex(std::size_t expected) { shards_.fill(std::make_shared<Shard>(expected / kShards)); }

KeyIndex::Shard::Shard(std::size_t expected) : homes(homes_for(expected)), entries(homes + kSpareEntries) {}

void KeyIndex::Shard::keep_last_free() {
  if (entries.back().tag == kFree) return;
  entries.reserve(entries.size() + kSpareEntries);
  entries.resize(entries.size() + kSpareEntries);
}

void KeyIndex::Shard::refit() {
  Shard larger(count);
  std::size_t next = 0;
  for (const Entry& entry : entries) {
    if (entry.tag == kFree) continue;
    next = std::max(next, larger.place_for(entry.tag));
    larger.entries[next++] = entry;
    larger.keep_last_free();
  }
  homes = larger.homes;
  entries = std::move(larger.entries);
}

void KeyIndex::insert(std::uint64_t hash, RecordId id) {
  Shard& shard = unshare(shards_[hash % kShards]);
  if (is_crowded(shard.count + 1, shard.homes)) shard.refit();
  Entry entry{tag_of(hash), id};
  const std::span run = std::span(shard.entries).subspan(shard.place_for(entry.tag));
  std::size_t free = 0;
  while (run[free].tag != kFree && free < kLongestRun) ++free;
  if (free == kLongestRun) {
    ++shard.left_out;
    return;
  }
  for (; free > 0 && run[free - 1].tag > entry.tag; --free) run[free] = run[free - 1];
  run[free] = entry;
  ++shard.count;
  shard.keep_last_free();
}

void KeyIndex::erase(std::uint64_t hash, RecordId id) {
  Shard& shard = unshare(shards_[hash % kShards]);
  const std::span<const Entry> found = candidates(hash);
  const auto entry = std::ranges::find(found, id, &Entry::id);
  if (entry == found.end()) {
    KESTREL_ASSERT(shard.left_out > 0);
    --shard.left_out;
    return;
  }
  std::vector<Entry>& entries = shard.entries;
  auto gap = static_cast<std::size_t>(&*entry - entries.data());
  for (; entries[gap + 1].tag != kFree && shard.place_for(entries[gap + 1].tag) <= gap; ++gap)
    entries[gap] = entries[gap + 1];
  entries[gap] = {};
  --shard.count;
}

void KeyIndex::sample_memory(std::vector<const void*>& addresses) const {
  constexpr std::size_t kStep = std::size_t{64} * 1024 / sizeof(Entry);
  for (const auto& shard : shards_) {
    for (std::size_t at = kStep / 2; at < shard->entries.size(); at += kStep)
      addresses.push_back(&shard->entries[at]);
  }
}

}  // namespace kestrel::store
