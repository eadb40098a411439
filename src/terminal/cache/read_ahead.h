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
  struct Reach {
    std::size_t piece = 0;    ///< The records that the present piece is sure to give.
    std::size_t records = 0;  ///< Those, and the ones to read ahead.
  };
  /// Replaces a scan's stripes by those at the start of what is left of its range.
  void follow(const KeyRange& range, Reach reach, const PageCache& pages, const live_code::Table& table);
  /// Call with each symbol. A scan that asks for no piece in a whole turn is forgotten.
  void count_symbol();
  /// Gives up a stripe that a waiting piece has used up, or else the one that is furthest ahead.
  std::optional<std::uint32_t> shorten();

  [[nodiscard]] const std::set<std::uint32_t>& stripes() const { return stripes_; }

 private:
  struct Scan {
    std::vector<std::uint32_t> stripes;  ///< In the order in which it needs them.
    std::size_t of_piece = 0;            ///< So many of the first are of no use to later pieces.
    std::size_t symbols_left = 0;
    std::size_t fetched_below =
        0;  ///< With fewer symbols left, the piece has had time to ask for its records.
  };

  void gather();
  static std::uint32_t take_least_useful(Scan& scan);

  std::map<std::optional<std::string>, Scan> scans_;
  std::set<std::uint32_t> stripes_;
};

}  // namespace kestrel::core
