// Remembers, in each lane, which row came after a value when it was last seen.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace kestrel::page_codec {

class Followers {
 public:
  explicit Followers(std::size_t lanes = 0) : rows_(lanes * kPlaces) {}

  /// Notes that `row` follows `value`, and returns the last row that followed one with its hash, or else 0.
  int exchange(std::uint64_t value, int row, std::size_t lane) {
    return std::exchange(rows_[lane * kPlaces + (value * 0x9E3779B97F4A7C15U >> 56U)],
                         static_cast<std::uint8_t>(row));
  }

 private:
  static constexpr std::size_t kPlaces = 256;

  std::vector<std::uint8_t> rows_;
};

}  // namespace kestrel::page_codec
