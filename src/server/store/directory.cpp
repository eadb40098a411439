#include "server/store/directory.h"

#include <algorithm>

namespace kestrel::store {
namespace {

/// Prefixes that differ are ordered as their keys are.
__uint128_t prefix_of(std::string_view key) {
  std::array<char, sizeof(__uint128_t)> bytes{};
  key.copy(bytes.data(), bytes.size());
  const auto [high, low] = std::bit_cast<std::array<std::uint64_t, 2>>(bytes);
  return __uint128_t{__builtin_bswap64(high)} << 64U | __builtin_bswap64(low);
}

}  // namespace

Directory Directory::changed(Pages pages, std::span<const PageNumber> leaving,
                             std::span<const PageNumber> arriving) const {
  Directory next;
  std::vector<Entry>& entries = next.entries_;
  entries.reserve(size() + arriving.size());
  std::ranges::copy_if(entries_, std::back_inserter(entries),
                       [&](const Entry& entry) { return !std::ranges::binary_search(leaving, entry.page); });
  const auto staying = static_cast<std::ptrdiff_t>(entries.size());
  for (const PageNumber number : arriving) entries.push_back({prefix_of(pages[number]->range.lower), number});
  const auto below = [pages](const Entry& left, const Entry& right) {
    if (left.prefix != right.prefix) return left.prefix < right.prefix;
    return pages[left.page]->range.lower < pages[right.page]->range.lower;
  };
  std::sort(entries.begin() + staying, entries.end(), below);
  std::inplace_merge(entries.begin(), entries.begin() + staying, entries.end(), below);
  return next;
}

std::size_t Directory::position_for(Pages pages, std::string_view key) const {
  const __uint128_t prefix = prefix_of(key);
  std::size_t position = 0;
  for (std::size_t span = size(); span > 1; span -= span / 2) {
    const Entry& entry = entries_[position + span / 2];
    bool at_most = entry.prefix < prefix;
    if (entry.prefix == prefix) [[unlikely]]
      at_most = pages[entry.page]->range.lower <= key;
    // The choice is arithmetic, since a branch here would be mispredicted half the time.
    position += span / 2 * static_cast<std::size_t>(at_most);
  }
  return position;
}

bool Directory::meets_neighbours(Pages pages, std::size_t position) const {
  const auto range = [&](std::size_t at) -> const KeyRange& { return pages[page_at(at)]->range; };
  const auto& [lower, upper] = range(position);
  const bool meets_previous =
      position == 0 ? lower.empty() : range(position - 1).upper == lower && range(position - 1).lower < lower;
  const bool meets_next =
      position + 1 == size() ? !upper : upper == range(position + 1).lower && lower < upper;
  return meets_previous && meets_next;
}

}  // namespace kestrel::store
