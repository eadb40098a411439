// Copies of one block's shards, in a few runs of memory.
#pragma once

#include <algorithm>

#include "format/wire/parity.h"

namespace kestrel::wire {

class ShardSet {
 public:
  /// It will be given about `count` shards, of one size.
  explicit ShardSet(std::size_t count) : run_shards_(std::min(count, kShardsInARun)) {
    shards_.reserve(count);
  }
  ShardSet(ShardSet&&) = default;
  ShardSet& operator=(ShardSet&&) = default;
  ShardSet(const ShardSet&) = delete;
  ShardSet& operator=(const ShardSet&) = delete;
  ~ShardSet() = default;

  /// Takes memory from `spares` while there is any.
  void add(std::uint8_t index, ByteView bytes, std::vector<Bytes>& spares) {
    if (shards_.size() % run_shards_ == 0) {
      runs_.emplace_back();
      if (run_shards_ == kShardsInARun && !spares.empty()) {
        runs_.back().swap(spares.back());
        spares.pop_back();
      }
      runs_.back().clear();
      runs_.back().reserve(run_shards_ * bytes.size());
      bytes_ += runs_.back().capacity();
    }
    Writer(runs_.back()).raw(bytes);
    shards_.push_back({index, ByteView(runs_.back()).last(bytes.size())});
  }

  [[nodiscard]] std::span<const Shard> shards() const { return shards_; }
  /// How many shards it has taken memory for.
  [[nodiscard]] std::size_t room() const { return runs_.size() * run_shards_; }
  [[nodiscard]] std::size_t memory_bytes() const { return bytes_ + shards_.capacity() * sizeof(Shard); }

  /// Leaves its memory in `spares`, up to what one large block takes.
  void retire(std::vector<Bytes>& spares) && {
    for (; run_shards_ == kShardsInARun && !runs_.empty() && spares.size() < kMostSpares; runs_.pop_back())
      spares.push_back(std::move(runs_.back()));
  }

 private:
  /// A place on the heap for each shard cost more than the copy.
  static constexpr std::size_t kShardsInARun = 16;
  static constexpr std::size_t kMostSpares = 16;

  std::size_t run_shards_;
  std::size_t bytes_ = 0;
  std::vector<Bytes> runs_;
  std::vector<Shard> shards_;
};

}  // namespace kestrel::wire
