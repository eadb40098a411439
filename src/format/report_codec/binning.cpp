#include "format/report_codec/binning.h"

#include <algorithm>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>
#include <numeric>
#include <optional>

#include "base/record/radix_sort.h"
#include "format/bits/grid.h"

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

void sort_series(std::vector<std::int64_t>& numbers) {
  constexpr std::size_t kNumbersWorthAPass = 48;
  std::int64_t least = INT64_MAX;
  std::int64_t most = INT64_MIN;
  for (const std::int64_t number : numbers) {  // std::minmax would branch on every pair.
    least = std::min(least, number);
    most = std::max(most, number);
  }
  const auto above_least = [base = static_cast<std::uint64_t>(least)](std::int64_t number) {
    return static_cast<std::uint64_t>(number) - base;
  };
  if (numbers.size() >= kNumbersWorthAPass * radix_passes(above_least(most)))
    return radix_sort(numbers, above_least(most), above_least);
  boost::sort::pdqsort_branchless(numbers.begin(), numbers.end());
}

float place_bits(std::uint64_t reach) { return rough_log2(std::max(reach, reach + 1)); }

Bin joined(const Bin& lower, const Bin& upper) {
  return {lower.lowest,
          static_cast<std::uint64_t>(wrapping_subtract(upper.lowest, lower.lowest)) + upper.reach,
          lower.count + upper.count};
}

/// What a bin and its numbers take, but for the gap before it. `whole` is the logarithm of the total.
float bits_with_code(const Bin& bin, float whole) {
  const float place = place_bits(bin.reach);
  return static_cast<float>(bin.count) * (whole - rough_log2(bin.count) + place) + kBitsPerBin + place;
}

float gap_bits(const Bin& lower, const Bin& upper) {
  return rough_log2(static_cast<std::uint64_t>(wrapping_subtract(upper.lowest, lower.lowest)) - lower.reach);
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
    const float place = place_bits(reach(begin, end));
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

std::vector<Bin> find_bins(std::vector<std::int64_t> numbers, std::size_t total, std::size_t most_bins) {
  if (numbers.empty()) return {};
  sort_series(numbers);
  const Splitter splitter(numbers, total);
  std::vector<Splitter::Range> ranges = {splitter.planned(0, numbers.size())};
  while (ranges.size() < most_bins) {
    const auto best = std::ranges::max_element(ranges, {}, &Splitter::Range::gain);
    if (best->gain <= 0) break;
    const Splitter::Range upper = splitter.planned(best->cut, best->end);
    *best = splitter.planned(best->begin, best->cut);
    ranges.insert(best + 1, upper);
  }
  std::vector<Bin> bins;
  bins.reserve(ranges.size());
  for (const auto& [begin, end, cut, gain] : ranges)
    bins.push_back({numbers[begin], splitter.reach(begin, end), end - begin});
  return bins;
}

void join_bins(std::vector<Bin>& bins, std::size_t total, std::size_t most_bins) {
  if (bins.empty()) return;
  const float whole = rough_log2(total);
  std::size_t last = 0;
  float last_bits = bits_with_code(bins.front(), whole);
  for (const Bin& next : std::span(bins).subspan(1)) {
    const Bin both = joined(bins[last], next);
    const float together = bits_with_code(both, whole);
    const float alone = bits_with_code(next, whole);
    const bool joins = together <= last_bits + gap_bits(bins[last], next) + alone;
    last += joins ? 0 : 1;
    bins[last] = joins ? both : next;
    last_bits = joins ? together : alone;
  }
  bins.resize(last + 1);
  while (bins.size() > most_bins) {
    std::pair<float, std::size_t> cheapest{INFINITY, 1};
    for (std::size_t at = 1; at < bins.size(); ++at) {
      const float loss = bits_with_code(joined(bins[at - 1], bins[at]), whole) -
                         bits_with_code(bins[at - 1], whole) - bits_with_code(bins[at], whole);
      cheapest = std::min(cheapest, {loss, at});
    }
    const auto upper = bins.begin() + static_cast<std::ptrdiff_t>(cheapest.second);
    upper[-1] = joined(upper[-1], *upper);
    bins.erase(upper);
  }
}

double bits_in_bins(std::span<const Bin> bins, std::size_t total) {
  const float whole = rough_log2(total);
  double bits = 0;
  for (const Bin& bin : bins)
    bits += static_cast<double>(bin.count) * (whole - rough_log2(bin.count) + place_bits(bin.reach));
  return bits;
}

std::int64_t common_divisor(std::span<const std::int64_t> numbers) {
  std::uint64_t divisor = 0;
  std::optional<bits::Grid> grid;  // It tests faster than a division does.
  for (std::size_t at = 0; at < numbers.size() && divisor != 1 && numbers.size() > 1; ++at) {
    if (grid ? grid->holds(numbers[at]) : numbers[at] == 0) continue;
    divisor = std::gcd(divisor, bits::magnitude_of(numbers[at]));
    if (divisor <= INT64_MAX) grid.emplace(static_cast<std::int64_t>(divisor));
  }
  return divisor == 0 || divisor > INT64_MAX ? 1 : static_cast<std::int64_t>(divisor);
}

double estimate_bits(std::span<const std::int64_t> sample, double share) {
  constexpr float kBitsForRepeat = 4;  // For a bin of its own.
  constexpr float kLog2OfE = 1.44F;
  std::vector<std::int64_t> sorted(sample.begin(), sample.end());
  boost::sort::pdqsort_branchless(sorted.begin(), sorted.end());
  const float grid = rough_log2(common_divisor(sorted));
  const float whole = rough_log2(sorted.size());
  const auto gap_before = [&](std::size_t at) {
    if (at == 0 || at == sorted.size()) return INFINITY;
    return rough_log2(static_cast<std::uint64_t>(sorted[at]) - static_cast<std::uint64_t>(sorted[at - 1])) -
           grid;
  };
  // A number that stands alone takes the bits of the room around it. A wide gap is paid for once, by the
  // code.
  float numbers = 0;
  auto code = static_cast<float>(bits::width_of(bits::magnitude_of(sorted.front())));
  float before = INFINITY;
  for (std::size_t first = 0, end = 0; first < sorted.size(); first = end) {
    while (end < sorted.size() && sorted[end] == sorted[first]) ++end;
    const float after = gap_before(end);
    const float nearest = std::min(before, after);
    const std::size_t count = end - first;
    const float room = count > 1 || nearest == INFINITY ? 0 : nearest + std::min(nearest, 1.F) + kLog2OfE / 2;
    numbers += static_cast<float>(count) * (whole - rough_log2(count)) + room + kLog2OfE / 2;
    if (before != INFINITY) code += before - room + (count > 1 ? std::min(before, kBitsForRepeat) : 0);
    before = after;
  }
  return numbers + code * share;
}

}  // namespace kestrel::report_codec
