// A code that is made for some numbers and travels with them: each is a Huffman code for a bin, and a place
// in it.
#pragma once

#include <memory_resource>

#include "format/bits/grid.h"
#include "format/bits/search.h"
#include "format/report_codec/binning.h"
#include "format/report_codec/prefix_code.h"

namespace kestrel::report_codec {

using Series = std::vector<std::int64_t>;

/// Any number, as its width and its bits. A small one is shorter still.
void write_wide(bits::BitWriter& out, std::uint64_t number);
/// Throws FormatError.
std::uint64_t read_wide(bits::BitReader& in);

/// It codes numbers as steps of two grids, each with its bins.
class NumberEncoder {
 public:
  /// There is at least one number.
  explicit NumberEncoder(std::span<const std::int64_t> numbers);

  void write_code(bits::BitWriter& out) const;
  /// The same after a flag, or else only the number, if all are equal.
  void write_short_code(bits::BitWriter& out) const;

  /// Takes one of the numbers that it was made for.
  void put(bits::BitWriter& out, std::int64_t number) const {
    put(out, number, [&](std::uint64_t word, unsigned length) { out.bits(word, length); });
  }
  /// The same, but bits that fit bits::kBitsAtOnce go to `take_word` instead. Says whether they did.
  [[gnu::always_inline]] bool put(bits::BitWriter& out, std::int64_t number, const auto& take_word) const {
    const auto [grid, step] = locate(number);
    const std::vector<Bin>& bins = bins_[grid];
    const std::size_t bin = bits::last_not_above(std::span(bins), step, &Bin::lowest);
    const std::size_t symbol = grid * bins_[0].size() + bin;
    const auto offset = static_cast<std::uint64_t>(wrapping_subtract(step, bins[bin].lowest));
    const unsigned low_width = bits::BitReader::low_width(bins[bin].reach);
    if (low_width < bits::kBitsAtOnce - PrefixCode::kLongestCode) [[likely]] {
      // As up_to(), in one word with the code and without a branch.
      const unsigned length = code_.length_of(symbol);
      const unsigned top =
          bits::BitReader::top_bits(bits::low_bits(offset, low_width), low_width, bins[bin].reach);
      take_word(code_.code_of(symbol) | offset << length, length + low_width + top);
      return true;
    }
    out.bits(code_.code_of(symbol), code_.length_of(symbol));
    out.up_to(offset, bins[bin].reach);
    return false;
  }

 private:
  /// Which grid a number is on, and how many steps along.
  [[nodiscard]] std::pair<std::size_t, std::int64_t> locate(std::int64_t number) const {
    const std::int64_t steps = fine_.steps_to(number);
    if (coarse_index_ != 0 && coarse_.holds(steps)) return {1, coarse_.steps_to(steps)};
    return {0, steps};
  }
  [[nodiscard]] std::array<std::vector<Bin>, 2> bins_for(std::span<const std::int64_t> numbers) const;
  /// How many numbers each bin has.
  [[nodiscard]] std::vector<std::size_t> counts() const;

  bits::Grid fine_;
  std::size_t coarse_index_;
  bits::Grid coarse_;
  std::array<std::vector<Bin>, 2> bins_;
  PrefixCode code_;
};

/// Its tables lie in `memory`, which must outlive it and frees them. Every call may throw FormatError.
class NumberDecoder {
 public:
  /// One that cannot be used.
  NumberDecoder() = default;
  static NumberDecoder read_code(bits::BitReader& in, std::pmr::memory_resource& memory);
  static NumberDecoder read_short_code(bits::BitReader& in, std::pmr::memory_resource& memory);

  /// It is quickest when `in` is a local variable, which can then stay in registers.
  [[gnu::always_inline]] std::int64_t get(bits::BitReader& in) const {
    const std::uint64_t word = in.preview(bits::kBitsAtOnce);
    const ScaledBin& bin = bins_[symbols_[word & mask_]];
    std::uint64_t offset = 0;
    if (bin.low_width < bits::kBitsAtOnce - PrefixCode::kLongestCode) [[likely]] {
      // As up_to(), from the word that is already in hand.
      const std::uint64_t low = bits::low_bits(word >> bin.length, bin.low_width);
      const unsigned width = bin.low_width + bits::BitReader::top_bits(low, bin.low_width, bin.reach);
      offset = bits::low_bits(word >> bin.length, width);
      in.skip(bin.length + width);
    } else {
      bits::BitReader wide = in;
      wide.skip(bin.length);
      offset = wide.up_to(bin.reach);
      in = wide;
    }
    return static_cast<std::int64_t>((bin.lowest + offset) * bin.grid);
  }

 private:
  struct ScaledBin {
    std::uint64_t lowest;
    std::uint64_t reach;
    std::uint64_t grid;
    unsigned low_width;
    unsigned length;  ///< Of its Huffman code.
  };

  NumberDecoder(std::span<const ScaledBin> bins, ByteView symbols, std::pmr::memory_resource& memory);
  static std::size_t read_bins(bits::BitReader& in, std::uint64_t grid, ScaledBin* bins);

  const ScaledBin* bins_ = nullptr;
  const std::uint8_t* symbols_ = nullptr;
  std::uint64_t mask_ = 0;
};

}  // namespace kestrel::report_codec
