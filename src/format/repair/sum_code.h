// The erasure code of every stream: which rows each sum takes, and how a row is checked.
#pragma once

#include <algorithm>
#include <bit>

#include "format/wire/manifest.h"

namespace kestrel::repair {

/// Bits that look random, and that both ends can work out.
constexpr std::uint32_t scramble(std::uint64_t seed, std::uint64_t number) {
  std::uint64_t mixed = (seed ^ (seed >> 32U)) * 0x9E37'79B9'7F4A'7C15U + number;
  for (int round = 0; round < 2; ++round) mixed = (mixed ^ (mixed >> 32U)) * 0xD6E8'FEB8'6659'FD93U;
  return mixed >> 32U;
}

/// Never zero.
constexpr std::uint8_t coefficient(std::uint64_t seed, std::uint64_t row) {
  return scramble(seed, row) % 255 + 1;
}

/// A sum of rows of one class. A short one takes them all. A long one takes older rows ever more thinly. A
/// loss that is still unsolved after a long time is a large one, so the sum still meets it, at a tenth of the
/// work.
class Sum {
 public:
  /// A short sum reaches back over at most this many rows of its class.
  static constexpr std::uint32_t kShortReach = 200;
  /// In a bulk stream it reaches only so far that each row is in five, since terminals add up them all.
  static constexpr std::uint32_t short_reach(const wire::BulkWindow& window) {
    return std::min(kShortReach, 20U * window.spacing);
  }
  /// A slow stream has extra sums between the regular ones, which reach back over this many.
  static constexpr std::uint32_t kExtraReach = 16;
  /// One regular sum in this many is short.
  static constexpr std::uint32_t kSumsForEachShort = 4;

  /// Over the rows from `first` up to `end`. One within the short reach is always short.
  Sum(std::uint64_t seed, std::uint64_t first, std::uint64_t end, std::uint8_t class_bits,
      std::uint8_t row_class, bool is_short);
  /// The sum of a bulk stream's rows before `end` that has this number among those there, from 1.
  Sum(const wire::BulkWindow& window, std::uint64_t end, std::uint8_t number)
      : Sum(window, end, number, short_reach(window)) {}
  Sum(const wire::BulkWindow& window, std::uint64_t end, std::uint8_t number, std::uint32_t short_rows);

  bool operator==(const Sum&) const = default;

  /// No earlier row is a part of it.
  [[nodiscard]] std::uint64_t first() const { return end() - reach_; }
  [[nodiscard]] std::uint64_t end() const { return end_; }
  [[nodiscard]] std::uint8_t class_bits() const { return class_bits_; }
  [[nodiscard]] std::uint8_t row_class() const { return row_class_; }
  [[nodiscard]] bool is_short() const { return is_short_; }

  /// Zero for a row that it leaves out.
  [[nodiscard]] std::uint8_t factor_of(std::uint64_t row) const {
    if (row < first() || row >= end() || (row ^ row_class_) % (1U << class_bits_) != 0) return 0;
    const std::uint64_t age = (end() - 1 - row) >> class_bits_;
    return taken_near(age) == age ? coefficient(seed_, row) : 0;
  }
  /// Calls `visit(row, factor)` for each of its rows from `from` on, newest first.
  template <typename Visit>
  void each_term(std::uint64_t from, const Visit& visit) const {
    const std::uint64_t span = end() - std::clamp(from, first(), end());
    const std::uint64_t newest = (end() - 1 - row_class_) % (1U << class_bits_) + 1;
    for (std::uint64_t age = 0;; age += stretch_at(age)) {
      const std::uint64_t back = newest + (taken_near(age) << class_bits_);
      if (back > span) return;
      visit(end() - back, coefficient(seed_, end() - back));
    }
  }

 private:
  static constexpr unsigned kNumberBits = 8;
  /// A long sum takes this many rows of its class whole, and half as many from each doubling of the age after
  /// that.
  static constexpr std::uint64_t kNewestRows = 64;

  /// Rows lie in stretches of this many, from each of which it takes one. Ages count rows of the class.
  [[nodiscard]] std::uint64_t stretch_at(std::uint64_t age) const {
    return is_short_ ? 1 : std::uint64_t{1} << std::bit_width(age / kNewestRows);
  }
  /// The age of the row that it takes from the stretch which has this one.
  [[nodiscard]] std::uint64_t taken_near(std::uint64_t age) const {
    const std::uint64_t mask = stretch_at(age) - 1;
    return mask == 0 ? age : (age & ~mask) | (scramble(seed_, ~(age & ~mask)) & mask);
  }

  std::uint64_t seed_;
  std::uint64_t end_;
  std::uint32_t reach_;
  std::uint8_t class_bits_;
  std::uint8_t row_class_;
  bool is_short_;
};

/// Both ends add a row up with its check behind it, and a manifest gives each sum of the checks. So solving
/// for a row gives its signed check too. That is no linear function of the row, and fits no other row's
/// number.
inline constexpr std::size_t kCheckBytes = sizeof(wire::Checksum);
inline constexpr wire::Checksum kLeastCheck = 2;

/// Writes the check of a row into the room at its end.
wire::Checksum write_check(std::uint64_t row, std::span<std::uint8_t> with_check);
/// What stands in that room.
wire::Checksum read_check(ByteView with_check);

}  // namespace kestrel::repair
