#include "format/report_codec/number_code.h"

#include <cmath>
#include <tuple>

namespace kestrel::report_codec {
namespace {

constexpr std::size_t kMaxBinsPerGrid = PrefixCode::kMaxSymbols / 2;
constexpr std::size_t kSurveyed = 64;

/// Every number is a multiple of a fine grid. Many may also be multiples of one of these times that, as round
/// lots and the prices of larger ticks are. Those are binned apart. Each divides the next.
constexpr std::array kCoarseGrids = {bits::Grid(1),      bits::Grid(5),        bits::Grid(10),
                                     bits::Grid(50),     bits::Grid(100),      bits::Grid(1000),
                                     bits::Grid(10'000), bits::Grid(1'000'000)};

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

void write_bins(bits::BitWriter& out, const std::vector<Bin>& bins) {
  out.golomb(bins.size(), 1);
  std::uint64_t next = 0;
  for (const Bin& bin : bins) {
    write_wide(out, &bin == bins.data() ? zigzag(bin.lowest) : bin.lowest - next);
    write_wide(out, bin.reach);
    next = bin.lowest + bin.reach + 1;
  }
}

}  // namespace

void write_wide(bits::BitWriter& out, std::uint64_t number) {
  const unsigned width = bits::width_of(number);
  out.golomb(width, 2);
  if (width > 1) out.bits(bits::low_bits(number, width - 1), width - 1);
}

std::uint64_t read_wide(bits::BitReader& in) {
  // The width's Golomb code and the bits after it usually lie in one word.
  const std::uint64_t word = in.preview(bits::kBitsAtOnce);
  const auto excess = static_cast<unsigned>(std::countr_zero(word | 0x40U));
  const unsigned count = std::max(excess + 1, 2U);
  const unsigned leading = excess == 0 ? 0 : 1;
  const auto width = static_cast<unsigned>(leading << count | bits::low_bits(word >> (excess + 1), count));
  if (width > 64) throw FormatError("a number is out of range");
  const unsigned top = width == 0 ? 0 : 1;
  const unsigned taken = excess + 1 + count;
  if (taken + width > bits::kBitsAtOnce) [[unlikely]] {
    in.skip(taken);
    return std::uint64_t{1} << (width - 1) | in.bits(width - 1);
  }
  in.skip(taken + width - top);
  return std::uint64_t{top} << (width - top) | bits::low_bits(word >> taken, width - top);
}

NumberEncoder::NumberEncoder(std::span<const std::int64_t> numbers)
    : fine_(common_divisor(numbers)),
      coarse_index_(find_coarse_grid(numbers, fine_)),
      coarse_(kCoarseGrids[coarse_index_]),
      bins_(bins_for(numbers)),
      code_(counts()) {}

std::array<std::vector<Bin>, 2> NumberEncoder::bins_for(std::span<const std::int64_t> numbers) const {
  std::array<Series, 2> steps;
  steps[0].reserve(numbers.size());
  for (const std::int64_t number : numbers) {
    const auto [grid, step] = locate(number);
    steps[grid].push_back(step);
  }
  return {find_bins(std::move(steps[0]), numbers.size(), kMaxBinsPerGrid),
          find_bins(std::move(steps[1]), numbers.size(), kMaxBinsPerGrid)};
}

std::vector<std::size_t> NumberEncoder::counts() const {
  std::vector<std::size_t> counts;
  for (const std::vector<Bin>& bins : bins_) {
    for (const Bin& bin : bins) counts.push_back(bin.count);
  }
  return counts;
}

void NumberEncoder::write_code(bits::BitWriter& out) const {
  out.golomb(fine_.step() - 1);
  out.golomb(coarse_index_);
  write_bins(out, bins_[0]);
  if (coarse_index_ != 0) write_bins(out, bins_[1]);
  code_.write_lengths(out);
}

void NumberEncoder::write_short_code(bits::BitWriter& out) const {
  const std::size_t grid = bins_[0].empty() ? 1 : 0;
  const Bin& bin = bins_[grid].front();
  const bool constant = bins_[0].size() + bins_[1].size() == 1 && bin.reach == 0;
  out.bits(constant ? 1 : 0, 1);
  if (!constant) return write_code(out);
  write_wide(out, zigzag(fine_.number_at(grid == 0 ? bin.lowest : coarse_.number_at(bin.lowest))));
}

std::size_t NumberDecoder::read_bins(bits::BitReader& in, std::uint64_t grid, ScaledBin* bins) {
  const std::size_t count = in.bounded(kMaxBinsPerGrid, 1);
  std::uint64_t next = 0;
  for (std::size_t at = 0; at < count; ++at) {
    const std::uint64_t lowest = at == 0 ? unzigzag(read_wide(in)) : next + read_wide(in);
    const std::uint64_t reach = read_wide(in);
    bins[at] = {lowest, reach, grid, bits::BitReader::low_width(reach)};
    next = lowest + reach + 1;
  }
  return count;
}

NumberDecoder NumberDecoder::read_code(bits::BitReader& in, std::pmr::memory_resource& memory) {
  const std::uint64_t fine = in.golomb() + 1;
  const std::uint64_t coarse = kCoarseGrids[in.bounded(kCoarseGrids.size() - 1)].step();
  std::array<ScaledBin, PrefixCode::kMaxSymbols> bins;  // NOLINT(*-member-init): only `count` are read
  std::size_t count = read_bins(in, fine, bins.data());
  if (coarse != 1) count += read_bins(in, fine * coarse, bins.data() + count);
  const PrefixCode code(in, count);
  for (std::size_t bin = 0; bin < count; ++bin) bins[bin].length = code.length_of(bin);
  return {std::span(bins).first(count), code.symbols_by_bits(), memory};
}

NumberDecoder NumberDecoder::read_short_code(bits::BitReader& in, std::pmr::memory_resource& memory) {
  if (!in.flag()) return read_code(in, memory);
  const ScaledBin bin{static_cast<std::uint64_t>(unzigzag(read_wide(in))), 0, 1};
  return {{&bin, 1}, std::array<std::uint8_t, 1>{}, memory};
}

NumberDecoder::NumberDecoder(std::span<const ScaledBin> bins, ByteView symbols,
                             std::pmr::memory_resource& memory)
    : mask_(symbols.size() - 1) {
  std::pmr::polymorphic_allocator<> allocator(&memory);
  auto* own_bins = allocator.allocate_object<ScaledBin>(bins.size());
  auto* own_symbols = allocator.allocate_object<std::uint8_t>(symbols.size());
  std::ranges::copy(bins, own_bins);
  std::ranges::copy(symbols, own_symbols);
  bins_ = own_bins;
  symbols_ = own_symbols;
}

}  // namespace kestrel::report_codec
