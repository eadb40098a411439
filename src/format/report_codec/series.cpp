#include "format/report_codec/series.h"

#include <cmath>
#include <numeric>
#include <tuple>

#include "base/record/value.h"
#include "format/bits/grid.h"
#include "format/bits/search.h"
#include "format/report_codec/binning.h"
#include "format/report_codec/prefix_code.h"

namespace kestrel::report_codec {
namespace {

constexpr std::size_t kMaxBinsPerGrid = PrefixCode::kMaxSymbols / 2;
constexpr std::size_t kSurveyed = 64;

/// Every number is a multiple of a fine grid. Many may also be multiples of one of these times that, as round
/// lots and the prices of larger ticks are. Those are binned apart. Each divides the next.
constexpr std::array kCoarseGrids = {bits::Grid(1),      bits::Grid(5),        bits::Grid(10),
                                     bits::Grid(50),     bits::Grid(100),      bits::Grid(1000),
                                     bits::Grid(10'000), bits::Grid(1'000'000)};

std::int64_t common_divisor(std::span<const std::int64_t> numbers) {
  std::uint64_t divisor = 0;
  for (std::size_t at = 0; at < numbers.size() && divisor != 1 && numbers.size() > 1; ++at) {
    const std::uint64_t magnitude = bits::magnitude_of(numbers[at]);
    if (divisor == 0 || magnitude % divisor != 0) divisor = std::gcd(divisor, magnitude);
  }
  return divisor == 0 || divisor > INT64_MAX ? 1 : static_cast<std::int64_t>(divisor);
}

/// The index of the coarse grid that saves most, if any saves more than it costs to say who is on it.
std::size_t find_coarse_grid(std::span<const std::int64_t> numbers, const bits::Grid& fine) {
  const std::size_t stride = numbers.size() / kSurveyed + 1;
  std::array<double, kCoarseGrids.size()> counts{};
  for (std::size_t at = 0; at < numbers.size(); at += stride) {
    const std::int64_t number = fine.steps_to(numbers[at]);
    for (std::size_t grid = 0; number != 0 && grid < counts.size() && kCoarseGrids[grid].holds(number);
         ++grid) {
      ++counts[grid];
    }
  }
  std::size_t best = 0;
  double best_saving = 0.3 * counts[0] + 40 / static_cast<double>(stride);
  for (std::size_t grid = 1; grid < counts.size() && counts[grid] > 0; ++grid) {
    const double off = counts[0] - counts[grid];
    const double saving =
        counts[grid] * std::log2(static_cast<double>(kCoarseGrids[grid].step()) * counts[grid] / counts[0]) +
        (off == 0 ? 0 : off * std::log2(off / counts[0]));
    if (saving > best_saving) std::tie(best, best_saving) = std::pair(grid, saving);
  }
  return best;
}

/// A series as steps of two grids, each with its bins.
struct Plan {
  explicit Plan(std::span<const std::int64_t> numbers)
      : fine(common_divisor(numbers)), coarse_index(find_coarse_grid(numbers, fine)) {
    std::array<Series, 2> steps;
    steps[0].reserve(numbers.size());
    for (const std::int64_t number : numbers) {
      const auto [grid, step] = locate(number);
      steps[grid].push_back(step);
    }
    for (const std::size_t grid : {0, 1})
      binnings[grid] = find_bins(std::move(steps[grid]), numbers.size(), kMaxBinsPerGrid);
  }

  /// Which grid a number is on, and how many steps along.
  [[nodiscard]] std::pair<std::size_t, std::int64_t> locate(std::int64_t number) const {
    const std::int64_t steps = fine.steps_to(number);
    const bits::Grid& coarse = kCoarseGrids[coarse_index];
    if (coarse_index != 0 && coarse.holds(steps)) return {1, coarse.steps_to(steps)};
    return {0, steps};
  }

  bits::Grid fine;
  std::size_t coarse_index;
  std::array<Binning, 2> binnings;
};

/// Any number, as its width and its bits. A small one is shorter still.
void write_wide(bits::BitWriter& out, std::uint64_t number) {
  const unsigned width = bits::width_of(number);
  out.golomb(width, 2);
  if (width > 1) out.bits(bits::low_bits(number, width - 1), width - 1);
}

std::uint64_t read_wide(bits::BitReader& in) {
  const auto width = static_cast<unsigned>(in.bounded(64, 2));
  return width == 0 ? 0 : std::uint64_t{1} << (width - 1) | in.bits(width - 1);
}

void write_bins(bits::BitWriter& out, const std::vector<Bin>& bins) {
  out.golomb(bins.size(), 1);
  std::uint64_t next = 0;
  for (const Bin& bin : bins) {
    write_wide(out, &bin == bins.data() ? zigzag(bin.lowest) : bin.lowest - next);
    write_wide(out, bin.reach);
    next = bin.lowest + bin.reach + 1;
  }
}

struct ScaledBin {
  std::uint64_t lowest;
  std::uint64_t reach;
  std::uint64_t grid;
  unsigned low_width;
};

std::size_t read_bins(bits::BitReader& in, std::uint64_t grid, std::span<ScaledBin> bins) {
  const std::size_t count = in.bounded(kMaxBinsPerGrid, 1);
  std::uint64_t next = 0;
  for (std::size_t at = 0; at < count; ++at) {
    const std::uint64_t lowest = at == 0 ? unzigzag(read_wide(in)) : next + read_wide(in);
    const std::uint64_t reach = read_wide(in);
    bins[at] = {lowest, reach, grid, bits::BitReader::low_width(reach)};
    next = lowest + bins[at].reach + 1;
  }
  return count;
}

}  // namespace

void write_series(bits::BitWriter& out, std::span<const std::int64_t> numbers) {
  if (numbers.size() == 1) write_wide(out, zigzag(numbers[0]));
  if (numbers.size() <= 1) return;
  const Plan plan(numbers);
  out.golomb(plan.fine.step() - 1);
  out.golomb(plan.coarse_index);
  write_bins(out, plan.binnings[0].bins);
  if (plan.coarse_index != 0) write_bins(out, plan.binnings[1].bins);
  std::vector<std::size_t> counts;
  for (const Binning& binning : plan.binnings) {
    for (const Bin& bin : binning.bins) counts.push_back(bin.count);
  }
  const PrefixCode code(counts);
  code.write_lengths(out);
  for (const std::int64_t number : numbers) {
    const auto [grid, step] = plan.locate(number);
    const std::vector<Bin>& bins = plan.binnings[grid].bins;
    const std::size_t bin = bits::last_not_above(std::span(bins), step, &Bin::lowest);
    code.put(out, grid * plan.binnings[0].bins.size() + bin);
    out.up_to(wrapping_subtract(step, bins[bin].lowest), bins[bin].reach);
  }
}

Series read_series(bits::BitReader& in, std::size_t count) {
  Series numbers(count);
  read_series(in, numbers);
  return numbers;
}

void read_series(bits::BitReader& in, std::span<std::int64_t> numbers) {
  if (numbers.size() == 1) numbers[0] = unzigzag(read_wide(in));
  if (numbers.size() <= 1) return;
  const std::uint64_t fine = in.golomb() + 1;
  const std::uint64_t coarse = kCoarseGrids[in.bounded(kCoarseGrids.size() - 1)].step();
  std::array<ScaledBin, PrefixCode::kMaxSymbols> bins;
  std::size_t bin_count = read_bins(in, fine, bins);
  if (coarse != 1) bin_count += read_bins(in, fine * coarse, std::span(bins).subspan(bin_count));
  const PrefixCode code(in, bin_count);
  bits::BitReader bits = in;  // A local copy stays in registers.
  for (std::int64_t& number : numbers) {
    const std::uint64_t word = bits.preview(bits::kBitsAtOnce);
    const std::size_t symbol = code.symbol_in(word);
    const ScaledBin& bin = bins[symbol];
    const unsigned length = code.length_of(symbol);
    std::uint64_t offset = 0;
    if (bin.low_width < bits::kBitsAtOnce - PrefixCode::kLongestCode) [[likely]] {
      // As up_to(), from the word that is already in hand.
      const std::uint64_t low = bits::low_bits(word >> length, bin.low_width);
      const unsigned width = bin.low_width + bits::BitReader::top_bits(low, bin.low_width, bin.reach);
      offset = bits::low_bits(word >> length, width);
      bits.skip(length + width);
    } else {
      bits.skip(length);
      offset = bits.up_to(bin.reach);
    }
    number = static_cast<std::int64_t>((bin.lowest + offset) * bin.grid);
  }
  in = bits;
}

double series_bits(std::span<const std::int64_t> numbers) {
  const Plan plan(numbers);
  return plan.binnings[0].bits + plan.binnings[1].bits + 2 * plan.fine.bits();
}

}  // namespace kestrel::report_codec
