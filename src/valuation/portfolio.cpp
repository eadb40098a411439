#include "valuation/portfolio.h"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "record/basics.h"
#include "record/limits.h"
#include "record/text.h"
#include "table/column_name.h"
#include "valuation/reconcile.h"
#include "valuation/wording.h"

namespace kestrel {
namespace {

using namespace holdings_file;

constexpr std::string_view kCashAlias = "cash:";
constexpr std::string_view kStrayCash = "cash outside the table of holdings";

std::vector<Entry> reconciled_entries(const std::vector<Table>& tables, const Figures& figures) {
  std::vector<Entry> entries;
  for (const Table& table : tables) {
    if (table.kind == Table::Kind::kHoldings) read_entries(table, figures, entries);
  }
  settle_repeats(entries);
  settle_totals(entries);
  return entries;
}

void apply_alias(Entry& entry, const Aliases& aliases) {
  Holding& holding = entry.holding;
  auto alias = aliases.find(holding.name);
  const bool by_name = alias != aliases.end();
  if (!by_name && entry.takes_alias_by_symbol) alias = aliases.find(holding.symbol);
  if (alias == aliases.end() || !entry.takes_alias) return;
  const bool cash = alias->second.starts_with(kCashAlias);
  if (holding.kind == Holding::Kind::kCash && !by_name && holding.key != "$") return;
  // An amount taken from the value column is no count of shares.
  if (!cash && !is_number(entry.cell(entry.layout->quantity))) return;
  holding.doubt.clear();
  holding.stated.currency.clear();
  holding.kind = cash ? Holding::Kind::kCash : Holding::Kind::kInstrument;
  holding.key = cash ? currency_code(alias->second.substr(kCashAlias.size())) : alias->second;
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
    auto& name = sole_name.try_emplace(holding.symbol, folded_name(holding.name)).first->second;
    if (name != folded_name(holding.name)) name.reset();
  }
  for (Holding& holding : holdings) {
    if (!by_symbol(holding) || sole_name[holding.symbol]) continue;
    holding.kind = Holding::Kind::kUnclear;
    holding.doubt = "one symbol, two names: give an alias by name";
  }
}

bool has_amount(const StoredRow& row) {
  return std::ranges::any_of(row.cells, [](std::string_view cell) {
    return is_money(cell) && cell.find_first_of("123456789") != std::string_view::npos;
  });
}

/// Why a row outside the tables of holdings may be part of the portfolio. Empty if it is not.
std::string_view stray_doubt(const StoredRow& row, const Table& table, const ColumnMap& layout,
                             bool lists_cash) {
  if (table.kind == Table::Kind::kUnknown)
    return has_amount(row) ? "in another table, which may add to the holdings or repeat them" : "";
  if (!lists_cash && row.cells.size() <= 2 && states_cash(text_of(row))) return kStrayCash;
  const bool ends_ledger = table.header != nullptr && &row == &table.rows.back() &&
                           heading_of(table.header->cells.back()) == "balance";
  if (!lists_cash && ends_ledger && has_amount(row)) return kStrayCash;
  if (table.kind != Table::Kind::kTitles) return "";
  const auto is_cash_label = [](const std::string& cell) {
    return labels_cash(cell) && words_of(cell).size() <= 3;
  };
  const bool about_cash =
      std::ranges::any_of(row.cells, is_cash_label) ||
      (table.header != nullptr && std::ranges::any_of(table.header->cells, [&](auto& cell) {
         return is_one_of(heading_of(cell), {"cash", "cashbalance"});
       }));
  if (!lists_cash && about_cash && has_amount(row)) return kStrayCash;
  const bool fits = is_number(row.cell(layout.quantity)) || layout.headings.empty();
  return table.header == nullptr && fits && looks_like_ticker(row.cell(layout.key))
             ? "above the table of holdings"
             : "";
}

/// Accounts for the headers and titles, and for the rows of the tables that do not list holdings.
void add_other_rows(const std::vector<Table>& tables, Portfolio& portfolio) {
  const Table& first = *std::ranges::find(tables, Table::Kind::kHoldings, &Table::kind);
  const bool lists_cash = std::ranges::any_of(portfolio.holdings, [](const Holding& holding) {
    return holding.kind == Holding::Kind::kCash ||
           (holding.kind == Holding::Kind::kUnclear && labels_cash(holding.doubt));
  });
  for (const Table& table : tables) {
    const auto skip = [&](const StoredRow* row) {
      if (row != nullptr && &table > &first) portfolio.skipped_lines.push_back(row->line);
    };
    skip(table.title);
    skip(table.header);
    if (table.kind == Table::Kind::kHoldings) continue;
    for (const StoredRow& row : table.rows) {
      const std::string_view reason = stray_doubt(row, table, first.layout, lists_cash);
      if (reason.empty()) {
        skip(&row);
        continue;
      }
      Entry stray{.row = &row, .holding = {.line = row.line}};
      stray.doubt(reason);
      portfolio.holdings.push_back(std::move(stray.holding));
    }
  }
}

}  // namespace

Portfolio read_holdings(TextSource source, const HoldingsOptions& options, const Aliases& aliases) {
  const Sheet sheet =
      read_sheet(options.encoding.empty() ? std::move(source) : decoded(std::move(source), options.encoding));
  const std::vector<Table> tables = find_tables(sheet, options);
  Portfolio portfolio;
  for (Entry& entry : reconciled_entries(tables, Figures(tables, options.decimal_mark))) {
    if (entry.role == Entry::Role::kHolding) {
      apply_alias(entry, aliases);
      entry.holding.has_quantity = entry.quantity.has_value();
      entry.holding.quantity = entry.quantity.value_or(Amount());
      portfolio.holdings.push_back(std::move(entry.holding));
    } else {
      portfolio.skipped_lines.push_back(entry.holding.line);
    }
  }
  if (portfolio.holdings.empty()) throw InputError("the file has no holdings below its header");
  add_other_rows(tables, portfolio);
  if (portfolio.holdings.size() > kMaxHoldings)
    throw InputError(fmt::format("the file passes {} holdings", kMaxHoldings));
  if (!std::ranges::is_sorted(portfolio.holdings, {}, &Holding::line))
    std::ranges::sort(portfolio.holdings, {}, &Holding::line);
  std::ranges::sort(portfolio.skipped_lines);
  doubt_shared_symbols(portfolio.holdings, aliases);
  return portfolio;
}

Aliases read_aliases(TextSource source) {
  Aliases aliases;
  for (const StoredRow& row : read_sheet(std::move(source))) {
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
