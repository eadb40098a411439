// A tick or a lot size, with what it takes to divide by it quickly.
#pragma once

#include "base/record/value.h"
#include "format/bits/bit_stream.h"

namespace kestrel::bits {

/// The nearest multiple of a positive step, in steps. For a negative number it may be the one above.
constexpr std::int64_t steps_near(std::int64_t number, std::int64_t step) {
  return step == 1 ? number : wrapping_add(number, step >> 1U) / step;
}

class Grid {
 public:
  constexpr Grid() : Grid(1) {}
  /// `step` is positive.
  explicit constexpr Grid(std::int64_t step)
      : step_(step),
        twos_(static_cast<unsigned>(std::countr_zero(static_cast<std::uint64_t>(step)))),
        bits_(width_of(step) - 1),
        most_steps_(UINT64_MAX / static_cast<std::uint64_t>(step)) {
    // Newton's method doubles the correct bits of the odd part's inverse each time.
    const auto odd = static_cast<std::uint64_t>(step >> twos_);
    for (int round = 0; round < 6; ++round) inverse_ *= 2 - odd * inverse_;
  }

  [[nodiscard]] constexpr std::int64_t step() const { return step_; }
  /// About how many low bits of a number it makes redundant.
  [[nodiscard]] constexpr unsigned bits() const { return bits_; }

  [[nodiscard]] constexpr bool holds(std::int64_t number) const {
    return holds(number, twos_, inverse_, most_steps_);
  }
  /// Only for a number that it holds.
  [[nodiscard]] constexpr std::int64_t steps_to(std::int64_t number) const {
    return steps_to(number, twos_, inverse_);
  }
  [[nodiscard]] constexpr std::int64_t number_at(std::int64_t steps) const {
    return static_cast<std::int64_t>(static_cast<std::uint64_t>(steps) * static_cast<std::uint64_t>(step_));
  }

  // The same from a grid's parts, for vector code that has a grid in each lane.
  [[nodiscard]] constexpr std::uint64_t twos() const { return twos_; }
  [[nodiscard]] constexpr std::uint64_t inverse() const { return inverse_; }
  [[nodiscard]] constexpr std::uint64_t most_steps() const { return most_steps_; }
  static constexpr bool holds(std::int64_t number, std::uint64_t twos, std::uint64_t inverse,
                              std::uint64_t most_steps) {
    const std::uint64_t product = magnitude_of(number) * inverse;
    return (product >> twos | product << 1U << (63 - twos)) <= most_steps;
  }
  static constexpr std::int64_t steps_to(std::int64_t number, std::uint64_t twos, std::uint64_t inverse) {
    return static_cast<std::int64_t>(static_cast<std::uint64_t>(number >> twos) * inverse);
  }

  bool operator==(const Grid&) const = default;

 private:
  std::int64_t step_;
  unsigned twos_;
  unsigned bits_;
  std::uint64_t most_steps_;
  std::uint64_t inverse_ = 1;
};

}  // namespace kestrel::bits
