// Sorts some thousands of numbers several times faster than comparing them does.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

namespace kestrel {
inline namespace record {

/// How many passes radix_sort makes over keys up to `largest`.
constexpr unsigned radix_passes(std::uint64_t largest) {
  return static_cast<unsigned>(std::bit_width(largest) + 7) / 8;
}

/// Stable. `key_of` gives an unsigned number, up to `largest`. There are fewer than 2^32 items.
template <typename Item>
void radix_sort(std::vector<Item>& items, std::uint64_t largest, const auto& key_of) {
  std::vector<Item> sorted(items.size());
  for (unsigned shift = 0; shift < 8 * radix_passes(largest); shift += 8) {
    std::array<std::uint32_t, UINT8_MAX + 1> places{};
    for (const Item& item : items) ++places[key_of(item) >> shift & UINT8_MAX];
    for (std::uint32_t before = 0; std::uint32_t & place : places) before += std::exchange(place, before);
    for (const Item& item : items) sorted[places[key_of(item) >> shift & UINT8_MAX]++] = item;
    items.swap(sorted);
  }
}

}  // namespace record
}  // namespace kestrel
