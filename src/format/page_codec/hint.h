// Guesses at a number that take more than a weighted sum of its neighbours.
#pragma once

#include <cmath>

#include "format/bits/bit_stream.h"
#include "format/page_codec/followers.h"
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

/// Follows one column down a segment in each lane.
template <std::size_t Width>
class Guesser {
 public:
  using Numbers = Lanes<std::int64_t, Width>;
  /// Traits that tell how far to trust each guess.
  using Doubts = Lanes<std::uint8_t, Width>;

  Guesser() = default;
  Guesser(const Hint& hint, SheetShape layout, int column)
      : kind_(hint.kind),
        own_(layout.number(column)),
        first_(layout.number(hint.first)),
        second_(layout.number(hint.second)),
        stride_(layout.numbers_per_row()),
        followers_(hint.kind == Hint::Kind::kSuccessor ? Width : 0) {}

  /// Call it for every row in turn, with that row's numbers.
  void next(const Numbers* numbers, int row, Numbers& guesses, Doubts& doubts) {
    numbers_ = numbers;
    switch (kind_) {
      case Hint::Kind::kSuccessor:
        return successor(row, guesses, doubts);
      case Hint::Kind::kLastNonZero:
        return last_non_zero(guesses, doubts);
      case Hint::Kind::kTypicalGap:
        return typical_gap(guesses, doubts);
      case Hint::Kind::kInterpolated:
        return interpolated(row, guesses, doubts);
      default:
        break;
    }
    const Numbers& rival = at(own_, guess_from_above(row, guesses));
    each_lane<Width>([&](std::size_t lane) { doubts[lane] = doubt(guesses[lane], rival[lane]); });
  }

 private:
  static constexpr int kInterpolationRows = 24;
  static constexpr std::uint8_t kNoIdea = 255;

  static std::uint64_t distance(std::int64_t one, std::int64_t other) {
    return bits::magnitude_of(wrapping_subtract(one, other));
  }
  static std::uint8_t doubt(std::int64_t one, std::int64_t other) {
    return static_cast<std::uint8_t>(bits::width_of(distance(one, other)));
  }
  static double real(std::int64_t number) { return static_cast<double>(number); }

  /// One product and one quotient, which IEEE 754 rounds alike on every machine. Zero if there is no answer.
  static std::int64_t scale(double number, double numerator, double denominator) {
    const double scaled = number * numerator / denominator;
    return static_cast<std::int64_t>(std::abs(scaled) < 0x1p62 ? scaled : 0);
  }

  [[nodiscard]] const Numbers& at(int offset, int back) const { return numbers_[offset - back * stride_]; }

  /// Returns how far back the row is that the guess stands in for.
  int guess_from_above(int row, Numbers& guesses) {
    const bool in_pairs = kind_ == Hint::Kind::kGeometricInPairs || kind_ == Hint::Kind::kScaledInPairs;
    const int back = in_pairs ? 2 : 1;
    if (kind_ == Hint::Kind::kScaled || kind_ == Hint::Kind::kProduct) {
      in_proportion(row, guesses);
    } else if (kind_ == Hint::Kind::kScaledInPairs) {
      scaled(at(own_, back), at(first_, 0), at(first_, back), guesses);
    } else if (in_pairs || kind_ == Hint::Kind::kGeometric) {
      scaled(at(own_, back), at(own_, back), at(own_, 2 * back), guesses);
    } else {
      summarize(row);
      copy(remembered_, guesses);
    }
    return back;
  }

  void summarize(int row) {
    const Numbers& previous = at(own_, 1);
    const auto fold = [&](const auto& join) {
      each_lane<Width>(
          [&](std::size_t lane) { remembered_[lane] = join(remembered_[lane], previous[lane]); });
    };
    const int halvings = row < 4 ? 1 : 2;
    if (row < 2) return copy(previous, remembered_);
    if (kind_ == Hint::Kind::kHighest) return fold([](auto old, auto last) { return std::max(old, last); });
    if (kind_ == Hint::Kind::kLowest) return fold([](auto old, auto last) { return std::min(old, last); });
    fold([&](auto old, auto last) { return wrapping_add(old, wrapping_subtract(last, old) >> halvings); });
  }

  static void scaled(const Numbers& numbers, const Numbers& now, const Numbers& before, Numbers& guesses) {
    each_lane<Width>([&](std::size_t lane) {
      guesses[lane] = scale(real(numbers[lane]), real(now[lane]), real(before[lane]));
    });
  }

  void find_basis(int back, Lanes<double, Width>& basis) const {
    const Numbers& first = at(first_, back);
    each_lane<Width>([&](std::size_t lane) { basis[lane] = real(first[lane]); });
    if (kind_ != Hint::Kind::kProduct) return;
    const Numbers& second = at(second_, back);
    each_lane<Width>([&](std::size_t lane) { basis[lane] *= real(second[lane]); });
  }

  void in_proportion(int row, Numbers& guesses) {
    if (row == 0) find_basis(1, before_);
    Lanes<double, Width> now;
    find_basis(0, now);
    const Numbers& previous = at(own_, 1);
    each_lane<Width>([&](std::size_t lane) {
      const std::int64_t last = previous[lane];
      const std::int64_t old = remembered_[lane];
      const double before = before_[lane];
      const double old_basis = basis_[lane];
      const bool usable = (last != 0 ? before : 0) != 0;
      const std::int64_t number = usable ? last : old;
      const double basis = usable ? before : old_basis;
      remembered_[lane] = number;
      basis_[lane] = basis;
      before_[lane] = now[lane];
      guesses[lane] = scale(real(number), now[lane], basis);
    });
  }

  void last_non_zero(Numbers& guesses, Doubts& doubts) {
    const Numbers& previous = at(own_, 1);
    each_lane<Width>([&](std::size_t lane) {
      const std::int64_t old = remembered_[lane];
      const std::int64_t guess = previous[lane] != 0 ? previous[lane] : old;
      guesses[lane] = remembered_[lane] = guess;
      doubts[lane] = doubt(guess, 0);
    });
  }

  void typical_gap(Numbers& guesses, Doubts& doubts) const {
    const Numbers* const own = &at(own_, 0);
    const Numbers* const first = &at(first_, 0);
    const std::ptrdiff_t stride = stride_;
    each_lane<Width>([&](std::size_t lane) {
      const auto gap = [&](int back) {
        return wrapping_subtract(own[-back * stride][lane], first[-back * stride][lane]);
      };
      const std::int64_t low = std::min(gap(1), gap(2));
      const std::int64_t high = std::max(gap(1), gap(2));
      guesses[lane] = wrapping_add(first[0][lane], std::min(std::max(gap(3), low), high));
      doubts[lane] = doubt(low, high);
    });
  }

  void successor(int row, Numbers& guesses, Doubts& doubts) {
    const Numbers& above = at(own_, 1);
    const Numbers& two_above = at(own_, 2);
    const Numbers* const top = &at(own_, row);
    const std::ptrdiff_t stride = stride_;
    Numbers led;
    Doubts rows;
    for (std::size_t lane = 0; lane < Width; ++lane) {
      const std::uint64_t doubled = above[lane] == two_above[lane] ? 1 : 0;
      const int follower =
          followers_.exchange(static_cast<std::uint64_t>(above[lane]) * 2 + doubled, row, lane);
      rows[lane] = static_cast<std::uint8_t>(follower);
      led[lane] = top[(follower - 1) * stride][lane];
      guesses[lane] = top[follower * stride][lane];
    }
    each_lane<Width>([&](std::size_t lane) {
      const std::int64_t last = above[lane];
      const std::int64_t followed = guesses[lane];
      const std::int64_t onward = wrapping_add(last, wrapping_subtract(last, two_above[lane]));
      const bool seen = both(rows[lane] != 0, led[lane] == last);
      guesses[lane] = seen ? followed : onward;
      doubts[lane] = doubt(followed, last) | (seen ? 0 : kNoIdea);
    });
  }

  void interpolated(int row, Numbers& guesses, Doubts& doubts) {
    const Numbers& previous = at(own_, 1);
    each_lane<Width>([&](std::size_t lane) {
      const std::int64_t longer = line_rows_[lane] + 1;
      line_rows_[lane] = distance(previous[lane], remembered_[lane]) > tolerances_[lane] ? 1 : longer;
    });
    // Each candidate is its distance with its age in the low bits, so that the nearest two are two minimums.
    Lanes<std::uint64_t, Width> nearest;
    Lanes<std::uint64_t, Width> runners_up;
    fill(nearest, UINT64_MAX);
    fill(runners_up, UINT64_MAX);
    const Numbers& now = at(first_, 0);
    for (std::int64_t back = std::min(row, kInterpolationRows); back > 0; --back) {
      const Numbers& then = at(first_, static_cast<int>(back));
      each_lane<Width>([&](std::size_t lane) {
        const std::uint64_t off_line = back > line_rows_[lane] ? UINT64_MAX : 0;
        const std::uint64_t candidate = distance(now[lane], then[lane]) << 5U | back | off_line;
        const std::uint64_t best = nearest[lane];
        const std::uint64_t next_best = runners_up[lane];
        runners_up[lane] = std::min(next_best, std::max(best, candidate));
        nearest[lane] = std::min(best, candidate);
      });
    }
    for (std::size_t lane = 0; lane < Width; ++lane) {
      const bool has_line = runners_up[lane] != UINT64_MAX;
      tolerances_[lane] = UINT64_MAX;
      guesses[lane] = has_line ? on_line(nearest[lane] % 32, runners_up[lane] % 32, lane) : previous[lane];
      doubts[lane] = has_line ? bits::width_of(nearest[lane]) + bits::width_of(runners_up[lane]) : kNoIdea;
    }
  }

  std::int64_t on_line(int one, int other, std::size_t lane) {
    const auto rise = [&](int offset, int back) {
      return real(wrapping_subtract(at(offset, back)[lane], at(offset, one)[lane]));
    };
    remembered_[lane] =
        wrapping_add(at(own_, one)[lane], scale(rise(first_, 0), rise(own_, other), rise(first_, other)));
    tolerances_[lane] = distance(remembered_[lane], at(own_, other)[lane]) + 16;
    return remembered_[lane];
  }

  Hint::Kind kind_ = Hint::Kind::kHighest;
  int own_ = 0;
  int first_ = 0;
  int second_ = 0;
  int stride_ = 0;
  const Numbers* numbers_ = nullptr;
  Followers followers_;
  Numbers remembered_{};                      ///< A number of an earlier row, or the last guess.
  Numbers line_rows_{};                       ///< How many of the rows above follow one line.
  Lanes<std::uint64_t, Width> tolerances_{};  ///< A larger miss means that the rows follow a new line.
  Lanes<double, Width> basis_{};              ///< What `remembered_` was in proportion to.
  Lanes<double, Width> before_{};             ///< What the row above was in proportion to.
};

}  // namespace kestrel::page_codec
