// Makes pages of a desk's own market out of the live code, which airs none.
#pragma once

#include <vector>

#include "terminal/cache/live_table.h"
#include "terminal/cache/spilled_records.h"

namespace kestrel::core {

/// Their stripes are solved whole. From then on they are cached pages like any other, which recoding renews.
class SolvedPages {
 public:
  /// All must outlive it.
  SolvedPages(const Layout& layout, const PageReader& reader, PageCache& pages, const OwnMarket& market,
              LiveTable& live, SpilledRecords& spilled)
      : layout_(layout), reader_(reader), pages_(pages), market_(market), live_(live), spilled_(spilled) {}

  /// Caches a few of those that have been solved. All of them are to take at most about `bytes`. Throws
  /// FormatError.
  void work(std::size_t bytes, Instant now);

 private:
  void choose(const live_code::Table& table, std::size_t bytes);
  [[nodiscard]] bool is_cached(PageNumber page, GroupSet groups) const;
  /// A record that has spilled is left out, between two slices.
  void put(const live_code::Table& table, PageNumber page, const LiveTable::PackedPage& packed);
  void put_slice(GroupSet groups, wire::PageFrame slice, std::span<const Column> columns);

  const Layout& layout_;
  const PageReader& reader_;
  PageCache& pages_;
  const OwnMarket& market_;
  LiveTable& live_;
  SpilledRecords& spilled_;
  std::vector<PageNumber> wanted_;
  Instant chosen_;
  Instant worked_;
};

}  // namespace kestrel::core
