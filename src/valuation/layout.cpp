// Finds a holdings file's header among its title rows, and its columns in the header.
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <span>

#include "record/basics.h"
#include "record/text.h"
#include "valuation/sheet.h"

namespace kestrel {
namespace {

using Columns = std::vector<std::size_t>;
using Headers = std::initializer_list<std::string_view>;

constexpr std::size_t kMaxTitleRows = 100;

Columns columns_named(const SheetRow& row, Headers headers) {
  Columns columns;
  for (std::size_t column = 0; column < row.cells.size(); ++column) {
    if (std::ranges::find(headers, folded(row.cells[column])) != headers.end()) columns.push_back(column);
  }
  return columns;
}

std::optional<std::size_t> first_named(const SheetRow& row, Headers headers) {
  for (const std::string_view header : headers) {
    if (const Columns columns = columns_named(row, {header}); !columns.empty()) return columns.front();
  }
  return {};
}

std::optional<std::size_t> column_number(std::string_view option) {
  std::size_t number = 0;
  const auto [end, error] = std::from_chars(option.begin(), option.end(), number);
  if (error != std::errc() || end != option.end() || number == 0) return {};
  return number - 1;
}

Columns chosen(const SheetRow& row, const std::string& option) {
  if (const auto column = column_number(option))
    return row.cell(column).empty() ? Columns{} : Columns{*column};
  return columns_named(row, {folded(option)});
}

Columns key_columns(const SheetRow& row, const std::string& option) {
  if (!option.empty()) return chosen(row, option);
  const Columns symbols =
      columns_named(row, {"symbol", "ticker", "key", "ticker symbol", "issuer ticker", "emittententicker",
                          "trading symbol", "tradingsymbol", "instrument key"});
  return symbols.empty() ? columns_named(row, {"instrument", "isin"}) : symbols;
}

Columns quantity_columns(const SheetRow& row, const std::string& option) {
  if (!option.empty()) return chosen(row, option);
  return columns_named(row, {"quantity", "qty", "qty.", "shares", "shares held", "units", "position",
                             "nominal", "nominale", "anzahl", "menge", "stück", "stückzahl"});
}

std::string list_cells(const SheetRow& row, const Columns& columns) {
  std::vector<std::string> names;
  for (const std::size_t column : columns)
    names.push_back(fmt::format("{} {}", column + 1, in_quotes(row.cells[column])));
  return fmt::to_string(fmt::join(names, ", "));
}

std::size_t only(const SheetRow& row, const Columns& columns, std::string_view role,
                 std::string_view option) {
  if (columns.size() == 1) return columns.front();
  throw InputError(fmt::format("line {}: the {} could be in any of the columns {}. Choose with {}", row.line,
                               role, list_cells(row, columns), option));
}

Layout with_header(const Sheet& sheet, std::size_t header, std::size_t key, std::size_t quantity) {
  const SheetRow& row = sheet[header];
  if (key == quantity) throw InputError("the symbol and the quantity cannot be in the same column");
  return {
      .first_row = header + 1,
      .width = row.cells.size(),
      .key = key,
      .quantity = quantity,
      .name = first_named(row, {"name", "security name", "description", "bezeichnung"}),
      .asset_class = first_named(row, {"asset class", "anlageklasse", "asset type", "security type", "type"}),
      .currency = first_named(row, {"market currency", "marktwährung", "currency", "währung", "ccy"}),
      .market_currency = first_named(row, {"market currency", "marktwährung"})};
}

/// Without a known header, the holdings start at the first row with a number for a quantity.
std::optional<Layout> by_position(const Sheet& sheet, std::size_t key, std::size_t quantity) {
  const auto first =
      std::ranges::find_if(sheet, [&](const SheetRow& row) { return is_number(row.cell(quantity)); });
  if (first == sheet.end() || key == quantity) return {};
  const auto index = static_cast<std::size_t>(first - sheet.begin());
  if (index > 0 && !sheet[index - 1].cell(quantity).empty())
    return with_header(sheet, index - 1, key, quantity);
  return Layout{.first_row = index, .width = SIZE_MAX, .key = key, .quantity = quantity};
}

[[noreturn]] void refuse(const Sheet& sheet, const HoldingsOptions& options) {
  const auto top = std::span(sheet).first(std::min(sheet.size(), kMaxTitleRows));
  const SheetRow& widest =
      *std::ranges::max_element(top, {}, [](const SheetRow& row) { return row.cells.size(); });
  Columns columns;
  while (columns.size() < std::min<std::size_t>(widest.cells.size(), 40)) columns.push_back(columns.size());
  const bool has_key = !key_columns(widest, options.key_column).empty();
  throw InputError(fmt::format("no header names the {} column. Choose with {}. Line {} has: {}",
                               has_key ? "quantity" : "symbol",
                               has_key ? "--quantity-column" : "--key-column and --quantity-column",
                               widest.line, list_cells(widest, columns)));
}

}  // namespace

Layout find_layout(const Sheet& sheet, const HoldingsOptions& options) {
  if (sheet.empty()) throw InputError("the file is empty");
  const auto key_number = column_number(options.key_column);
  const auto quantity_number = column_number(options.quantity_column);
  if (key_number && quantity_number) {
    if (const auto layout = by_position(sheet, *key_number, *quantity_number)) return *layout;
    throw InputError(fmt::format("column {} has no quantities beside the symbols in column {}",
                                 options.quantity_column, options.key_column));
  }
  for (std::size_t index = 0; index < std::min(sheet.size(), kMaxTitleRows); ++index) {
    const SheetRow& row = sheet[index];
    const Columns keys = key_columns(row, options.key_column);
    const Columns quantities = quantity_columns(row, options.quantity_column);
    if (keys.empty() || quantities.empty() || is_number(row.cell(quantities.front()))) continue;
    return with_header(sheet, index, only(row, keys, "symbol", "--key-column"),
                       only(row, quantities, "quantity", "--quantity-column"));
  }
  const auto is_pair = [](const SheetRow& row) {
    return row.cells.size() == 2 && !is_number(row.cells[0]) && is_number(row.cells[1]);
  };
  if (options.key_column.empty() && options.quantity_column.empty() && std::ranges::all_of(sheet, is_pair))
    return {.width = 2, .quantity = 1};
  refuse(sheet, options);
}

}  // namespace kestrel
