// Copies of one block's shards, in a few runs of memory.
#pragma once

#include <algorithm>

#include "wire/parity.h"

namespace kestrel {

class ShardSet {
 public:
  /// It will be given at most `count` shards, of one size.
  explicit ShardSet(std::size_t count) : count_(count) { shards_.reserve(count); }
  ShardSet(ShardSet&&) = default;
  ShardSet& operator=(ShardSet&&) = default;
  ShardSet(const ShardSet&) = delete;
  ShardSet& operator=(const ShardSet&) = delete;
  ~ShardSet() = default;

  void add(std::uint8_t index, ByteView bytes) {
    if (shards_.size() % kShardsInARun == 0)
      runs_.emplace_back().reserve(std::min(kShardsInARun, count_ - shards_.size()) * bytes.size());
    Writer(runs_.back()).raw(bytes);
    shards_.push_back({index, ByteView(runs_.back()).last(bytes.size())});
  }

  [[nodiscard]] std::span<const Shard> shards() const { return shards_; }
  [[nodiscard]] std::size_t size() const { return shards_.size(); }
  /// How many shards it has taken memory for.
  [[nodiscard]] std::size_t room() const { return std::min(runs_.size() * kShardsInARun, count_); }

 private:
  /// A place on the heap for each shard cost more than the copy.
  static constexpr std::size_t kShardsInARun = 16;

  std::size_t count_;
  std::vector<Bytes> runs_;
  std::vector<Shard> shards_;
};

}  // namespace kestrel
