// Guesses at a number that take more than a weighted sum of its neighbours.
#pragma once

#include "format/page_codec/sheet.h"

namespace kestrel::page_codec {

struct Hint {
  enum class Kind : std::uint8_t {
    kHighest,           ///< The largest so far: "now", in a column of update times.
    kLowest,            ///< The smallest so far.
    kSuccessor,         ///< What followed the previous number when it last appeared: ladders that repeat.
    kMean,              ///< A running mean: noise around a level.
    kLastNonZero,       ///< For a column in which zero stands for nothing.
    kGeometric,         ///< In the same proportion to the row before as that was to its own.
    kGeometricInPairs,  ///< The same for every second row: calls and puts that alternate.
    kScaled,            ///< In the same proportion to `first` as in the last row where neither was zero.
    kScaledInPairs,     ///< In the same proportion to `first` as two rows before.
    kProduct,           ///< As kScaled, for `first` times `second`.
    kTypicalGap,        ///< `first`, plus the median of the last three gaps from it.
    kInterpolated,      ///< On the line through the two recent rows that are nearest in `first`.
  };
  Kind kind = Kind::kHighest;
  int first = 0;  ///< Columns.
  int second = 0;

  bool operator==(const Hint&) const = default;
};

struct Guess {
  std::int64_t number = 0;
  std::uint8_t doubt = 0;  ///< A trait that tells how far to trust it.
};

/// Follows one column down one page.
class Guesser {
 public:
  Guesser() = default;
  Guesser(const Hint& hint, SheetShape layout, int column)
      : kind_(hint.kind),
        own_(layout.number(column)),
        first_(layout.number(hint.first)),
        second_(layout.number(hint.second)),
        stride_(layout.numbers_per_row()) {}

  /// Call it for every row in turn, with that row's numbers.
  Guess next(const std::int64_t* numbers, int row);

 private:
  [[nodiscard]] std::int64_t at(int offset, int back) const { return numbers_[offset - back * stride_]; }
  [[nodiscard]] Guess beside_previous(std::int64_t number, int back = 1) const;
  Guess in_proportion(double now, double before);
  [[nodiscard]] Guess typical_gap() const;
  Guess successor(int row);
  Guess interpolated(int row);

  Hint::Kind kind_ = Hint::Kind::kHighest;
  int own_ = 0;
  int first_ = 0;
  int second_ = 0;
  int stride_ = 0;
  const std::int64_t* numbers_ = nullptr;
  std::int64_t remembered_ = 0;  ///< A number of an earlier row, or the last guess.
  std::uint64_t tolerance_ = 0;  ///< A larger miss means that the rows follow a new line.
  int line_start_ = 0;
  double basis_ = 0;                           ///< What `remembered_` was in proportion to.
  std::array<std::uint8_t, 256> followers_{};  ///< By the hash of a number, the row that came after it.
};

}  // namespace kestrel::page_codec
