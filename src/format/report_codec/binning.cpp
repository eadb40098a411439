#include "format/report_codec/binning.h"

#include <algorithm>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>

namespace kestrel::report_codec {
namespace {

constexpr float kBitsPerBin = 12;  ///< Beyond those that place its two ends.
constexpr std::size_t kCutsTried = 32;

/// Good to a hundredth of a bit: the exponent, and a parabola through the mantissa.
float rough_log2(std::uint64_t number) {
  const auto bits = std::bit_cast<std::int32_t>(
      static_cast<float>(static_cast<std::int64_t>(number >> 1U)) * 2 + static_cast<float>(number & 1U));
  const float fraction = static_cast<float>(bits & 0x7FFFFF) * 0x1p-23F;
  return static_cast<float>((bits >> 23) - 127) + fraction * (1.3466F - 0.3466F * fraction);
}

class Splitter {
 public:
  /// Some of the sorted numbers, and the best place to cut them.
  struct Range {
    std::size_t begin;
    std::size_t end;
    std::size_t cut = 0;
    double gain = 0;
  };

  Splitter(std::span<const std::int64_t> sorted, std::size_t total)
      : sorted_(sorted), whole_(rough_log2(total)) {}

  [[nodiscard]] std::uint64_t reach(std::size_t begin, std::size_t end) const {
    return static_cast<std::uint64_t>(sorted_[end - 1]) - static_cast<std::uint64_t>(sorted_[begin]);
  }

  [[nodiscard]] double bits(std::size_t begin, std::size_t end) const {
    const std::size_t count = end - begin;
    const float place = rough_log2(std::max(reach(begin, end), reach(begin, end) + 1));
    const float gap = begin == 0 ? 0 : rough_log2(reach(begin - 1, begin + 1));
    return static_cast<double>(count) * (whole_ - rough_log2(count) + place) + kBitsPerBin + gap + place;
  }

  /// A long range is tried only at the widest gap in each of its stretches.
  [[nodiscard]] Range planned(std::size_t begin, std::size_t end) const {
    Range range{begin, end};
    const double uncut = bits(begin, end);
    const std::size_t stretch = (end - begin) / kCutsTried + 1;
    for (std::size_t first = begin + 1; first < end; first += stretch) {
      const std::size_t cut = widest_gap(first, std::min(first + stretch, end));
      if (sorted_[cut] == sorted_[cut - 1]) continue;
      const double gain = uncut - bits(begin, cut) - bits(cut, end);
      if (gain > range.gain) range = {begin, end, cut, gain};
    }
    return range;
  }

 private:
  [[nodiscard]] std::size_t widest_gap(std::size_t first, std::size_t last) const {
    std::size_t widest = first;
    std::uint64_t width = 0;
    for (std::size_t cut = first; cut < last; ++cut) {
      const std::uint64_t gap = reach(cut - 1, cut + 1);
      widest = gap > width ? cut : widest;
      width = std::max(width, gap);
    }
    return widest;
  }

  std::span<const std::int64_t> sorted_;
  float whole_;
};

}  // namespace

Binning find_bins(std::vector<std::int64_t> numbers, std::size_t total, std::size_t most_bins) {
  if (numbers.empty()) return {};
  boost::sort::pdqsort_branchless(numbers.begin(), numbers.end());
  const Splitter splitter(numbers, total);
  std::vector<Splitter::Range> ranges = {splitter.planned(0, numbers.size())};
  while (ranges.size() < most_bins) {
    const auto best = std::ranges::max_element(ranges, {}, &Splitter::Range::gain);
    if (best->gain <= 0) break;
    const Splitter::Range upper = splitter.planned(best->cut, best->end);
    *best = splitter.planned(best->begin, best->cut);
    ranges.insert(best + 1, upper);
  }
  Binning binning{.bits = static_cast<double>(
                      std::bit_width(static_cast<std::uint64_t>(numbers[0] ^ (numbers[0] >> 63))))};
  for (const auto& [begin, end, cut, gain] : ranges) {
    binning.bins.push_back({numbers[begin], splitter.reach(begin, end), end - begin});
    binning.bits += splitter.bits(begin, end);
  }
  return binning;
}

}  // namespace kestrel::report_codec
