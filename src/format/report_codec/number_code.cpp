#include "format/report_codec/number_code.h"

#include <cmath>
#include <numeric>
#include <tuple>

namespace kestrel::report_codec {
namespace {

constexpr std::size_t kMaxBinsPerGrid = PrefixCode::kMaxSymbols / 2;
constexpr std::size_t kSurveyed = 64;
/// A lesson no longer fits once the numbers take this share more than those that it was learned from, beyond
/// the bits that chance would explain.
constexpr double kMostLossToLesson = 0.1;
constexpr double kChanceBits = 8;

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

/// The place of the last of 2^`Levels` cuts that does not exceed `step`.
template <unsigned Levels>
std::size_t stretch_of(const std::int64_t* cuts, std::int64_t step) {
  std::size_t place = 0;
#pragma GCC unroll 6
  for (std::size_t half = 1U << Levels >> 1U; half > 0; half /= 2)
    place += half & (0 - static_cast<std::size_t>(cuts[place + half] <= step));
  return place;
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

NumberEncoder::NumberEncoder(std::span<const std::int64_t> numbers, CodeLesson* lesson)
    : steps_(numbers.size()), stretches_(numbers.size()) {
  if (lesson == nullptr || lesson->fine == 0 || !follow(numbers, *lesson)) {
    search(numbers);
    if (lesson != nullptr) *lesson = as_lesson();
  }
  make_symbols();
}

void NumberEncoder::set_grids(std::int64_t fine, std::size_t coarse_index) {
  fine_ = bits::Grid(fine);
  coarse_index_ = coarse_index;
  coarse_ = kCoarseGrids[coarse_index];
}

void NumberEncoder::search(std::span<const std::int64_t> numbers) {
  const std::int64_t fine = common_divisor(numbers);
  set_grids(fine, find_coarse_grid(numbers, bits::Grid(fine)));
  std::array<Series, 2> steps;
  steps[0].reserve(numbers.size());
  for (std::size_t at = 0; at < numbers.size(); ++at) {
    const auto [grid, step] = locate(numbers[at]);
    steps[grid].push_back(steps_[at] = step);
    stretches_[at] = static_cast<std::uint8_t>(grid);
  }
  for (const std::size_t grid : {0, 1})
    bins_[grid] = find_bins(std::move(steps[grid]), numbers.size(), kMaxBinsPerGrid);
  for (std::size_t at = 0; at < numbers.size(); ++at) {
    const std::size_t grid = stretches_[at];
    stretches_[at] = static_cast<std::uint8_t>(
        grid * bins_[0].size() +
        bits::last_not_above(std::span<const Bin>(bins_[grid]), steps_[at], &Bin::lowest));
  }
  std::iota(symbols_by_stretch_.begin(), symbols_by_stretch_.end(), 0);
}

bool NumberEncoder::follow(std::span<const std::int64_t> numbers, const CodeLesson& lesson) {
  set_grids(lesson.fine, lesson.coarse_index);
  std::array<std::int64_t, 2 * kStretches> cuts;  // NOLINT(*-member-init): it is filled
  cuts.fill(INT64_MAX);
  for (const std::size_t grid : {0, 1}) std::ranges::copy(lesson.cuts[grid], &cuts[grid * kStretches]);
  struct Stretch {
    std::int64_t lowest = INT64_MAX;
    std::int64_t highest = INT64_MIN;
    std::size_t count = 0;
  };
  std::array<Stretch, 2 * kStretches> stretches;
  // The grids are copied so that they stay in registers.
  const auto count_all = [&, fine = fine_, coarse = coarse_]<unsigned Levels, bool HasGrids>() {
    std::int64_t* const steps = steps_.data();
    std::uint8_t* const places = stretches_.data();
    const std::uint64_t has_coarse = coarse_index_ != 0 ? 1 : 0;
    for (std::size_t at = 0; at < numbers.size(); ++at) {
      std::int64_t step = numbers[at];
      std::size_t place = 0;
      if constexpr (HasGrids) {
        if (!fine.holds(step)) return false;
        step = fine.steps_to(step);
        const std::uint64_t grid = has_coarse & static_cast<std::uint64_t>(coarse.holds(step));
        step ^= (step ^ coarse.steps_to(step)) & -static_cast<std::int64_t>(grid);
        place = grid * kStretches;
      }
      place += stretch_of<Levels>(&cuts[place], step);
      Stretch& stretch = stretches[place];
      stretch = {std::min(stretch.lowest, step), std::max(stretch.highest, step), stretch.count + 1};
      steps[at] = step;
      places[at] = static_cast<std::uint8_t>(place);
    }
    return true;
  };
  const auto count_within = [&]<unsigned Levels>() {
    return lesson.fine == 1 && coarse_index_ == 0 ? count_all.template operator()<Levels, false>()
                                                  : count_all.template operator()<Levels, true>();
  };
  const std::size_t most_cuts = std::max(lesson.cuts[0].size(), lesson.cuts[1].size());
  if (!(most_cuts <= 16 ? count_within.operator()<4>() : count_within.operator()<6>())) return false;

  for (const std::size_t grid : {0, 1}) {
    const std::span own = std::span(stretches).subspan(grid * kStretches, kStretches);
    std::vector<Bin>& bins = bins_[grid];
    bins.reserve(kStretches);
    for (const auto& [lowest, highest, count] : own) {
      if (count != 0)
        bins.push_back({lowest, static_cast<std::uint64_t>(wrapping_subtract(highest, lowest)), count});
    }
    join_bins(bins, numbers.size(), kMaxBinsPerGrid);
    for (std::size_t place = 0, bin = 0; place < own.size(); ++place) {
      if (own[place].count == 0) continue;
      if (bin + 1 < bins.size() && own[place].lowest == bins[bin + 1].lowest) ++bin;
      symbols_by_stretch_[grid * kStretches + place] =
          static_cast<std::uint8_t>(grid * bins_[0].size() + bin);
    }
  }
  const auto count = static_cast<double>(numbers.size());
  return bits_of_numbers() <=
         count * lesson.bits_each * (1 + kMostLossToLesson) + kChanceBits * std::sqrt(count);
}

double NumberEncoder::bits_of_numbers() const {
  return bits_in_bins(bins_[0], steps_.size()) + bits_in_bins(bins_[1], steps_.size());
}

CodeLesson NumberEncoder::as_lesson() const {
  CodeLesson lesson{fine_.step(), coarse_index_, {}, bits_of_numbers() / static_cast<double>(steps_.size())};
  for (const std::size_t grid : {0, 1}) {
    std::vector<std::int64_t>& cuts = lesson.cuts[grid] = {INT64_MIN};
    for (const Bin& bin : bins_[grid]) {
      // The end of a bin that reaches the highest number wraps, and is left out.
      for (const std::int64_t cut :
           {bin.lowest, wrapping_add(bin.lowest, static_cast<std::int64_t>(bin.reach + 1))}) {
        if (cut > cuts.back() && cuts.size() < kStretches) cuts.push_back(cut);
      }
    }
  }
  return lesson;
}

void NumberEncoder::make_symbols() {
  std::vector<std::size_t> counts;
  counts.reserve(bins_[0].size() + bins_[1].size());
  for (const std::vector<Bin>& bins : bins_) {
    for (const Bin& bin : bins) counts.push_back(bin.count);
  }
  const PrefixCode& code = code_.emplace(counts);
  symbols_.reserve(counts.size());
  for (const std::vector<Bin>& bins : bins_) {
    for (const Bin& bin : bins) {
      const unsigned low_width = bits::BitReader::low_width(bin.reach);
      symbols_.push_back({bin.lowest, bin.reach, std::uint64_t{1} << low_width,
                          static_cast<std::uint16_t>(code.code_of(symbols_.size())),
                          static_cast<std::uint16_t>(code.length_of(symbols_.size())),
                          static_cast<std::uint16_t>(low_width)});
    }
  }
}

void NumberEncoder::write_code(bits::BitWriter& out) const {
  out.golomb(fine_.step() - 1);
  out.golomb(coarse_index_);
  write_bins(out, bins_[0]);
  if (coarse_index_ != 0) write_bins(out, bins_[1]);
  code_.value().write_lengths(out);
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
