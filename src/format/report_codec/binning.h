// Divides numbers into ranges, so that naming a range and a place within it takes few bits.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace kestrel::report_codec {

struct Bin {
  std::int64_t lowest = 0;
  std::uint64_t reach = 0;  ///< From the lowest to the highest.
  std::size_t count = 0;
};

struct Binning {
  std::vector<Bin> bins;  ///< Ascending.
  double bits = 0;        ///< About what the numbers and the bins' descriptions take.
};

/// The numbers are some of a series that has `total`.
Binning find_bins(std::vector<std::int64_t> numbers, std::size_t total, std::size_t most_bins);

}  // namespace kestrel::report_codec
