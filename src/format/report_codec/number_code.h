// A code that is made for some numbers and travels with them: each is a Huffman code for a bin, and a place
// in it.
#pragma once

#include <memory_resource>
#include <optional>

#include "format/bits/grid.h"
#include "format/bits/search.h"
#include "format/report_codec/binning.h"
#include "format/report_codec/lessons.h"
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
  /// There is at least one number. It starts from `lesson` while that fits, and otherwise renews it.
  explicit NumberEncoder(std::span<const std::int64_t> numbers, CodeLesson* lesson = nullptr);

  void write_code(bits::BitWriter& out) const;
  /// The same after a flag, or else only the number, if all are equal.
  void write_short_code(bits::BitWriter& out) const;

  /// Takes one of the numbers that it was made for.
  void put(bits::BitWriter& out, std::int64_t number) const {
    const auto [grid, step] = locate(number);
    const std::size_t bin = bits::last_not_above(std::span(bins_[grid]), step, &Bin::lowest);
    put_long(out, symbols_[grid * bins_[0].size() + bin], step);
  }
  /// Codes all the numbers that it was made for. Those that fit bits::kBitsAtOnce go to `take_word(at, word,
  /// length)`, and the others to the BitWriter that `writer_for(at)` gives.
  void put_all(const auto take_word, const auto& writer_for) const {
    const Symbol* const symbols = symbols_.data();
    const std::span<const std::int64_t> steps = steps_;
    const std::uint8_t* const stretches = stretches_.data();
    for (std::size_t at = 0; at < steps.size(); ++at) {
      const Symbol& symbol = symbols[symbols_by_stretch_[stretches[at]]];
      if (symbol.low_width >= bits::kBitsAtOnce - PrefixCode::kLongestCode) [[unlikely]] {
        put_long(writer_for(at), symbol, steps[at]);
        continue;
      }
      // As up_to(), in one word with the code and without a branch.
      const auto offset = static_cast<std::uint64_t>(wrapping_subtract(steps[at], symbol.lowest));
      const auto top = static_cast<unsigned>((offset | symbol.top_bit) <= symbol.reach);
      take_word(at, symbol.code | offset << symbol.length, symbol.length + symbol.low_width + top);
    }
  }

 private:
  /// A lesson cuts each grid into at most this many.
  static constexpr std::size_t kStretches = 64;

  struct Symbol {
    std::int64_t lowest;
    std::uint64_t reach;
    std::uint64_t top_bit;
    std::uint16_t code;
    std::uint16_t length;
    std::uint16_t low_width;
  };

  static void put_long(bits::BitWriter& out, const Symbol& symbol, std::int64_t step) {
    out.bits(symbol.code, symbol.length);
    out.up_to(static_cast<std::uint64_t>(wrapping_subtract(step, symbol.lowest)), symbol.reach);
  }
  /// Which grid a number is on, and how many steps along.
  [[nodiscard]] std::pair<std::size_t, std::int64_t> locate(std::int64_t number) const {
    const std::int64_t steps = fine_.steps_to(number);
    if (coarse_index_ != 0 && coarse_.holds(steps)) return {1, coarse_.steps_to(steps)};
    return {0, steps};
  }
  void set_grids(std::int64_t fine, std::size_t coarse_index);
  /// Sorts the numbers to find their bins.
  void search(std::span<const std::int64_t> numbers);
  /// Counts the numbers between the lesson's cuts, and makes bins of those stretches. Says whether that gave
  /// a code about as good as the lesson's own.
  bool follow(std::span<const std::int64_t> numbers, const CodeLesson& lesson);
  [[nodiscard]] CodeLesson as_lesson() const;
  [[nodiscard]] double bits_of_numbers() const;
  void make_symbols();

  bits::Grid fine_;
  std::size_t coarse_index_ = 0;
  bits::Grid coarse_;
  std::array<std::vector<Bin>, 2> bins_;
  std::optional<PrefixCode> code_;
  std::vector<Symbol> symbols_;
  Series steps_;                         ///< By number, along its grid.
  std::vector<std::uint8_t> stretches_;  ///< By number. Without a lesson, each bin is a stretch.
  std::array<std::uint8_t, 2 * kStretches> symbols_by_stretch_{};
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
