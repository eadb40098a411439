// A binary search without branches, for short lists where the outcome cannot be predicted.
#pragma once

#include <functional>
#include <span>

namespace kestrel::bits {

/// The place of the last of the ascending items that does not exceed `wanted`, or else 0.
template <typename Item, typename Wanted, typename Projection = std::identity>
std::size_t last_not_above(std::span<const Item> items, Wanted wanted, Projection projection = {}) {
  std::size_t place = 0;
  for (std::size_t count = items.size(); count > 1; count -= count / 2) {
    const auto passes = static_cast<std::size_t>(std::invoke(projection, items[place + count / 2]) <= wanted);
    place += count / 2 & (0 - passes);
  }
  return place;
}

}  // namespace kestrel::bits
