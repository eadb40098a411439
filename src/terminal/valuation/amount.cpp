#include "terminal/valuation/amount.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace kestrel::valuation {
namespace {

constexpr int kMaxExponent = 60;
constexpr unsigned kDigitsInWord = 19;
constexpr auto kPowersOfTen = [] {
  std::array<std::uint64_t, kDigitsInWord + 1> powers{1};
  for (std::size_t at = 1; at < powers.size(); ++at) powers[at] = 10 * powers[at - 1];
  return powers;
}();

/// Nearly all amounts do, and the general arithmetic is many times slower.
bool fits_word(const auto& digits) { return digits.backend().size() == 1; }

std::optional<int> parse_exponent(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  int exponent = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), exponent);
  if (error != std::errc() || end != text.end() || exponent > kMaxExponent || exponent < -kMaxExponent)
    return {};
  return exponent;
}

}  // namespace

std::optional<Amount> Amount::parse(std::string_view text, std::size_t most_digits) {
  const bool negative = text.starts_with('-');
  if (negative || text.starts_with('+')) text.remove_prefix(1);
  const std::size_t mark =
      std::ranges::find_if(text, [](char byte) { return byte == 'e' || byte == 'E'; }) - text.begin();
  const std::optional<int> exponent = mark == text.size() ? 0 : parse_exponent(text.substr(mark + 1));
  text = text.substr(0, mark);
  if (!exponent || text.empty() || text == "." || text.size() > most_digits) return {};
  const std::size_t point = text.find('.');
  Amount amount;
  for (std::size_t index = 0; index < text.size();) {
    std::uint64_t word = 0;
    unsigned count = 0;
    for (; index < text.size() && count < kDigitsInWord; ++index) {
      if (index == point) continue;
      if (text[index] < '0' || text[index] > '9') return {};
      word = word * 10 + (text[index] - '0');
      ++count;
    }
    amount.digits_ = amount.digits_.is_zero() ? Digits(word) : amount.digits_ * kPowersOfTen[count] + word;
  }
  const int scale =
      (point == std::string_view::npos ? 0 : static_cast<int>(text.size() - point - 1)) - *exponent;
  if (scale < 0) amount.digits_ *= power_of_ten(static_cast<unsigned>(-scale));
  amount.scale_ = static_cast<unsigned>(std::max(scale, 0));
  if (negative) amount.digits_ = -amount.digits_;
  return amount;
}

std::optional<Amount> Amount::of(const Cell& cell) {
  if (const auto* decimal = std::get_if<Decimal>(&cell)) return Amount(*decimal);
  if (const auto* number = std::get_if<std::int64_t>(&cell)) return Amount(Decimal{*number, 0});
  return {};
}

Amount& Amount::operator+=(const Amount& other) {
  const unsigned scale = std::max(scale_, other.scale_);
  if (scale != scale_) digits_ = digits_at(scale);
  digits_ += other.digits_at(scale);
  scale_ = scale;
  return *this;
}

Amount& Amount::operator*=(const Amount& other) {
  digits_ *= other.digits_;
  scale_ += other.scale_;
  return *this;
}

Amount Amount::divided_by(const Amount& divisor, unsigned significant_digits) const {
  // These leave the quotient at least one digit more than is kept.
  const auto places = static_cast<unsigned>(significant_digits + divisor.digits_.str().size() + 1);
  Amount quotient = *this;
  quotient.digits_ = digits_ * power_of_ten(places + divisor.scale_) / divisor.digits_;
  quotient.scale_ += places;
  const Digits unit = power_of_ten(static_cast<unsigned>(quotient.digits_.str().size()) - significant_digits);
  quotient.digits_ = (quotient.digits_ + unit / 2) / unit * unit;
  return quotient;
}

Amount Amount::operator-() const {
  Amount negated = *this;
  negated.digits_ = -digits_;
  return negated;
}

double Amount::approximate() const {
  const double size = fits_word(digits_) ? static_cast<double>(*digits_.backend().limbs()) * sign()
                                         : digits_.convert_to<double>();
  return size /
         (scale_ <= kDigitsInWord ? static_cast<double>(kPowersOfTen[scale_]) : std::pow(10.0, scale_));
}

bool Amount::operator==(const Amount& other) const {
  const unsigned scale = std::max(scale_, other.scale_);
  return digits_at(scale) == other.digits_at(scale);
}

std::string Amount::text(unsigned least_places) const {
  std::size_t places = std::max(scale_, least_places);
  std::string text = fits_word(digits_) ? std::to_string(*digits_.backend().limbs()) : abs(digits_).str();
  if (sign() != 0) text.append(places - scale_, '0');
  if (text.size() <= places) text.insert(0, places + 1 - text.size(), '0');
  for (; places > least_places && text.back() == '0'; --places) text.pop_back();
  if (places > 0) text.insert(text.size() - places, ".");
  if (sign() < 0) text.insert(0, 1, '-');
  return text;
}

std::string Amount::grouped(unsigned places) const {
  Amount rounded = *this;
  if (scale_ > places) {
    const Digits unit = power_of_ten(scale_ - places);
    rounded.digits_ = (digits_ + digits_.sign() * unit / 2) / unit;
    rounded.scale_ = places;
  }
  std::string text = rounded.text(places);
  const std::size_t first = text.starts_with('-') ? 1 : 0;
  for (std::size_t end = std::min(text.find('.'), text.size()); end > first + 3; end -= 3)
    text.insert(end - 3, ",");
  return text;
}

Amount::Digits Amount::power_of_ten(unsigned exponent) {
  return exponent <= kDigitsInWord ? Digits(kPowersOfTen[exponent]) : pow(Digits(10), exponent);
}

Amount::Digits Amount::digits_at(unsigned scale) const {
  return scale == scale_ ? digits_ : digits_ * power_of_ten(scale - scale_);
}

}  // namespace kestrel::valuation
