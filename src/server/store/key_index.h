// Finds a store's records by the hashes of their keys, usually in one line of the processor's cache.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::store {

/// It holds no keys, so callers compare those. A copy is cheap, since it shares what neither has changed.
class KeyIndex {
 public:
  struct Entry {
    std::uint32_t tag = kFree;
    RecordId id = 0;
  };

  /// With room for that many keys.
  explicit KeyIndex(std::size_t expected = 0);

  /// The records whose keys may have this hash. There is seldom more than one.
  [[nodiscard]] std::span<const Entry> candidates(std::uint64_t hash) const {
    const std::uint32_t tag = tag_of(hash);
    const Entry* first = shard_of(hash).home(tag);
    while (first->tag < tag) ++first;
    const Entry* end = first;
    while (end->tag == tag) ++end;
    return {first, end};
  }
  /// Whether the candidates may lack a key with this hash. Keys that are made to collide are left out, or
  /// each would slow all the others.
  [[nodiscard]] bool may_lack(std::uint64_t hash) const { return shard_of(hash).left_out > 0; }
  [[nodiscard]] const void* home_of(std::uint64_t hash) const { return shard_of(hash).home(tag_of(hash)); }
  /// One address in each 64 KiB of its memory.
  void sample_memory(std::vector<const void*>& addresses) const;

  void insert(std::uint64_t hash, RecordId id);
  /// It must have been inserted.
  void erase(std::uint64_t hash, RecordId id);

 private:
  static constexpr std::uint32_t kFree = UINT32_MAX;
  /// Each grows by itself, so that no version waits long for that.
  static constexpr std::size_t kShards = 64;

  /// The entries are sorted by tag, and each lies at its home or as soon after it as it can. The last is
  /// free.
  struct Shard {
    explicit Shard(std::size_t expected);
    [[nodiscard]] std::size_t place_for(std::uint32_t tag) const { return tag * homes >> 32U; }
    [[nodiscard]] const Entry* home(std::uint32_t tag) const { return &entries[place_for(tag)]; }
    void refit();
    void keep_last_free();

    std::uint64_t homes;
    std::vector<Entry> entries;
    std::size_t count = 0;
    std::size_t left_out = 0;
  };

  static std::uint32_t tag_of(std::uint64_t hash) {
    return std::min(static_cast<std::uint32_t>(hash >> 32U), kFree - 1);
  }
  [[nodiscard]] const Shard& shard_of(std::uint64_t hash) const { return *shards_[hash % kShards]; }

  std::array<std::shared_ptr<const Shard>, kShards> shards_;
};

}  // namespace kestrel::store
