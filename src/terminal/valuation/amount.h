// An exact decimal of any size. Sums and products never round or overflow.
#pragma once

#include <boost/multiprecision/cpp_int.hpp>

#include "kestrel/answer.h"

namespace kestrel::valuation {

class Amount {
 public:
  /// Of a number in a file. A product of several has more.
  static constexpr std::size_t kMaxDigits = 60;

  Amount() = default;
  explicit Amount(Decimal decimal) : digits_(decimal.digits), scale_(decimal.scale) {}

  /// Reads digits with an optional sign, point and exponent. Gives nothing for anything else.
  static std::optional<Amount> parse(std::string_view text, std::size_t most_digits = kMaxDigits);
  /// Gives nothing unless the cell is an int or a decimal.
  static std::optional<Amount> of(const Cell& cell);

  Amount& operator+=(const Amount& other);
  Amount& operator*=(const Amount& other);
  /// Both must be positive. It is rounded half away from zero.
  [[nodiscard]] Amount divided_by(const Amount& divisor, unsigned significant_digits) const;
  Amount operator-() const;
  /// By value: 1.0 equals 1.
  bool operator==(const Amount& other) const;
  [[nodiscard]] bool positive() const { return digits_ > 0; }
  [[nodiscard]] int sign() const { return digits_.sign(); }
  /// For judging sizes. Never for a total.
  [[nodiscard]] double approximate() const;

  /// Every digit that matters, and at least `least_places` after the point.
  [[nodiscard]] std::string text(unsigned least_places = 0) const;
  /// For people: rounded half away from zero, with commas between thousands.
  [[nodiscard]] std::string grouped(unsigned places) const;

 private:
  using Digits =
      boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

  static Digits power_of_ten(unsigned exponent);
  [[nodiscard]] Digits digits_at(unsigned scale) const;

  Digits digits_;
  unsigned scale_ = 0;
};

}  // namespace kestrel::valuation
