#include "tools/importer/column_sums.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/csv/plain_number.h"
#include "base/csv/row_reader.h"

namespace kestrel::importer {
namespace {

/// A smaller total is near some sum by chance.
constexpr double kLeastRounded = 10;
/// The share of a sum that rounding may explain. Whole numbers are seldom rounded.
constexpr double kMostRounding = 0.005;
constexpr double kMostWholeRounding = 0.0001;

}  // namespace

std::vector<double> amounts_in(std::string_view cell) {
  constexpr std::string_view kDigits = "0123456789";
  cell = cell.substr(0, cell.find_last_not_of("%) ") + 1);
  cell.remove_prefix(cell.find_last_not_of("0123456789,.' ") + 1);
  cell.remove_prefix(std::min(cell.find_first_of(kDigits), cell.size()));
  std::vector<double> amounts;
  for (const char mark : {'.', ','}) {
    const std::optional<std::string> plain = cell.empty() ? std::nullopt : csv::plain_number(cell, mark);
    if (plain) std::from_chars(plain->data(), plain->data() + plain->size(), amounts.emplace_back());
  }
  return amounts;
}

void ColumnSums::add(std::size_t column, double amount, double step) {
  if (column >= sums_.size()) sums_.resize(column + 1);
  Sum& sum = sums_[column];
  sum = {sum.amount + amount, sum.rounding + step / 2, sum.is_whole && step >= 1};
}

bool ColumnSums::has(double total) const {
  const double own_rounding = total >= kLeastRounded && total == std::floor(total) ? 1 : 0.001;
  return std::ranges::any_of(sums_, [&](const Sum& sum) {
    const double most = total * (sum.is_whole ? kMostWholeRounding : kMostRounding);
    return std::abs(std::abs(sum.amount) - total) < own_rounding + std::min(sum.rounding, most);
  });
}

}  // namespace kestrel::importer
