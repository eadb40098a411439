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

/// The numbers are some of a series that has `total`. The bins ascend.
std::vector<Bin> find_bins(std::vector<std::int64_t> numbers, std::size_t total, std::size_t most_bins);

/// Joins neighbours among ascending bins where that saves bits, and then until there are at most `most_bins`.
void join_bins(std::vector<Bin>& bins, std::size_t total, std::size_t most_bins);
/// About what their numbers take, without the code.
double bits_in_bins(std::span<const Bin> bins, std::size_t total);

/// About how many bits a sample of a series would take, judged by the spacing of its numbers. It is a `share`
/// of the series, and bears that much of the cost of the code.
double estimate_bits(std::span<const std::int64_t> sample, double share);

/// The greatest common divisor of two or more numbers, or else 1.
std::int64_t common_divisor(std::span<const std::int64_t> numbers);

}  // namespace kestrel::report_codec
