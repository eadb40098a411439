// The standard format. Its names are a definition, which users' files rely on: they are not to grow.
#include <algorithm>

#include "terminal/valuation/cells.h"
#include "terminal/valuation/reader.h"

namespace kestrel::valuation {
namespace {

std::optional<Column> standard_column(const std::string& header) {
  using enum Role;
  static const std::map<std::string, Role, std::less<>> kRoles = {
      {"symbol", kSymbol},      {"ticker", kSymbol},   {"key", kSymbol},         {"isin", kSymbol},
      {"quantity", kQuantity},  {"qty", kQuantity},    {"shares", kQuantity},    {"units", kQuantity},
      {"currency", kCurrency},  {"price", kPrice},     {"last price", kPrice},   {"current price", kPrice},
      {"market price", kPrice}, {"value", kValue},     {"market value", kValue}, {"cost", kListed},
      {"cost basis", kListed},  {"avg cost", kListed}, {"buy price", kListed},   {"purchase price", kListed}};
  const auto found = kRoles.find(folded(header));
  if (found == kRoles.end()) return {};
  Column column{header, found->second};
  if (found->first == kMeansKey) column.means = kMeansKey;
  // A bare "cost" is of the row in some files and of a unit in others.
  if (column.role == kListed && found->first != "cost")
    column.means = found->first == "cost basis" ? kMeansCost : kMeansUnitCost;
  if (column.role == kListed)
    column.values = {{std::string(kBlank), {}}, {std::string(kZero), {}}, {std::string(kNumber), {}}};
  return column;
}

std::optional<Table> standard_table(const Row& first) {
  if (has_number(first)) return Table{{{.role = Role::kSymbol}, {.role = Role::kQuantity}}};
  Table table;
  for (const std::string& header : first.cells) {
    std::optional<Column> column = standard_column(header);
    if (!column || (column->role != Role::kListed && table.find(column->role))) return {};
    table.columns.push_back(std::move(*column));
  }
  if (!table.find(Role::kSymbol) || !table.find(Role::kQuantity)) return {};
  return table;
}

}  // namespace

void give_standard_costs(Table& table, bool overrules) {
  Row header;
  for (const Column& column : table.columns) header.cells.push_back(column.header);
  const std::optional<Table> standard = table.has_header() ? standard_table(header) : std::nullopt;
  if (!standard || !standard->has_header()) return;
  for (std::size_t number = 0; number < table.columns.size(); ++number) {
    Column& column = table.columns[number];
    Column defined = standard->columns[number];
    const bool has_no_role = column.role == Role::kListed && column.means.empty();
    if (cost_kind(defined.means) == nullptr || column.counts() || column.role == Role::kSymbol ||
        !(has_no_role || overrules))
      continue;
    if (column.role != Role::kListed) column = {column.header};
    column.means = std::move(defined.means);
    column.open = false;
    if (column.values.empty() || overrules) column.values.merge(defined.values);
  }
}

std::optional<Layout> standard_layout(const Sheet& sheet) {
  std::optional<Table> table = sheet.rows.empty() ? std::nullopt : standard_table(sheet.rows.front());
  if (!table) return {};
  const auto is_reserved = [&](const Row& row) {
    if (&row != sheet.rows.data() && table->is_headed_by(row)) return true;
    const std::string symbol = currency_code(row.cell(table->find(Role::kSymbol)));
    return symbol == "CASH" || symbol == "TOTAL" || symbol == "SUM" || is_currency(symbol);
  };
  if (std::ranges::any_of(sheet.rows, is_reserved)) return {};
  return Layout{.tables = {std::move(*table)}};
}

}  // namespace kestrel::valuation
