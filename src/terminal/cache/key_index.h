// Finds the page of keys whose range may hold a key.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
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
    entries_.insert(after(lower_of(page), lower_of), {start_of(lower_of(page)), page});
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

 private:
  using Start = std::array<unsigned char, 12>;  ///< Padded with zeros.
  struct Entry {
    Start start{};
    PageNumber page = 0;
  };

  static Start start_of(std::string_view key) {
    Start start{};
    std::copy_n(key.begin(), std::min(key.size(), start.size()), start.begin());
    return start;
  }
  [[nodiscard]] std::vector<Entry>::const_iterator after(std::string_view key,
                                                         const LowerOf& lower_of) const {
    const Start start = start_of(key);
    return std::ranges::partition_point(entries_, [&](const Entry& entry) {
      return entry.start != start ? entry.start < start : lower_of(entry.page) <= key;
    });
  }

  std::vector<Entry> entries_;
};

}  // namespace kestrel::core
