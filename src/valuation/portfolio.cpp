#include "valuation/portfolio.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <unordered_map>

#include "record/limits.h"
#include "record/text.h"
#include "table/plain_number.h"
#include "valuation/sheet.h"

namespace kestrel {
namespace {

using Rows = std::vector<const SheetRow*>;

constexpr std::string_view kCashAlias = "cash:";

bool is_one_of(std::string_view text, std::initializer_list<std::string_view> choices) {
  return std::ranges::find(choices, text) != choices.end();
}

/// A total, the header again, or a line with neither a quantity nor what could be a symbol.
bool is_note(const SheetRow& row, const Sheet& sheet, const Layout& layout) {
  const std::string_view quantity = row.cell(layout.quantity);
  if (layout.first_row > 0 && row.cells == sheet[layout.first_row - 1].cells) return true;
  const std::string_view label = row.cell(layout.key).empty() ? row.cell(0) : row.cell(layout.key);
  // In capitals, TOTAL is a ticker.
  if (is_one_of(label, {"Total", "Totals", "Total:", "Grand Total", "Subtotal", "Summe", "Gesamt"}))
    return true;
  if (!quantity.empty()) return false;
  // A symbol such as "AAPL US Equity" has a few words too.
  const std::string_view symbol = row.cell(layout.key);
  return symbol.empty() || symbol.starts_with('#') || std::ranges::count(symbol, ' ') >= 3 ||
         symbol.find(": ") != std::string_view::npos;
}

Rows holding_rows(const Sheet& sheet, const Layout& layout, std::vector<std::uint64_t>& skipped) {
  Rows rows;
  for (const SheetRow& row : std::span(sheet).subspan(layout.first_row)) {
    if (is_note(row, sheet, layout)) {
      skipped.push_back(row.line);
    } else if (row.cells.size() > layout.width) {
      throw InputError(
          fmt::format("line {}: {} cells under a header of {}. Does a number or name need quotes?", row.line,
                      row.cells.size(), layout.width));
    } else if (!is_number(row.cell(layout.quantity))) {
      throw InputError(fmt::format("line {}: the quantity of {} is {}, which is not a number", row.line,
                                   in_quotes(row.cell(layout.key)), in_quotes(row.cell(layout.quantity))));
    } else {
      rows.push_back(&row);
    }
  }
  if (rows.empty()) throw InputError("the file has no holdings below its header");
  if (rows.size() > kMaxHoldings) throw InputError(fmt::format("the file passes {} holdings", kMaxHoldings));
  return rows;
}

/// The one mark under which every quantity is a number, or either if it makes no difference.
char decimal_mark(const Rows& rows, std::size_t column, const std::string& option) {
  if (is_one_of(option, {".", ","})) return option.front();
  if (!option.empty()) throw InputError("the decimal mark is '.' or ',', not " + in_quotes(option));
  const SheetRow* needs_point = nullptr;
  const SheetRow* needs_comma = nullptr;
  const SheetRow* either = nullptr;
  for (const SheetRow* row : rows) {
    const auto with_point = plain_number(row->cell(column), '.');
    const auto with_comma = plain_number(row->cell(column), ',');
    if (with_point == with_comma) continue;
    const SheetRow*& witness = !with_comma ? needs_point : (with_point ? either : needs_comma);
    if (witness == nullptr) witness = row;
  }
  if (needs_point != nullptr && needs_comma != nullptr) {
    throw InputError(fmt::format("line {} has a decimal point in {}, but line {} has a decimal comma in {}",
                                 needs_point->line, in_quotes(needs_point->cell(column)), needs_comma->line,
                                 in_quotes(needs_comma->cell(column))));
  }
  if (needs_comma != nullptr) return ',';
  if (needs_point != nullptr || either == nullptr) return '.';
  const std::string_view text = either->cell(column);
  throw InputError(fmt::format(
      "line {}: the quantity {} could be {} or {}. Say which with --decimal-mark . or --decimal-mark ,",
      either->line, in_quotes(text), plain_number(text, '.').value_or(""),
      plain_number(text, ',').value_or("")));
}

Amount quantity_of(const SheetRow& row, std::size_t column, char mark) {
  if (auto quantity = Amount::parse(plain_number(row.cell(column), mark).value_or("")))
    return std::move(*quantity);
  throw InputError(
      fmt::format("line {}: the quantity {} is too long, or no number with '{}' as the decimal mark",
                  row.line, in_quotes(row.cell(column)), mark));
}

void settle(Holding& holding, Holding::Kind kind, std::string_view detail) {
  holding.kind = kind;
  (kind == Holding::Kind::kUnclear ? holding.doubt : holding.key) = detail;
}

bool is_currency_code(std::string_view text) {
  return text.size() == 3 &&
         std::ranges::all_of(text, [](char letter) { return letter >= 'A' && letter <= 'Z'; });
}

/// Decides by the file alone whether a line is cash, an instrument or unclear.
void classify(Holding& holding, std::string_view asset_class, std::string_view currency) {
  const std::string_view symbol = holding.symbol;
  const bool named_cash = is_currency_code(symbol) && folded(holding.name) == folded(symbol) + " cash";
  const bool common_currency =
      is_one_of(symbol, {"USD", "EUR", "GBP", "JPY", "CHF", "CAD", "AUD", "NZD", "CNY", "HKD", "SGD", "INR",
                         "KRW", "MXN", "BRL", "SEK", "NOK", "DKK", "ZAR"});
  if (named_cash || is_one_of(folded(asset_class),
                              {"cash", "cash collateral and margins", "geldmarkt", "bargeld", "currency"})) {
    const std::string_view code = named_cash || common_currency ? symbol : currency;
    settle(holding, code.empty() ? Holding::Kind::kUnclear : Holding::Kind::kCash,
           code.empty() ? "cash in no stated currency" : code);
  } else if (asset_class.empty() && (common_currency || folded(symbol) == "cash")) {
    settle(holding, Holding::Kind::kUnclear, "cash or a ticker? Give an alias");
  } else if (symbol.empty() || symbol.size() > kMaxKeyBytes) {
    settle(holding, Holding::Kind::kUnclear, symbol.empty() ? "no symbol" : "the symbol is too long");
  } else {
    settle(holding, Holding::Kind::kInstrument, symbol);
  }
}

void apply_alias(Holding& holding, std::string_view target) {
  const bool cash = target.starts_with(kCashAlias);
  holding.doubt.clear();
  holding.market_currency.clear();
  settle(holding, cash ? Holding::Kind::kCash : Holding::Kind::kInstrument,
         target.substr(cash ? kCashAlias.size() : 0));
}

/// Companies on different exchanges share tickers, and one key cannot be both. An alias by name settles it.
void doubt_shared_symbols(std::vector<Holding>& holdings, const Aliases& aliases) {
  const auto by_symbol = [&](const Holding& holding) {
    return holding.kind == Holding::Kind::kInstrument && !holding.name.empty() &&
           !aliases.contains(holding.name);
  };
  std::unordered_map<std::string_view, std::optional<std::string>> sole_name;
  for (const Holding& holding : holdings) {
    if (!by_symbol(holding)) continue;
    auto& name = sole_name.try_emplace(holding.symbol, folded(holding.name)).first->second;
    if (name != folded(holding.name)) name.reset();
  }
  for (Holding& holding : holdings) {
    if (by_symbol(holding) && !sole_name[holding.symbol])
      settle(holding, Holding::Kind::kUnclear, "one symbol, two names: give an alias by name");
  }
}

}  // namespace

Portfolio read_holdings(TextSource source, const HoldingsOptions& options, const Aliases& aliases) {
  const Sheet sheet =
      read_sheet(options.encoding.empty() ? std::move(source) : decoded(std::move(source), options.encoding));
  const Layout layout = find_layout(sheet, options);
  Portfolio portfolio;
  const Rows rows = holding_rows(sheet, layout, portfolio.skipped_lines);
  const char mark = decimal_mark(rows, layout.quantity, options.decimal_mark);
  portfolio.holdings.reserve(rows.size());
  for (const SheetRow* row : rows) {
    Holding holding{row->line, std::string(row->cell(layout.key)), std::string(row->cell(layout.name)),
                    quantity_of(*row, layout.quantity, mark)};
    holding.market_currency = row->cell(layout.market_currency);
    classify(holding, row->cell(layout.asset_class), row->cell(layout.currency));
    auto alias = aliases.find(holding.name);
    if (alias == aliases.end() && holding.kind != Holding::Kind::kCash) alias = aliases.find(holding.symbol);
    if (alias != aliases.end()) apply_alias(holding, alias->second);
    portfolio.holdings.push_back(std::move(holding));
  }
  doubt_shared_symbols(portfolio.holdings, aliases);
  return portfolio;
}

Aliases read_aliases(TextSource source) {
  Aliases aliases;
  for (const SheetRow& row : read_sheet(std::move(source))) {
    if (row.cell(0).starts_with('#')) continue;
    if (row.cells.size() != 2 || row.cells[0].empty() || row.cells[1] == kCashAlias ||
        row.cells[1].size() > kMaxKeyBytes) {
      throw InputError(
          fmt::format("line {} of the aliases: wanted a spelling and a key, such as BRKB,BRK.B", row.line));
    }
    if (aliases.try_emplace(row.cells[0], row.cells[1]).first->second != row.cells[1]) {
      throw InputError(
          fmt::format("line {} of the aliases: {} has two aliases", row.line, in_quotes(row.cells[0])));
    }
  }
  return aliases;
}

}  // namespace kestrel
