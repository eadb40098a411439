#include "terminal/valuation/columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <set>
#include <sstream>

#include "base/csv/column_name.h"
#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/figures.h"
#include "terminal/valuation/quantity.h"
#include "terminal/valuation/side.h"
#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Columns = std::vector<std::size_t>;

constexpr std::size_t kMostColumnsListed = 40;
constexpr std::size_t kMostColumns = 4096;

std::vector<std::string> parts_of(const std::string& list, char between) {
  std::vector<std::string> parts;
  std::istringstream stream(list);
  for (std::string part; std::getline(stream, part, between);) parts.emplace_back(csv::trimmed(part));
  return parts;
}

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
    if (!symbols.empty()) return symbols;
    const Columns numbers = all({"instrument", "financialinstrument", "isin"});
    if (!numbers.empty()) return numbers;
    return all({"code", "stockcode", "holdingticker", "stockticker", "securityticker", "equitysymbol", "epic",
                "tidm", "symbole", "simbolo", "símbolo", "symbool"});
  }

  [[nodiscard]] Columns quantities(const std::string& option) const {
    if (!option.empty()) return chosen(summands(option).front());
    const Columns counts = all(
        {"quantity",       "qty",          "shares",         "sharesheld",  "units",        "unitsheld",
         "position",       "nominal",      "nominale",       "netquantity", "netqty",       "quantityheld",
         "numberofshares", "noofshares",   "anzahl",         "menge",       "stück",        "stückzahl",
         "aantal",         "quantité",     "quantità",       "cantidad",    "stk",          "stknominale",
         "stücknominale",  "stücknominal", "totalquantity",  "totalqty",    "antal",        "antall",
         "quantidade",     "sharespar",    "sharesparvalue", "sharesowned", "ownedquantity"});
    // An amount is money, unless the money has columns of its own.
    return counts.empty() && price() && value() ? all({"amount"}) : counts;
  }

  [[nodiscard]] Column price() const {
    return first({"lastprice", "marketprice", "mktprice", "currentprice", "markprice", "closeprice",
                  "closingprice", "shareprice", "last", "ltp", "mark", "close", "closing", "price", "kurs",
                  "schlusskurs", "slotkoers"});
  }

  [[nodiscard]] Column value() const {
    return first({"marketvalue",   "mktval",          "mktvalue",
                  "markvalue",     "currentvalue",    "curval",
                  "positionvalue", "totalvalue",      "localvalue",
                  "lokalewaarde",  "presentvalue",    "value",
                  "marktwert",     "kurswert",        "wert",
                  "waarde",        "valor",           "valeur",
                  "valore",        "netmarketvalue",  "endingmarketvalue",
                  "endingvalue",   "basemarketvalue", "netliq"});
  }

  [[nodiscard]] Columns chosen(const std::string& option) const;

  /// The parts of "Free+Pledged", unless that is a column's name.
  [[nodiscard]] std::vector<std::string> summands(const std::string& option) const {
    const auto is_it = [&](const std::string& cell) {
      return csv::folded_name(cell) == csv::folded_name(option);
    };
    return option.empty() || std::ranges::any_of(row_.cells, is_it) ? std::vector{option}
                                                                    : parts_of(option, '+');
  }

 private:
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
  layout.asset_class = names.first({"assetclass", "anlageklasse", "assettype", "assetcategory",
                                    "securitytype", "sectype", "instrumenttype", "producttype"});
  layout.exchange = names.first({"exchange", "listingexchange", "exch", "börse"});
  layout.type = names.first({"type", "positiontype"});
  layout.market_currency = names.first(
      {"marketcurrency", "marktwährung", "localcurrency", "localccy", "tradingcurrency", "pricecurrency",
       "listingcurrency", "quotecurrency", "instrumentcurrency", "securitycurrency", "tradecurrency",
       "marketpricecurrency", "pricecurrencycode", "localcurrencycode", "priceccy"});
  layout.currency = names.first({"currency", "währung", "ccy", "crncy", "curr", "cur", "currencycode",
                                 "currencyprimary", "valuta", "devise", "divisa", "moneda"});
  layout.rate = names.first({"fxrate", "exchangerate", "fxratetobase", "fx", "wechselkurs", "devisenkurs"});
  layout.multiplier = names.first({"multiplier", "mult", "contractsize", "contractmultiplier"});
  layout.contract = names.all({"expiry", "expirydate", "expiration", "expirationdate", "exp", "maturity",
                               "maturitydate", "strike", "strikeprice", "exerciseprice", "putcall", "callput",
                               "callorput", "right", "optiontype", "cp", "pc"});
}

/// The columns that an option names, by header or by number. There is at least one.
Columns named_in(const csv::StoredRow& header, const std::string& name, std::string_view option) {
  const Column number = column_number(name);
  Columns columns = number && *number < kMostColumns ? Columns{*number} : Header(header).chosen(name);
  if (columns.empty())
    throw InputError(fmt::format("{}: the holdings have no column {}", option, in_quotes(name)));
  return columns;
}

/// Gives each column its meaning, and blanks the headers of those in --ignore-columns.
void find_meanings(const valuation::HoldingsOptions& options, ColumnMap& layout) {
  const csv::StoredRow header = layout.header;
  std::ranges::transform(header.cells, std::back_inserter(layout.meanings), meaning_of);
  for (const std::string& name : parts_of(options.ignore_columns, ',')) {
    for (const std::size_t column : named_in(header, name, "--ignore-columns")) {
      layout.meanings.resize(std::max(layout.meanings.size(), column + 1), Meaning::kFigure);
      layout.meanings[column] = Meaning::kIgnored;
      if (column < header.cells.size()) layout.header.cells[column].clear();
    }
  }
  // Some daily statements call their own day the trade date. They give no cost.
  if (const Column column = Header(layout.header).first({"tradedate"});
      column && (layout.has(Meaning::kCost) || !layout.has(Meaning::kMarket)))
    layout.meanings[*column] = Meaning::kPurchase;
}

/// That of a lot, or else an average.
Column cost_column(const ColumnMap& layout) {
  if (const auto cost = std::ranges::find(layout.meanings, Meaning::kCost); cost != layout.meanings.end())
    return cost - layout.meanings.begin();
  const auto average = std::ranges::find_if(layout.header.cells, names_cost);
  return average == layout.header.cells.end() ? Column() : Column(average - layout.header.cells.begin());
}

void find_filter(const std::string& option, ColumnMap& layout) {
  const std::size_t sign = option.find('=');
  if (sign == std::string::npos) throw InputError("--only takes COLUMN=VALUE, not " + in_quotes(option));
  layout.filter = named_in(layout.header, option.substr(0, sign), "--only").front();
  layout.wanted = csv::trimmed(std::string_view(option).substr(sign + 1));
}

void find_quantities(const Header& names, Rows rows, const Columns& candidates, const std::string& option,
                     ColumnMap& layout) {
  layout.quantity = only(layout.header, rows, candidates, "quantity",
                         fmt::format("--quantity-column, or add them up with --quantity-column '{}'",
                                     layout.spell(candidates, "+")));
  const std::vector<std::string> summands = names.summands(option);
  for (const std::string& name : std::span(summands).subspan(1)) {
    const Columns columns = named_in(layout.header, name, "--quantity-column");
    const std::size_t column = only(layout.header, rows, columns, "quantity", "--quantity-column");
    if (layout.counts(column)) throw InputError("--quantity-column names one column twice");
    layout.added_quantities.push_back(column);
  }
  layout.rival_quantities = rival_quantities(layout, names.quantities(""));
}

/// The first column, besides the symbols, that has only `allowed` words and more than one of them.
Column column_of_words(const ColumnMap& layout, Rows rows,
                       const std::function<bool(std::string_view)>& allowed) {
  for (std::size_t column = 0;
       !rows.empty() && column < std::max(layout.headings.size(), rows[0].cells.size()); ++column) {
    std::set<std::string_view> words;
    const bool fits = column != layout.key && layout.meaning(column) != Meaning::kIgnored &&
                      std::ranges::all_of(rows, [&](const csv::StoredRow& row) {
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
  // Some reports head the gain on exchange so. A currency's own number has three digits.
  const auto has_gain = [&](const csv::StoredRow& row) {
    return row.cell(layout.currency).size() != 3 && is_number(row.cell(layout.currency));
  };
  if (!rows.empty() && std::ranges::all_of(rows, has_gain)) layout.currency.reset();
  if (!layout.currency && !layout.market_currency && !layout.value_currency_column)
    layout.currency = column_of_words(layout, rows, is_common_currency);
  find_sides(rows, layout);
  if (!layout.side) {
    layout.possible_side = column_of_words(layout, rows, [](std::string_view cell) {
      return is_one_of(squeezed(cell), {"l", "b", "s", "dr", "cr"});
    });
  }
}

}  // namespace

bool ColumnMap::has(Meaning wanted_meaning) const { return std::ranges::count(meanings, wanted_meaning) > 0; }

bool ColumnMap::counts(std::size_t column) const {
  return column == quantity || std::ranges::count(added_quantities, column) > 0;
}

bool ColumnMap::uses(std::size_t column) const {
  return counts(column) || std::ranges::count(contract, column) > 0 ||
         std::ranges::count(rival_quantities, column) > 0 ||
         std::ranges::count(std::initializer_list<Column>{key, name, account, exchange, side, date, filter,
                                                          asset_class, type, currency, market_currency, price,
                                                          multiplier, value, value_currency_column},
                            Column(column)) > 0;
}

bool ColumnMap::is_unknown(std::size_t column) const {
  const std::string_view text = header.cell(column);
  if (meaning(column) == Meaning::kIgnored) return false;
  return text.empty() ? column > 0 : meaning(column) == Meaning::kUnknown && !names_detail(text);
}

bool ColumnMap::understands(std::size_t column) const {
  const Meaning known = meaning(column);
  return known == Meaning::kIgnored || known == Meaning::kHolder || known == Meaning::kCount ||
         (!is_unknown(column) && is_plain_header(header.cell(column)));
}

std::string ColumnMap::spell(const Columns& columns, std::string_view between) const {
  std::vector<std::string> names;
  for (const std::size_t column : columns) {
    const std::string text(header.cell(column));
    const bool is_safe = !text.empty() && text.find_first_of(",+='\n") == std::string::npos &&
                         !column_number(text) && std::ranges::count(header.cells, text) == 1;
    names.push_back(is_safe ? text : std::to_string(column + 1));
  }
  return fmt::to_string(fmt::join(names, between));
}

std::string ColumnMap::to_ignore(Columns columns) const {
  for (std::size_t column = 0; column < meanings.size(); ++column) {
    if (meanings[column] == Meaning::kIgnored) columns.push_back(column);
  }
  return spell(columns, ",");
}

std::string heading_of(std::string_view cell) {
  const std::string name = without_currency(cell);
  std::string heading = squeezed(csv::bare_name(name));
  if (name != cell && (name.ends_with(" in") || name.ends_with(" IN"))) heading.resize(heading.size() - 2);
  if (!heading.empty() && cell.find("+/-") != std::string_view::npos) heading += "+/-";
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
         (!names.value() && names.first({"timeinforce", "tif", "limitprice", "goodtill"})) ||
         (!names.value() && !names.price() && std::ranges::none_of(header.cells, names_cost) &&
          names.first({"exdate", "exdividenddate", "paydate", "paymentdate", "recorddate"})) ||
         (names.first({"action"}) && names.first({"date", "tradedate", "datetime", "time"}));
}

ColumnMap layout_of(const csv::StoredRow* header, Rows rows, const valuation::HoldingsOptions& options) {
  ColumnMap layout = header == nullptr ? without_header(rows, options) : ColumnMap{.header = *header};
  if (!options.only.empty()) find_filter(options.only, layout);
  find_meanings(options, layout);
  layout.has_every_trade = !options.quantity_column.empty();
  if (header != nullptr) {
    const Header names(layout.header);
    const Columns keys = names.keys(options.key_column);
    const Columns quantities = those_with_numbers(names.quantities(options.quantity_column), rows);
    if (keys.empty() || quantities.empty()) ask_for_columns(*header, !keys.empty());
    layout.width = header->cells.size();
    layout.headings = names.headings();
    layout.key = only(*header, rows, keys, "symbol", "--key-column");
    layout.price = names.price();
    layout.cost = cost_column(layout);
    find_descriptions(names, layout);
    find_quantities(names, rows, quantities, options.quantity_column, layout);
    find_value(names, layout.header, rows, layout);
    if (layout.value && layout.counts(*layout.value)) layout.value.reset();
    if (layout.value) layout.width = std::max(layout.width, *layout.value + 1);
  }
  find_by_cells(rows, layout);
  if (layout.counts(layout.key)) throw InputError("the symbol and the quantity cannot be in the same column");
  return layout;
}

}  // namespace kestrel::holdings_file
