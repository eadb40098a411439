// Plays days of listings and delistings through the shipped planner and store, and measures what is left.
#pragma once

#include "lab/store_year/dense_ids.h"
#include "lab/store_year/option_market.h"
#include "store/store.h"

namespace kestrel::lab::store_year {

struct Footprint {
  std::size_t records = 0;
  std::size_t live_pages = 0;
  std::size_t page_numbers = 0;
  std::size_t memory_bytes = 0;  ///< What the columns have reserved.
  std::size_t checkpoint_bytes = 0;
  std::size_t listed = 0;  ///< Since the first day.
  std::size_t moved = 0;   ///< Likewise, by splits and merges.
};

class Year {
 public:
  Year(std::size_t records, std::uint64_t seed);

  void pass_days(int count);
  [[nodiscard]] Footprint footprint() const;
  /// What one airing of every page takes, which sets the cycle.
  [[nodiscard]] std::size_t coded_bytes() const;
  [[nodiscard]] std::size_t coded_bytes_with_dense_ids() const;

 private:
  void commit(std::span<const Command> commands);

  OptionMarket market_;
  Store store_{option_schema()};
  DenseIds dense_;
  std::size_t listed_ = 0;
  std::size_t listings_ = 0;
};

}  // namespace kestrel::lab::store_year
