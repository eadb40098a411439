#include "format/page_codec/check_digit.h"

#include <array>
#include <ranges>

namespace kestrel::page_codec {
namespace {

constexpr unsigned kValues = 36;

constexpr unsigned value_of(char character) {
  const auto code = static_cast<unsigned char>(character);
  const unsigned value = code - (code >= 'A' ? 'A' - 10U : '0');
  return value < kValues ? value : 0;
}

constexpr unsigned digit_sum(unsigned number) { return number / 10 + number % 10; }

/// What a character adds to a Luhn sum when its last digit is left alone, and when it is doubled.
constexpr auto kLuhnTerms = [] {
  std::array<std::array<std::uint8_t, 2>, kValues> terms{};
  for (unsigned value = 0; value < kValues; ++value) {
    terms[value] = {static_cast<std::uint8_t>(value % 10 + digit_sum(value / 10 * 2)),
                    static_cast<std::uint8_t>(digit_sum(value % 10 * 2) + value / 10)};
  }
  return terms;
}();

unsigned luhn_sum(std::string_view body) {
  unsigned sum = 0;
  unsigned doubled = 1;
  for (const char character : std::views::reverse(body)) {
    const unsigned value = value_of(character);
    sum += kLuhnTerms[value][doubled];
    doubled ^= value < 10 ? 1U : 0U;
  }
  return sum;
}

unsigned positional_term(CheckRule rule, unsigned value, std::size_t position, std::size_t size) {
  constexpr std::array kSedolWeights = {1U, 3U, 1U, 7U, 3U, 9U};
  if (rule == CheckRule::kSedol) return value * kSedolWeights[position % kSedolWeights.size()];
  if (rule == CheckRule::kGtin) return (size - position) % 2 == 1 ? 3 * value : value;
  return digit_sum(position % 2 == 1 ? 2 * value : value);
}

unsigned positional_sum(CheckRule rule, std::string_view body) {
  unsigned sum = 0;
  for (std::size_t at = 0; at < body.size(); ++at)
    sum += positional_term(rule, value_of(body[at]), at, body.size());
  return sum;
}

}  // namespace

char check_digit(CheckRule rule, std::string_view body) {
  const unsigned sum = rule == CheckRule::kLuhn ? luhn_sum(body) : positional_sum(rule, body);
  return static_cast<char>('0' + (10 - sum % 10) % 10);
}

}  // namespace kestrel::page_codec
