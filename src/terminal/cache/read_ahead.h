// The stripes of the live code that scans will need next.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "format/live_code/table.h"
#include "terminal/cache/page_cache.h"

namespace kestrel::core {

/// Every stripe takes most of a turn to collect, so each piece of a scan would otherwise wait as long as the
/// first. A scan is known by the end of its range.
class ReadAhead {
 public:
  /// Replaces a scan's stripes by those of the first `records` keys of what is left of its range.
  void follow(const KeyRange& range, std::size_t records, const PageCache& pages,
              const live_code::Table& table);
  /// Call with each symbol. A scan that asks for no piece in a whole turn is forgotten.
  void count_symbol();
  /// Gives up the stripe that is furthest ahead, if there is any.
  std::optional<std::uint32_t> shorten();

  [[nodiscard]] const std::set<std::uint32_t>& stripes() const { return stripes_; }

 private:
  struct Scan {
    std::vector<std::uint32_t> stripes;  ///< In the order in which it needs them.
    std::size_t symbols_left = 0;
  };

  void gather();

  std::map<std::optional<std::string>, Scan> scans_;
  std::set<std::uint32_t> stripes_;
};

}  // namespace kestrel::core
