// Catches files that parse, but almost surely do not mean what they say.
#pragma once

#include "base/record/schema.h"

namespace kestrel::importer {

/// What times in this range would be counted in, if not nanoseconds, and how to read them. Otherwise empty.
std::string_view other_time_unit(std::int64_t least, std::int64_t most);

class Plausibility {
 public:
  /// `counted_times` are the timestamp fields whose unit the options leave unstated.
  Plausibility(const Schema& schema, std::vector<FieldIndex> counted_times);

  void add(const Row& row);
  /// Throws InputError if the last row totals the others, or a column of nanoseconds is in another unit.
  void check(const Row& last_row, std::uint64_t last_line) const;

 private:
  struct Tally {
    std::int64_t sum = 0;
    std::int64_t least = INT64_MAX;
    std::int64_t most = INT64_MIN;
  };

  [[nodiscard]] bool is_total(const Row& row) const;

  const Schema& schema_;
  std::vector<FieldIndex> counted_times_;
  std::vector<Tally> tallies_;
};

}  // namespace kestrel::importer
