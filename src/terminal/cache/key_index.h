// Finds the page of keys whose range may hold a key.
#pragma once

#include <endian.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::core {

/// Pages in the order of their lower bounds. It keeps only the start of each bound, and asks for the rest in
/// a tie.
class KeyIndex {
 public:
  using LowerOf = std::function<std::string(PageNumber)>;

  void insert(PageNumber page, const LowerOf& lower_of) {
    entries_.reserve(entries_.size() / 256 * 256 + 256);
    entries_.insert(after(lower_of(page), lower_of), entry_of(lower_of(page), page));
  }
  void erase(PageNumber page, const LowerOf& lower_of) {
    const auto found = std::find_if(std::make_reverse_iterator(after(lower_of(page), lower_of)),
                                    entries_.crend(), [&](const Entry& entry) { return entry.page == page; });
    entries_.erase(std::prev(found.base()));
  }
  void clear() { entries_.clear(); }
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::size_t memory_bytes() const { return entries_.capacity() * sizeof(Entry); }

  /// The last page whose lower bound is not above `key`.
  [[nodiscard]] std::optional<PageNumber> last_up_to(std::string_view key, const LowerOf& lower_of) const {
    const auto end = after(key, lower_of);
    return end == entries_.begin() ? std::nullopt : std::optional(std::prev(end)->page);
  }

  /// The share of the pages that come before that one, which is less than all.
  [[nodiscard]] double share_before(std::string_view key, const LowerOf& lower_of) const {
    const auto place = std::max<std::ptrdiff_t>(after(key, lower_of) - entries_.begin(), 1) - 1;
    return static_cast<double>(place) / static_cast<double>(std::max<std::size_t>(entries_.size(), 1));
  }

  /// As last_up_to() for each key, but it may be wrong for one that begins as a bound does. The searches go
  /// side by side, so that their misses of the processor's cache overlap.
  [[nodiscard]] std::vector<PageNumber> guess_pages(std::span<const std::string_view> keys) const {
    if (entries_.empty()) return {};
    std::vector<Entry> searches;  // Each has its place so far in place of a page.
    searches.reserve(keys.size());
    for (const std::string_view key : keys) searches.push_back(entry_of(key));
    for (std::size_t count = entries_.size(); count > 1; count -= count / 2) {
      for (Entry& search : searches) {
        const Entry& entry = entries_[search.page + count / 2];
        const std::uint64_t borrow = search.low < entry.low ? 1 : 0;
        search.page += count / 2 & -static_cast<std::size_t>(entry.high + borrow <= search.high);
      }
    }
    std::vector<PageNumber> pages;
    pages.reserve(keys.size());
    for (const Entry& search : searches) pages.push_back(entries_[search.page].page);
    return pages;
  }

 private:
  /// A bound's first twelve bytes, padded with zeros, as numbers that compare as the bytes do.
  struct Entry {
    std::uint64_t high = 0;
    std::uint32_t low = 0;
    PageNumber page = 0;
  };

  static Entry entry_of(std::string_view key, PageNumber page = 0) {
    std::array<char, sizeof(Entry::high) + sizeof(Entry::low)> start{};
    key.copy(start.data(), start.size());
    Entry entry{.page = page};
    std::memcpy(&entry.high, start.data(), sizeof entry.high);
    std::memcpy(&entry.low, start.data() + sizeof entry.high, sizeof entry.low);
    return {be64toh(entry.high), be32toh(entry.low), page};
  }

  /// The index is seldom in the processor's cache. So the search has no branch to mispredict, and asks for
  /// both of the entries that it may need next.
  [[nodiscard]] std::vector<Entry>::const_iterator after(std::string_view key,
                                                         const LowerOf& lower_of) const {
    const Entry sought = entry_of(key);
    const auto passes = [&](const Entry& entry) -> std::ptrdiff_t {
      if (entry.high == sought.high) [[unlikely]]
        return entry.low != sought.low ? entry.low < sought.low : lower_of(entry.page) <= key;
      return entry.high < sought.high;
    };
    auto first = entries_.begin();
    for (std::ptrdiff_t count = std::ssize(entries_); count > 1; count -= count / 2) {
      __builtin_prefetch(&first[count / 4]);
      __builtin_prefetch(&first[count / 2 + count / 4]);
      first += count / 2 & -passes(first[count / 2]);
    }
    return entries_.empty() ? first : first + passes(*first);
  }

  std::vector<Entry> entries_;
};

}  // namespace kestrel::core
