// Catches files that parse, but almost surely do not mean what they say.
#pragma once

#include "base/record/schema.h"

namespace kestrel::importer {

/// What such a time would be counted in, if not nanoseconds, and how to read it. Otherwise empty.
std::string_view other_time_unit(std::int64_t count);

/// A timestamp field whose numbers are read in a unit that nobody has stated for this file.
struct CountedTime {
  FieldIndex field = 0;
  std::string_view unit;
  std::int64_t nanoseconds = 1;  ///< In that unit.
};

class Plausibility {
 public:
  Plausibility(const Schema& schema, const std::vector<CountedTime>& counted_times);

  void add(const Row& row);
  /// Throws InputError if the last row totals the others, or a column of times is in another unit.
  void check(const Row& last_row, std::uint64_t last_line) const;

 private:
  struct TimeTally {
    CountedTime counted;
    std::size_t times = 0;     ///< But for zeros, which may stand for none.
    std::size_t suspects = 0;  ///< Those that fall in 1970, and would not in another unit.
    std::int64_t example = 0;
    bool has_later = false;

    void add(std::int64_t time);
  };

  [[nodiscard]] bool is_total(const Row& row) const;

  const Schema& schema_;
  std::vector<TimeTally> times_;
  std::vector<std::int64_t> sums_;
};

}  // namespace kestrel::importer
