#include "format/page_codec/hint.h"

#include <cmath>
#include <utility>

#include "format/bits/bit_stream.h"

namespace kestrel::page_codec {
namespace {

constexpr int kInterpolationRows = 24;
constexpr std::uint8_t kNoIdea = 255;

std::uint64_t distance(std::int64_t one, std::int64_t other) {
  return bits::magnitude_of(wrapping_subtract(one, other));
}

double difference(std::int64_t one, std::int64_t other) {
  return static_cast<double>(wrapping_subtract(one, other));
}

/// One product and one quotient, which IEEE 754 rounds alike on every machine. Zero if there is no answer.
std::int64_t scale(double number, double numerator, double denominator) {
  if (denominator == 0) return 0;
  const double scaled = number * numerator / denominator;
  return std::abs(scaled) < 0x1p62 ? static_cast<std::int64_t>(scaled) : 0;
}

}  // namespace

Guess Guesser::next(const std::int64_t* numbers, int row) {
  numbers_ = numbers;
  const std::int64_t previous = at(own_, 1);
  const auto factor = [&](int offset, int back) { return static_cast<double>(at(offset, back)); };
  switch (kind_) {
    case Hint::Kind::kHighest:
      return beside_previous(remembered_ = row < 2 ? previous : std::max(remembered_, previous));
    case Hint::Kind::kLowest:
      return beside_previous(remembered_ = row < 2 ? previous : std::min(remembered_, previous));
    case Hint::Kind::kSuccessor:
      return successor(row);
    case Hint::Kind::kMean:
      remembered_ =
          row < 2 ? previous
                  : wrapping_add(remembered_, wrapping_subtract(previous, remembered_) >> (row < 4 ? 1 : 2));
      return beside_previous(remembered_);
    case Hint::Kind::kLastNonZero:
      remembered_ = previous != 0 ? previous : remembered_;
      return {remembered_, static_cast<std::uint8_t>(bits::width_of(bits::magnitude_of(remembered_)))};
    case Hint::Kind::kGeometric:
      return beside_previous(scale(factor(own_, 1), factor(own_, 1), factor(own_, 2)));
    case Hint::Kind::kGeometricInPairs:
      return beside_previous(scale(factor(own_, 2), factor(own_, 2), factor(own_, 4)), 2);
    case Hint::Kind::kScaledInPairs:
      return beside_previous(scale(factor(own_, 2), factor(first_, 0), factor(first_, 2)), 2);
    case Hint::Kind::kScaled:
      return in_proportion(factor(first_, 0), factor(first_, 1));
    case Hint::Kind::kProduct:
      return in_proportion(factor(first_, 0) * factor(second_, 0), factor(first_, 1) * factor(second_, 1));
    case Hint::Kind::kTypicalGap:
      return typical_gap();
    case Hint::Kind::kInterpolated:
      return interpolated(row);
  }
  return {};
}

Guess Guesser::beside_previous(std::int64_t number, int back) const {
  return {number, static_cast<std::uint8_t>(bits::width_of(distance(number, at(own_, back))))};
}

Guess Guesser::in_proportion(double now, double before) {
  if (before != 0 && at(own_, 1) != 0) {
    remembered_ = at(own_, 1);
    basis_ = before;
  }
  return beside_previous(scale(static_cast<double>(remembered_), now, basis_));
}

Guess Guesser::typical_gap() const {
  const auto gap = [&](int back) { return wrapping_subtract(at(own_, back), at(first_, back)); };
  const std::int64_t low = std::min(gap(1), gap(2));
  const std::int64_t high = std::max(gap(1), gap(2));
  return {wrapping_add(at(first_, 0), std::clamp(gap(3), low, high)),
          static_cast<std::uint8_t>(bits::width_of(distance(low, high)))};
}

Guess Guesser::successor(int row) {
  const std::int64_t previous = at(own_, 1);
  const std::uint64_t doubled = previous == at(own_, 2) ? 1 : 0;
  std::uint8_t& follower =
      followers_[(static_cast<std::uint64_t>(previous) * 2 + doubled) * 0x9E3779B97F4A7C15U >> 56U];
  const int back = row - std::exchange(follower, static_cast<std::uint8_t>(row));
  if (back < row && at(own_, back + 1) == previous) return beside_previous(at(own_, back));
  return {wrapping_add(previous, wrapping_subtract(previous, at(own_, 2))), kNoIdea};
}

Guess Guesser::interpolated(int row) {
  if (row > 0 && distance(at(own_, 1), remembered_) > tolerance_) line_start_ = row - 1;
  // Each candidate is its distance with its age in the low bits, so that the nearest two are two minimums.
  std::uint64_t nearest = UINT64_MAX;
  std::uint64_t runner_up = UINT64_MAX;
  for (int back = std::min(row - line_start_, kInterpolationRows); back > 0; --back) {
    const std::uint64_t candidate =
        distance(at(first_, 0), at(first_, back)) << 5U | static_cast<unsigned>(back);
    runner_up = std::min(runner_up, std::max(nearest, candidate));
    nearest = std::min(nearest, candidate);
  }
  tolerance_ = UINT64_MAX;
  if (runner_up == UINT64_MAX) return {at(own_, 1), kNoIdea};
  const auto one = static_cast<int>(nearest % 32);
  const auto other = static_cast<int>(runner_up % 32);
  const std::int64_t step =
      scale(difference(at(first_, 0), at(first_, one)), difference(at(own_, other), at(own_, one)),
            difference(at(first_, other), at(first_, one)));
  remembered_ = wrapping_add(at(own_, one), step);
  tolerance_ = distance(remembered_, at(own_, other)) + 16;
  return {remembered_, static_cast<std::uint8_t>(bits::width_of(nearest) + bits::width_of(runner_up))};
}

}  // namespace kestrel::page_codec
