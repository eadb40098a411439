#include "base/csv/placeholder.h"

#include <algorithm>
#include <array>

#include "base/csv/column_name.h"
#include "base/csv/row_reader.h"

namespace kestrel::csv {

bool is_placeholder(std::string_view cell) {
  constexpr auto kWords =
      std::to_array<std::string_view>({"n/a", "na", "n.a.", "#n/a", "#n/a n/a", "#nv", "nan", "null", "none",
                                       "nil", "#value!", "#div/0!", "#ref!", "–", "—"});
  constexpr std::size_t kLongest = 8;
  cell = trimmed(cell);
  if (cell.empty() || cell.size() > kLongest) return false;
  return cell.find_first_not_of("-.?") == std::string::npos ||
         std::ranges::count(kWords, folded_name(cell)) > 0;
}

bool is_placeholder_number(std::string_view number) {
  constexpr auto kLimits =
      std::to_array<std::string_view>({"2147483647", "2147483648", "4294967295", "4294967296"});
  const bool is_negative = number.starts_with('-');
  std::string digits(number.substr(is_negative ? 1 : 0));
  std::erase(digits, '.');
  digits.erase(digits.find_last_not_of('0') + 1);
  if (digits == "1") return number == "-1" || number.starts_with("-1.");
  if (digits.find_first_not_of('9') == std::string::npos) return digits.size() >= (is_negative ? 3U : 6U);
  // A double rounds the last digits of 64 bits.
  return std::ranges::count(kLimits, digits) > 0 || digits.starts_with("9223372036854775") ||
         digits.starts_with("9223372036854776");
}

}  // namespace kestrel::csv
