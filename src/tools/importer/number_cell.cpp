#include "tools/importer/number_cell.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <regex>

#include "base/csv/plain_number.h"
#include "base/csv/row_reader.h"
#include "base/record/text.h"

namespace kestrel::importer {
namespace {

constexpr auto kCurrencySigns = std::to_array<std::string_view>({"$", "€", "£", "¥", "₹", "₩"});
constexpr std::size_t kLongestTicks = 16;

bool is_digit(char character) { return character >= '0' && character <= '9'; }

/// Bonds and their futures are quoted in 32nds or 64ths, with one more digit for a part of one.
bool could_be_ticks(std::string_view cell) {
  static const std::regex kTicks(R"(\D*\d{1,3}('|’)([0-5]\d|6[0-3])\d\D*)");
  return cell.size() <= kLongestTicks && std::regex_match(cell.begin(), cell.end(), kTicks);
}

bool could_be_list(std::string_view cell) {
  return cell.find_first_not_of("0123456789,") == std::string::npos && cell.find(",0") == std::string::npos;
}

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

void NumberMarks::add(std::string_view cell, std::uint64_t line) {
  if (cell.empty()) return;
  if (!proves_files_point_) add_mark(cell, line);
  if (std::ranges::any_of(cell, [](char it) { return it < ',' || it > '9'; })) add_ornaments(cell, line);
}

void NumberMarks::add_mark(std::string_view cell, std::uint64_t line) {
  if (std::ranges::none_of(cell, [](char it) { return it == '.' || it == ','; })) {
    has_unmarked_ = true;
    return;
  }
  if (!plain_amount(cell, '.')) {
    proves_comma_ = proves_comma_ || (plain_amount(cell, ',') && !could_be_list(cell));
    return;
  }
  if (!plain_amount(cell, ',')) {
    proves_point_ = true;
    proves_files_point_ = !could_be_time(cell);
    return;
  }
  if (proves_point_) return;
  has_padded_ = has_padded_ || cell.ends_with('0');
  if (!two_way_) two_way_ = {line, std::string(cell)};
}

void NumberMarks::add_ornaments(std::string_view cell, std::uint64_t line) {
  if (const std::string_view sign = currency_sign(cell); !sign.empty()) {
    if (currency_.empty()) currency_ = sign;
    if (sign != currency_ && !other_currency_) other_currency_ = {line, std::string(cell)};
  }
  if (proves_apostrophe_ || (cell.find('\'') == std::string::npos && cell.find("’") == std::string::npos))
    return;
  proves_apostrophe_ = !could_be_ticks(cell);
  if (!ticks_) ticks_ = {line, std::string(cell)};
}

std::string NumberMarks::objection(bool apostrophe_thousands) const {
  if (other_currency_)
    return fmt::format("{}, and other lines are in {}", other_currency_->describe(), currency_);
  if (!ticks_ || proves_apostrophe_ || apostrophe_thousands) return {};
  return ticks_->describe() +
         ", which may be a price in ticks such as 32nds. Save those as decimals, or give "
         "--apostrophe-thousands";
}

void refuse_two_way(std::string_view column, const CellAt& cell) {
  throw InputError(
      fmt::format("column {}: {}, and nothing shows whether that mark parts decimals or thousands. "
                  "Give --decimal-mark . or --decimal-mark ,",
                  in_quotes(column), cell.describe()));
}

}  // namespace kestrel::importer
