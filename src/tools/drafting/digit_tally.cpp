#include "tools/drafting/digit_tally.h"

#include <algorithm>
#include <charconv>

namespace kestrel::drafting {
namespace {

constexpr std::int64_t kDigitsIn64Bits = 18;
constexpr std::int64_t kLeadingDigits = 9;
/// A double is good for 15 digits, and programs print up to 17.
constexpr std::size_t kDigitsOfADouble = 15;
constexpr std::size_t kPrintedDigitsOfADouble = 17;

struct Numeral {
  std::string_view whole;
  std::string_view fraction;
  std::int16_t exponent = 0;
};

std::string_view take_digits(std::string_view& text) {
  const std::string_view digits(text.begin(),
                                std::ranges::find_if(text, [](char it) { return it < '0' || it > '9'; }));
  text.remove_prefix(digits.size());
  return digits;
}

std::optional<Numeral> split(std::string_view text) {
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  Numeral numeral{.whole = take_digits(text)};
  const bool has_point = text.starts_with('.');
  if (has_point) text.remove_prefix(1);
  numeral.fraction = take_digits(text);
  const bool is_code = numeral.whole.size() > 1 && numeral.whole[0] == '0' && !has_point;
  if (is_code || (numeral.whole.empty() && numeral.fraction.empty())) return std::nullopt;
  if (text.empty()) return numeral;
  // Without a point or a sign, 12345E10 is more likely a CUSIP.
  const bool has_sign = text.size() > 1 && (text[1] == '+' || text[1] == '-');
  if ((text[0] != 'e' && text[0] != 'E') || !(has_sign || has_point)) return std::nullopt;
  text.remove_prefix(has_sign && text[1] == '+' ? 2 : 1);
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), numeral.exponent);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return numeral;
}

/// How many of these digits, of which the first is not zero, say something: 5 of 9997799999999999.
std::int64_t significant(std::string_view digits) {
  char filler = '0';
  if (digits.size() > kDigitsOfADouble && digits.size() <= kPrintedDigitsOfADouble) {
    if (digits[kDigitsOfADouble] >= '5') filler = '9';
    digits = digits.substr(0, kDigitsOfADouble);
  }
  return static_cast<std::int64_t>(digits.find_last_not_of(filler) + 1);
}

}  // namespace

bool is_plain_number(std::string_view text) { return split(text).has_value(); }

void DigitTally::add(std::string_view text) {
  const std::optional<Numeral> numeral = holds_ ? split(text) : std::nullopt;
  holds_ = numeral.has_value();
  if (!numeral) return;
  const std::int64_t scale = std::ssize(numeral->fraction) - numeral->exponent;
  written_scale_ = std::max(written_scale_, scale);
  if (numeral->exponent == 0 && scale <= least_scale_ && std::ssize(numeral->whole) <= whole_digits_) return;
  std::string digits = std::string(numeral->whole).append(numeral->fraction);
  digits.erase(0, digits.find_first_not_of('0'));
  if (digits.empty()) return;
  const std::int64_t whole = std::ssize(digits) - scale;  // Below zero for 0.01.
  whole_digits_ = std::max(whole_digits_, whole);
  wanted_scale_ = std::max(wanted_scale_, significant(digits) - whole);
  least_scale_ = std::max(least_scale_, std::min(significant(digits), kLeadingDigits) - whole);
}

std::optional<Field> DigitTally::field(const std::string& name) const {
  const std::int64_t room = kDigitsIn64Bits - whole_digits_;
  if (room < least_scale_) return std::nullopt;
  const std::int64_t scale =
      std::min(std::max(wanted_scale_, std::min(written_scale_, kLeadingDigits)), room);
  return Field{name, written_scale_ > 0 ? FieldType::kDecimal : FieldType::kInt,
               static_cast<std::uint8_t>(scale), scale < written_scale_, sizeof(std::int64_t)};
}

}  // namespace kestrel::drafting
