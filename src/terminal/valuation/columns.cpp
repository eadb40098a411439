#include "terminal/valuation/columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "base/csv/column_name.h"
#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/figures.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Columns = std::vector<std::size_t>;

constexpr std::size_t kMostColumnsListed = 40;

/// A row taken as a header.
class Header {
 public:
  explicit Header(const csv::StoredRow& row) : row_(row) {
    std::ranges::transform(row.cells, std::back_inserter(headings_), heading_of);
  }

  [[nodiscard]] const std::vector<std::string>& headings() const { return headings_; }

  [[nodiscard]] Columns all(Choices names) const {
    Columns columns;
    for (std::size_t column = 0; column < headings_.size(); ++column) {
      if (is_one_of(headings_[column], names)) columns.push_back(column);
    }
    return columns;
  }

  /// By the order of `names`.
  [[nodiscard]] Column first(Choices names) const {
    for (const std::string_view name : names) {
      if (const Columns columns = all({name}); !columns.empty()) return columns.front();
    }
    return {};
  }

  [[nodiscard]] Columns keys(const std::string& option) const {
    if (!option.empty()) return chosen(option);
    const Columns symbols =
        all({"symbol", "ticker", "key", "tickersymbol", "issuerticker", "emittententicker", "tradingsymbol",
             "instrumentkey", "stocksymbol", "securitysymbol", "symbolcusip", "symbolisin", "symboolisin"});
    return symbols.empty() ? all({"instrument", "financialinstrument", "isin"}) : symbols;
  }

  [[nodiscard]] Columns quantities(const std::string& option) const {
    if (!option.empty()) return chosen(option);
    const Columns counts =
        all({"quantity",       "qty",        "shares",   "sharesheld",  "units",  "unitsheld",
             "position",       "nominal",    "nominale", "netquantity", "netqty", "quantityheld",
             "numberofshares", "noofshares", "anzahl",   "menge",       "stück",  "stückzahl",
             "aantal",         "quantité",   "quantità", "cantidad"});
    // An amount is money, unless the money has columns of its own.
    return counts.empty() && price() && value() ? all({"amount"}) : counts;
  }

  [[nodiscard]] Column price() const {
    return first({"lastprice", "marketprice", "mktprice", "currentprice", "markprice", "closeprice",
                  "closingprice", "shareprice", "last", "ltp", "mark", "close", "closing", "price", "kurs",
                  "schlusskurs", "slotkoers"});
  }

  [[nodiscard]] Column value() const {
    return first({"marketvalue", "mktval", "mktvalue", "markvalue", "currentvalue", "curval", "positionvalue",
                  "totalvalue", "localvalue", "lokalewaarde", "value", "marktwert", "kurswert", "wert",
                  "waarde", "valor", "valeur", "valore"});
  }

 private:
  [[nodiscard]] Columns chosen(const std::string& option) const;

  const csv::StoredRow& row_;
  std::vector<std::string> headings_;
};

Column column_number(std::string_view option) {
  std::size_t number = 0;
  const auto [end, error] = std::from_chars(option.begin(), option.end(), number);
  if (error != std::errc() || end != option.end() || number == 0) return {};
  return number - 1;
}

Columns Header::chosen(const std::string& option) const {
  if (const Column column = column_number(option))
    return row_.cell(column).empty() ? Columns{} : Columns{*column};
  Columns exact;
  for (std::size_t column = 0; column < row_.cells.size(); ++column) {
    if (csv::folded_name(row_.cells[column]) == csv::folded_name(option)) exact.push_back(column);
  }
  return exact.empty() && !heading_of(option).empty() ? all({heading_of(option)}) : exact;
}

std::string list_cells(const csv::StoredRow& row, const Columns& columns) {
  std::vector<std::string> names;
  for (const std::size_t column : columns)
    names.push_back(fmt::format("{} {}", column + 1, in_quotes(row.cells[column])));
  return fmt::to_string(fmt::join(names, ", "));
}

/// Columns that say the same in every row are as good as one.
std::size_t only(const csv::StoredRow& header, Rows rows, const Columns& columns, std::string_view role,
                 std::string_view option) {
  const auto agrees = [&](const csv::StoredRow& row) {
    return std::ranges::all_of(columns,
                               [&](std::size_t column) { return row.cell(column) == row.cell(columns[0]); });
  };
  if (std::ranges::all_of(rows, agrees)) return columns.front();
  throw InputError(fmt::format("line {}: the {} could be in any of the columns {}. Choose with {}",
                               header.line, role, list_cells(header, columns), option));
}

/// A "Position" beside a "Quantity" may hold Long and Short.
Columns those_with_numbers(Columns columns, Rows rows) {
  Columns numeric = columns;
  std::erase_if(numeric, [&](std::size_t column) {
    return std::ranges::none_of(rows, [&](const csv::StoredRow& row) { return has_digit(row.cell(column)); });
  });
  return numeric.empty() ? columns : numeric;
}

[[noreturn]] void ask_for_columns(const csv::StoredRow& row, bool has_key) {
  Columns columns;
  while (columns.size() < std::min(row.cells.size(), kMostColumnsListed)) columns.push_back(columns.size());
  throw InputError(fmt::format("no header names the {} column. Choose with {}. Line {} has: {}",
                               has_key ? "quantity" : "symbol",
                               has_key ? "--quantity-column" : "--key-column and --quantity-column", row.line,
                               list_cells(row, columns)));
}

ColumnMap without_header(Rows rows, const valuation::HoldingsOptions& options) {
  const Column key = column_number(options.key_column);
  const Column quantity = column_number(options.quantity_column);
  if (key && quantity) return {.key = *key, .quantity = *quantity};
  const auto is_symbol = [](const csv::StoredRow& row) {
    return row.cells.size() == 2 &&
           (!is_number(row.cells[0]) || (row.cells[0][0] == '0' && row.cells[0].size() > 3));
  };
  const bool pairs =
      std::ranges::all_of(rows, [](const csv::StoredRow& row) { return row.cells.size() <= 2; });
  const bool counted =
      std::ranges::any_of(rows, [](const csv::StoredRow& row) { return is_number(row.cell(1)); });
  if (!pairs || !counted || std::ranges::none_of(rows, is_symbol) || key.value_or(0) != 0 ||
      quantity.value_or(1) != 1 || (!key && !options.key_column.empty()) ||
      (!quantity && !options.quantity_column.empty())) {
    ask_for_columns(rows.front(), false);
  }
  return {.width = 2};
}

void find_value(const Header& names, const csv::StoredRow& header, Rows rows, ColumnMap& layout) {
  layout.value = names.value();
  if (!layout.value && names.first({"amount"}) != layout.quantity) layout.value = names.first({"amount"});
  if (!layout.value) return;
  layout.value_currency = currency_in(header.cell(layout.value));
  // One heading may span two columns: the currency, then the amount.
  const auto is_code = [&](const csv::StoredRow& row) { return is_common_currency(row.cell(layout.value)); };
  if (header.cell(*layout.value + 1).empty() && std::ranges::any_of(rows, is_code))
    layout.value_currency_column = (*layout.value)++;
}

void find_descriptions(const Header& names, ColumnMap& layout) {
  layout.name = names.first({"name", "securityname", "description", "securitydescription", "investmentname",
                             "instrumentname", "security", "product", "bezeichnung", "produkt"});
  layout.account = names.first({"accountnumber", "account", "accountid", "accountno", "clientaccountid",
                                "accountname", "portfolio", "konto", "depot"});
  layout.date = names.first({"asof", "asofdate", "reportdate", "cobdate", "positiondate", "valuationdate",
                             "statementdate", "snapshotdate", "stichtag"});
  layout.side = names.first({"side", "longshort", "ls", "longorshort", "direction", "richtung",
                             "positionside", "buysell", "bs", "action", "transactiontype", "transcode"});
  // A plain date is that of a purchase if the row says what was paid.
  const auto says_cost = [](std::string_view heading) {
    return heading.find("cost") != std::string_view::npos || heading.find("price") != std::string_view::npos;
  };
  if (!layout.date && std::ranges::none_of(layout.headings, says_cost) && !layout.side)
    layout.date = names.first({"date"});
  layout.asset_class = names.first({"assetclass", "anlageklasse", "assettype", "assetcategory",
                                    "securitytype", "sectype", "instrumenttype", "producttype"});
  layout.exchange = names.first({"exchange", "listingexchange", "exch", "börse"});
  layout.type = names.first({"type", "positiontype"});
  layout.market_currency =
      names.first({"marketcurrency", "marktwährung", "localcurrency", "localccy", "tradingcurrency",
                   "pricecurrency", "listingcurrency", "quotecurrency", "instrumentcurrency"});
  layout.currency = names.first({"currency", "währung", "ccy", "crncy", "curr", "cur", "currencycode",
                                 "currencyprimary", "valuta", "devise", "divisa", "moneda"});
  layout.multiplier = names.first({"multiplier", "mult", "contractsize", "contractmultiplier"});
  layout.contract =
      names.all({"expiry", "expirydate", "expiration", "expirationdate", "exp", "maturity", "maturitydate",
                 "strike", "strikeprice", "putcall", "callput", "callorput", "right", "optiontype"});
}

/// The first column, besides the symbols, that has only `allowed` words and more than one of them.
Column column_of_words(const ColumnMap& layout, Rows rows,
                       const std::function<bool(std::string_view)>& allowed) {
  for (std::size_t column = 0;
       !rows.empty() && column < std::max(layout.headings.size(), rows[0].cells.size()); ++column) {
    std::set<std::string_view> words;
    const bool fits = column != layout.key && std::ranges::all_of(rows, [&](const csv::StoredRow& row) {
                        if (is_blank(row.cell(column)) || !has_digit(row.cell(layout.quantity))) return true;
                        words.insert(row.cell(column));
                        return allowed(row.cell(column));
                      });
    if (fits && words.size() > 1) return column;
  }
  return {};
}

/// Finds what a column's cells give away, whatever its header says.
void find_by_cells(Rows rows, ColumnMap& layout) {
  if (!layout.currency && !layout.market_currency && !layout.value_currency_column)
    layout.currency = column_of_words(layout, rows, is_common_currency);
  if (!layout.side) {
    layout.possible_side = column_of_words(layout, rows, [](std::string_view cell) {
      return is_one_of(squeezed(cell), {"l", "b", "s", "dr", "cr"});
    });
  }
}

}  // namespace

std::string heading_of(std::string_view cell) {
  const std::string name = without_currency(cell);
  std::string heading = squeezed(csv::bare_name(name));
  if (name != cell && (name.ends_with(" in") || name.ends_with(" IN"))) heading.resize(heading.size() - 2);
  return cell.find('%') == std::string_view::npos ? heading : heading + "%";
}

bool heads_holdings(const csv::StoredRow& row, const valuation::HoldingsOptions& options) {
  if (row.cells.size() < 2 || std::ranges::any_of(row.cells, is_number)) return false;
  const Header names(row);
  // A number fits any row, so it takes a known name to mark a header.
  if (column_number(options.key_column) && column_number(options.quantity_column))
    return !names.keys("").empty() && !names.quantities("").empty();
  return !names.keys(options.key_column).empty() && !names.quantities(options.quantity_column).empty();
}

bool heads_amounts(const csv::StoredRow& header) {
  const Header names(header);
  return names.value() || !names.quantities("").empty() || std::ranges::any_of(header.cells, [](auto& cell) {
           return mentions(cell, {"amount", "balance", "cash", "total", "quantity", "qty"});
         });
}

bool heads_activity(const csv::StoredRow& header) {
  const Header names(header);
  return names.first({"transactiontype", "transcode", "activitytype", "activitydate", "transactiondate",
                      "rundate", "timeplaced", "exectime", "proceeds", "orderid", "tradeid", "netamount"}) ||
         (names.first({"action"}) && names.first({"date", "tradedate", "datetime", "time"}));
}

ColumnMap layout_of(const csv::StoredRow* header, Rows rows, const valuation::HoldingsOptions& options) {
  ColumnMap layout;
  if (header == nullptr) {
    layout = without_header(rows, options);
  } else {
    const Header names(*header);
    const Columns keys = names.keys(options.key_column);
    const Columns quantities = those_with_numbers(names.quantities(options.quantity_column), rows);
    if (keys.empty() || quantities.empty()) ask_for_columns(*header, !keys.empty());
    layout = {.width = header->cells.size(),
              .headings = names.headings(),
              .key = only(*header, rows, keys, "symbol", "--key-column"),
              .quantity = only(*header, rows, quantities, "quantity", "--quantity-column"),
              .price = names.price()};
    find_descriptions(names, layout);
    find_value(names, *header, rows, layout);
    if (layout.value == layout.quantity) layout.value.reset();
    if (layout.value) layout.width = std::max(layout.width, *layout.value + 1);
  }
  find_by_cells(rows, layout);
  if (layout.key == layout.quantity)
    throw InputError("the symbol and the quantity cannot be in the same column");
  return layout;
}

}  // namespace kestrel::holdings_file
