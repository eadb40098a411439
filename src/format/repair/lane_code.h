// The erasure code of the bulk channel's lanes: which rows each sum takes, and how a row is checked.
#pragma once

#include "format/repair/window_code.h"

namespace kestrel::repair {

/// A lane's rows are cut into spans of equal length. Each span's rows are dealt into interleaved blocks,
/// called classes, and their parity follows the span. This is one packet of that parity: a sum of all of a
/// block's rows.
class LaneSum {
 public:
  /// So many sums follow each of the next span's first rows, until the parity is out.
  static constexpr std::uint32_t kSumsAfterRow = 128;

  /// The sum that goes before row `next` with this number among those there, from 1.
  LaneSum(const wire::LaneWindow& window, std::uint64_t next, std::uint8_t number);

  bool operator==(const LaneSum&) const = default;

  /// How many go before a row.
  static std::uint32_t count_before(const wire::LaneWindow& window, std::uint64_t next);

  /// No earlier row is a part of it.
  [[nodiscard]] std::uint64_t first() const { return first_; }
  [[nodiscard]] std::uint64_t end() const { return end_; }
  [[nodiscard]] std::uint8_t class_bits() const { return class_bits_; }
  [[nodiscard]] std::uint8_t row_class() const { return row_class_; }

  /// Zero for a row that it leaves out.
  [[nodiscard]] std::uint8_t factor_of(std::uint64_t row) const {
    const bool takes = row >= first_ && row < end_ && (row ^ row_class_) % (1U << class_bits_) == 0;
    return takes ? coefficient(seed_, row) : 0;
  }
  /// Calls `visit(row, factor)` for each of its rows from `from` on.
  template <typename Visit>
  void each_term(std::uint64_t from, const Visit& visit) const {
    const auto classes = static_cast<std::uint8_t>(1U << class_bits_);
    for (std::uint64_t row = first_of_class(std::max(from, first_), row_class_, classes); row < end_;
         row += classes)
      visit(row, coefficient(seed_, row));
  }

 private:
  std::uint64_t seed_;
  std::uint64_t first_;
  std::uint64_t end_;
  std::uint8_t class_bits_;
  std::uint8_t row_class_;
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
