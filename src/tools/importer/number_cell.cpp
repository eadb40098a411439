#include "tools/importer/number_cell.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/csv/plain_number.h"
#include "base/csv/row_reader.h"
#include "base/record/text.h"

namespace kestrel::importer {
namespace {

constexpr auto kCurrencySigns = std::to_array<std::string_view>({"$", "€", "£", "¥", "₹", "₩"});

bool is_digit(char character) { return character >= '0' && character <= '9'; }

}  // namespace

std::string_view currency_sign(std::string_view cell) {
  const auto* sign = std::ranges::find_if(
      kCurrencySigns, [&](std::string_view one) { return cell.find(one) != std::string::npos; });
  return sign == kCurrencySigns.end() ? "" : *sign;
}

std::optional<std::string> plain_amount(std::string_view cell, char decimal_mark) {
  const std::string_view sign = currency_sign(cell);
  if (sign.empty()) return csv::plain_number(cell, decimal_mark);
  const std::string_view before = csv::trimmed(cell.substr(0, cell.find(sign)));
  const std::string_view after = csv::trimmed(cell.substr(cell.find(sign) + sign.size()));
  if (std::ranges::any_of(before, is_digit) && std::ranges::any_of(after, is_digit)) return std::nullopt;
  return csv::plain_number(fmt::format("{}{}", before, after), decimal_mark);
}

bool could_be_time(std::string_view cell) {
  const std::size_t point = cell.find('.');
  if ((point != 1 && point != 2) || cell.size() != point + 3) return false;
  const std::string_view hours = cell.substr(0, point);
  const std::string_view minutes = cell.substr(point + 1);
  return std::ranges::all_of(hours, is_digit) && std::ranges::all_of(minutes, is_digit) &&
         (point == 1 ? hours >= "8" : hours <= "24") && minutes < "60";
}

std::string CellAt::describe() const { return fmt::format("line {} has {}", line, in_quotes(text)); }

void refuse_two_way(std::string_view column, const CellAt& cell) {
  throw InputError(
      fmt::format("column {}: {}, and nothing shows whether that mark parts decimals or thousands. "
                  "Give --decimal-mark . or --decimal-mark ,",
                  in_quotes(column), cell.describe()));
}

std::string_view fraction_of(std::string_view cell, char decimal_mark) {
  const std::size_t mark = cell.rfind(decimal_mark);
  if (mark == std::string::npos) return {};
  cell.remove_prefix(mark + 1);
  return {cell.begin(), std::ranges::find_if(cell, [](char it) { return it < '0' || it > '9'; })};
}

}  // namespace kestrel::importer
