// How values are spelled in CSV and RESP.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/record/limits.h"
#include "base/record/schema.h"
#include "base/record/text.h"

namespace kestrel {
inline namespace record {
namespace {

constexpr std::int64_t kLargestExponent = 1'000'000;

/// A number as written: whole.fraction times ten to the exponent.
struct Numeral {
  bool negative = false;
  std::string_view whole;
  std::string_view fraction;
  std::int64_t exponent = 0;

  [[nodiscard]] std::int64_t digit_count() const { return std::ssize(whole) + std::ssize(fraction); }
  /// Zero outside the written digits.
  [[nodiscard]] unsigned digit(std::int64_t place) const {
    if (place < 0 || place >= digit_count()) return 0;
    const auto at = static_cast<std::size_t>(place);
    return static_cast<unsigned>((at < whole.size() ? whole[at] : fraction[at - whole.size()]) - '0');
  }
  [[nodiscard]] bool is_zero_from(std::int64_t place) const {
    for (place = std::max<std::int64_t>(place, 0); place < digit_count(); ++place) {
      if (digit(place) != 0) return false;
    }
    return true;
  }
};

bool take(std::string_view& text, char wanted) {
  if (!text.starts_with(wanted)) return false;
  text.remove_prefix(1);
  return true;
}

/// True for a minus.
bool take_sign(std::string_view& text) { return !take(text, '+') && take(text, '-'); }

std::string_view take_digits(std::string_view& text) {
  std::size_t count = 0;
  while (count < text.size() && text[count] >= '0' && text[count] <= '9') ++count;
  const std::string_view digits = text.substr(0, count);
  text.remove_prefix(count);
  return digits;
}

std::optional<Numeral> scan_numeral(std::string_view text) {
  Numeral numeral;
  numeral.negative = take_sign(text);
  numeral.whole = take_digits(text);
  if (take(text, '.')) numeral.fraction = take_digits(text);
  if (take(text, 'e') || take(text, 'E')) {
    const bool negative = take_sign(text);
    const std::string_view digits = take_digits(text);
    if (digits.empty()) return std::nullopt;
    for (const char digit : digits) {
      numeral.exponent = std::min(numeral.exponent * 10 + (digit - '0'), kLargestExponent);
    }
    if (negative) numeral.exponent = -numeral.exponent;
  }
  if (!text.empty() || numeral.digit_count() == 0) return std::nullopt;
  return numeral;
}

/// The first `kept` digits as a number, with the rest rounded half to even. None if it passes 64 bits.
std::optional<std::int64_t> leading_digits(const Numeral& numeral, std::int64_t kept) {
  constexpr std::uint64_t kLargest = std::numeric_limits<std::int64_t>::max();
  std::uint64_t size = 0;
  for (std::int64_t place = 0; place < kept && (size != 0 || place < numeral.digit_count()); ++place) {
    if (size > kLargest / 10) return std::nullopt;
    size = size * 10 + numeral.digit(place);
  }
  const unsigned next = numeral.digit(kept);
  if (next > 5 || (next == 5 && (size % 2 == 1 || !numeral.is_zero_from(kept + 1)))) ++size;
  if (size > kLargest + (numeral.negative ? 1 : 0)) return std::nullopt;
  return static_cast<std::int64_t>(numeral.negative ? 0 - size : size);
}

/// The number that the first eight characters spell, if all are digits. It joins them in pairs, three times.
std::optional<std::uint64_t> eight_digits(std::string_view text) {
  constexpr std::uint64_t kEachByte = UINT64_MAX / UINT8_MAX;
  if (text.size() < sizeof kEachByte) return std::nullopt;
  std::uint64_t word = Reader(as_bytes(text)).fixed<std::uint64_t>() ^ '0' * kEachByte;
  if (((word | (word + 6 * kEachByte)) & 0xF0 * kEachByte) != 0) return std::nullopt;
  word = (word * 10 + (word >> 8U)) & 0x00FF'00FF'00FF'00FFU;
  word = (word * 100 + (word >> 16U)) & 0x0000'FFFF'0000'FFFFU;
  return (word * 10'000 + (word >> 32U)) & UINT32_MAX;
}

/// The usual spelling, in one pass: digits and at most one point, with nothing to round. None for any other.
std::optional<std::int64_t> unsigned_decimal(std::string_view text, std::size_t scale) {
  constexpr std::size_t kMostDigits = std::numeric_limits<std::uint64_t>::digits10;
  if (text.size() > kMostDigits || text == ".") return std::nullopt;
  std::uint64_t number = 0;
  std::optional<std::size_t> decimals;
  for (std::optional<std::uint64_t> eight; (eight = eight_digits(text)); text.remove_prefix(sizeof number))
    number = number * 100'000'000 + *eight;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (const auto digit = static_cast<unsigned>(text[at] - '0'); digit < 10) {
      number = number * 10 + digit;
    } else if (text[at] != '.' || std::exchange(decimals, text.size() - 1 - at)) {
      return std::nullopt;
    }
  }
  if (decimals > scale) return std::nullopt;
  for (std::size_t place = decimals.value_or(0); place < scale; ++place) {
    if (__builtin_mul_overflow(number, 10U, &number)) return std::nullopt;
  }
  if (number > INT64_MAX) return std::nullopt;
  return static_cast<std::int64_t>(number);
}

std::string_view wanted_number(FieldType type) {
  if (type == FieldType::kTimestamp) return "a timestamp in integer nanoseconds or ISO 8601";
  return type == FieldType::kInt ? "a whole number" : "a decimal number";
}

std::int64_t parse_number(const Field& field, std::string_view text) {
  const std::optional<Numeral> numeral = text.size() <= kMaxRecordBytes ? scan_numeral(text) : std::nullopt;
  if (!numeral) throw InputError(fmt::format("{} is not {}", in_quotes(text), wanted_number(field.type)));
  const std::int64_t kept = std::ssize(numeral->whole) + numeral->exponent + field.scale;
  if (!field.rounds && !numeral->is_zero_from(kept)) {
    throw InputError(
        field.type == FieldType::kDecimal
            ? fmt::format("{} has more than {} digits after the point", in_quotes(text), field.scale)
            : fmt::format("{} is not {}", in_quotes(text), wanted_number(field.type)));
  }
  const std::optional<std::int64_t> number = leading_digits(*numeral, kept);
  if (!number) throw InputError(in_quotes(text) + " is out of range for 64 bits");
  return *number;
}

std::string parse_characters(FieldType type, std::string_view text) {
  const std::size_t size = type == FieldType::kBytes ? text.size() / 2 : text.size();
  if (size > kMaxRecordBytes) {
    throw InputError(fmt::format("a value of {} bytes passes the record limit of {}", size, kMaxRecordBytes));
  }
  if (type == FieldType::kBytes) return from_hex(text);
  if (!is_utf8(text)) throw InputError(in_quotes(text) + " is not UTF-8");
  return std::string(text);
}

std::string format_number(std::int64_t number, std::size_t scale) {
  std::string text = fmt::format_int(number).str();
  if (scale == 0) return text;
  const std::size_t sign = number < 0 ? 1 : 0;
  if (text.size() - sign <= scale) text.insert(sign, scale + 1 + sign - text.size(), '0');
  text.insert(text.size() - scale, 1, '.');
  return text;
}

}  // namespace

Value parse_value(const Field& field, std::string_view text) {
  if (text.empty()) return {};
  try {
    if (is_textual(field.type)) return parse_characters(field.type, text);
    if (const std::optional<std::int64_t> number = unsigned_decimal(text, field.scale)) return *number;
    return parse_number(field, text);
  } catch (const InputError& error) {
    throw InputError(fmt::format("field {}: {}", in_quotes(field.name), error.what()));
  }
}

std::string format_value(const Field& field, const Value& value) {
  if (const auto* number = std::get_if<std::int64_t>(&value)) return format_number(*number, field.scale);
  if (const auto* text = std::get_if<std::string>(&value)) {
    return field.type == FieldType::kBytes ? to_hex(*text) : *text;
  }
  return {};
}

void check_key(std::string_view key) {
  if (key.empty()) throw InputError("the key is empty");
  if (key.size() > kMaxKeyBytes) {
    throw InputError(fmt::format("the key {} is longer than {} bytes", in_quotes(key), kMaxKeyBytes));
  }
  if (!is_utf8(key)) throw InputError(fmt::format("the key {} is not UTF-8", in_quotes(key)));
}

}  // namespace record
}  // namespace kestrel
