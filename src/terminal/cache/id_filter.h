// Rules out most record ids at a glance.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::core {

class IdFilter {
 public:
  /// With `count` ids in it, it passes about one other in fifty.
  explicit IdFilter(std::size_t count = 0)
      : words_(std::bit_ceil(std::max<std::size_t>(count * 3 / 4, 8))),
        shift_(32 - 6 - std::countr_zero(words_.size())) {}

  void add(RecordId id) { words_[bit_of(id) / 64] |= std::uint64_t{1} << bit_of(id) % 64; }
  [[nodiscard]] bool may_have(RecordId id) const {
    return (words_[bit_of(id) / 64] >> bit_of(id) % 64 & 1U) != 0;
  }
  [[nodiscard]] std::size_t capacity() const { return words_.size() * 4 / 3; }
  [[nodiscard]] std::size_t memory_bytes() const { return words_.size() * sizeof(std::uint64_t); }

 private:
  [[nodiscard]] std::uint32_t bit_of(RecordId id) const { return id * 0x9E37'79B1U >> shift_; }

  std::vector<std::uint64_t> words_;
  int shift_;
};

}  // namespace kestrel::core
