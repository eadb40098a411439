#include "terminal/reads/key_order.h"

#include <endian.h>

#include <algorithm>
#include <array>

#include "format/bits/text_tokens.h"

namespace kestrel::core {

// Most comparisons are settled by the first sixteen bytes in which any keys differ, held as numbers.
std::vector<std::uint32_t> key_order(std::span<const std::string> keys) {
  struct Entry {
    std::uint64_t high;
    std::uint64_t low;
    std::uint32_t place;
  };
  std::size_t shared = SIZE_MAX;
  for (const std::string& key : keys)
    shared = bits::common_prefix(std::string_view(key).substr(0, shared), keys.front());
  std::vector<Entry> entries;
  entries.reserve(keys.size());
  for (const std::string& key : keys) {
    std::array<std::uint64_t, 2> start{};
    key.copy(reinterpret_cast<char*>(start.data()), sizeof start, shared);
    entries.push_back({be64toh(start[0]), be64toh(start[1]), static_cast<std::uint32_t>(entries.size())});
  }
  std::ranges::sort(entries, [&](const Entry& one, const Entry& other) {
    if (one.high != other.high) return one.high < other.high;
    return one.low != other.low ? one.low < other.low : keys[one.place] < keys[other.place];
  });
  std::vector<std::uint32_t> order(keys.size());
  std::ranges::transform(entries, order.begin(), &Entry::place);
  return order;
}

}  // namespace kestrel::core
