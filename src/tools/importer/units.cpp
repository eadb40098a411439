#include "tools/importer/units.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/csv/column_name.h"
#include "base/record/text.h"

namespace kestrel::importer {
namespace {

/// A longer cell describes its column, and only its start is kept.
constexpr std::size_t kLongestUnit = 32;

std::string unit_in(std::string_view cell) {
  const std::string_view bracketed = csv::symbol_in(cell);
  const std::string_view unit = bracketed.empty() ? csv::trimmed(cell) : bracketed;
  if (unit.find_first_not_of("-= ") == std::string::npos) return {};
  std::size_t size = std::min(unit.size(), kLongestUnit);
  while (!is_utf8(unit.substr(0, size))) --size;
  return std::string(unit.substr(0, size));
}

bool is_same_unit(std::string_view one, std::string_view other) {
  return is_same_name(one, other) &&
         !csv::differ_in_unit(fmt::format("({})", one), fmt::format("({})", other));
}

bool is_currency(const std::string& unit) {
  static const std::regex kCurrency(R"([A-Z]{3}|\$|€|£|¥|₹|₩|[Pp]ounds|[Dd]ollars|[Ee]uros)");
  return std::regex_match(unit, kCurrency) && !csv::is_scaled_unit(unit);
}

/// It says only that the column holds numbers.
bool is_no_unit(std::string_view unit) {
  static const std::regex kWords(
      "shares|units|contracts|qty|quantity|number|count|price|amount|value|"
      "numeric|int|integer|decimal|float|double|n/a");
  return std::regex_match(csv::folded_name(unit), kWords);
}

struct StatedUnit {
  std::string column;  ///< Empty for the whole file.
  std::string unit;
  std::uint64_t line = 0;

  [[nodiscard]] std::string entry() const {
    return column.empty() ? unit : fmt::format("{}={}", column, unit);
  }
};

/// `expected` are the units that the options or the column's name give it.
void check(const StatedUnit& stated, std::span<const std::string> expected, bool is_first_file) {
  if (std::ranges::any_of(expected, [&](const std::string& unit) { return is_same_unit(unit, stated.unit); }))
    return;
  if (expected.empty() && (is_first_file || is_currency(stated.unit))) return;
  throw InputError(fmt::format(
      "line {} gives {} the unit {}, {}. Mend the file, or give --unit {} to store its numbers as they are",
      stated.line, stated.column.empty() ? "the file" : "the column " + in_quotes(stated.column),
      in_quotes(stated.unit),
      expected.empty() ? "which the feed does not know" : "and the feed has " + in_quotes(expected.front()),
      in_quotes(stated.entry())));
}

bool names_unit(std::string_view column, std::string_view unit) {
  return is_same_unit(csv::symbol_in(column), unit) || is_same_name(column, unit) ||
         csv::folded_name(column).ends_with(" " + csv::folded_name(unit));
}

}  // namespace

std::vector<std::string> check_units(const TableFile& table, std::span<const std::size_t> columns) {
  const ImportOptions& options = table.options();
  std::vector<std::string> of_columns = options.units;
  std::vector<std::string> of_file = options.units;
  std::erase_if(of_columns, [](const std::string& entry) { return column_of_entry(entry).empty(); });
  std::erase_if(of_file, [](const std::string& entry) { return !column_of_entry(entry).empty(); });
  std::vector<std::string> entries = options.units;
  for (const std::size_t column : columns) {
    const StatedUnit stated{table.columns()[column], unit_in(table.units().cell(column)), table.units().line};
    std::vector<std::string> expected = table.entries_for(column, of_columns);
    const bool is_new = expected.empty();
    const std::string own(csv::symbol_in(stated.column));
    if (stated.unit.empty() || (is_new && is_no_unit(stated.unit))) continue;
    if (is_new && is_currency(own)) {
      expected.push_back(own);
    } else if (is_new && names_unit(stated.column, stated.unit)) {
      continue;
    }
    check(stated, expected, options.is_first_file);
    if (is_new && column_of_entry(stated.entry()) == stated.column) entries.push_back(stated.entry());
  }
  for (const auto& [unit, line] : table.passed_over().units()) {
    const auto is_named = [&unit = unit](const std::string& name) { return names_unit(name, unit); };
    if (columns.empty() || std::ranges::any_of(table.columns(), is_named)) continue;
    check({"", unit, line}, of_file, options.is_first_file);
    if (of_file.empty()) entries.push_back(unit);
  }
  return entries;
}

}  // namespace kestrel::importer
