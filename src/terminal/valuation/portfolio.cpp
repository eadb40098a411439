#include "terminal/valuation/portfolio.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <unordered_map>

#include "base/csv/column_name.h"
#include "base/record/basics.h"
#include "base/record/limits.h"
#include "base/record/text.h"
#include "terminal/valuation/reconcile.h"
#include "terminal/valuation/remarks.h"
#include "terminal/valuation/surroundings.h"
#include "terminal/valuation/titles.h"
#include "terminal/valuation/unread.h"
#include "terminal/valuation/weights.h"
#include "terminal/valuation/wording.h"

namespace kestrel::valuation {
namespace {

using namespace holdings_file;

constexpr std::string_view kCashAlias = "cash:";
constexpr std::string_view kStrayCash = "cash outside the table of holdings";
constexpr std::string_view kStrayFigure =
    "a figure that the holdings do not account for. If it does not matter, delete the row";

std::vector<holdings_file::Entry> reconciled_entries(const std::vector<holdings_file::Table>& tables,
                                                     const holdings_file::Figures& figures,
                                                     const Sheet& sheet, bool has_line_end) {
  std::vector<holdings_file::Entry> entries;
  for (const holdings_file::Table& table : tables) {
    if (table.kind == holdings_file::Table::Kind::kHoldings)
      holdings_file::read_entries(table, figures, entries);
  }
  holdings_file::settle_lots(entries);
  holdings_file::doubt_repeats(entries, sheet);
  holdings_file::settle_totals(entries, figures);
  for (auto first = entries.begin(); first != entries.end();) {
    const auto end =
        std::find_if(first, entries.end(), [&](const Entry& entry) { return entry.layout != first->layout; });
    holdings_file::question_unread({first, end}, figures, has_line_end ? nullptr : &sheet.back());
    first = end;
  }
  holdings_file::question_titles(tables, entries);
  return entries;
}

void apply_alias(holdings_file::Entry& entry, const Aliases& aliases) {
  Holding& holding = entry.holding;
  auto alias = aliases.find(holding.name);
  const bool by_name = alias != aliases.end();
  if (!by_name && entry.takes_alias_by_symbol) alias = aliases.find(holding.symbol);
  if (alias == aliases.end() || !entry.takes_alias) return;
  const bool cash = alias->second.starts_with(kCashAlias);
  if (holding.kind == Holding::Kind::kCash && !by_name && holding.key != "$") return;
  // An amount taken from the value column is no count of shares.
  if (!cash && !holdings_file::is_number(entry.cell(entry.layout->quantity))) return;
  holding.doubt.clear();
  holding.stated.currency.clear();
  holding.stated.home_currency.clear();
  if (by_name) {
    holding.stated.identity_question.clear();
    holding.stated.is_only_classed = false;
    holding.stated.is_corporate_debt = false;
    holding.stated.may_be_coin = false;
    holding.stated.cost_is_by_unit = false;
    holding.stated.naming = Naming::kUnchecked;
  }
  holding.kind = cash ? Holding::Kind::kCash : Holding::Kind::kInstrument;
  holding.key = cash ? holdings_file::currency_code(alias->second.substr(kCashAlias.size())) : alias->second;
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
    auto& name = sole_name.try_emplace(holding.symbol, csv::folded_name(holding.name)).first->second;
    if (name != csv::folded_name(holding.name)) name.reset();
  }
  for (Holding& holding : holdings) {
    if (!by_symbol(holding) || sole_name[holding.symbol]) continue;
    holding.kind = Holding::Kind::kUnclear;
    holding.doubt = "one symbol, two names: give an alias by name";
  }
}

bool has_amount(const csv::StoredRow& row) {
  return std::ranges::any_of(row.cells, [](std::string_view cell) {
    return holdings_file::is_money(cell) && cell.find_first_of("123456789") != std::string_view::npos;
  });
}

/// Why a row outside the tables of holdings may be part of the portfolio. Empty if it is not.
std::string_view stray_doubt(const csv::StoredRow& row, const holdings_file::Table& table,
                             const holdings_file::ColumnMap& layout, bool lists_cash,
                             const KnownFigures& known, Portfolio& portfolio) {
  if (table.kind == holdings_file::Table::Kind::kUnknown)
    return has_amount(row) ? "in another table, which may add to the holdings or repeat them" : "";
  if (!lists_cash && row.cells.size() <= 2 && holdings_file::states_cash(holdings_file::text_of(row)))
    return kStrayCash;
  const bool ends_ledger = table.header != nullptr && &row == &table.rows.back() &&
                           holdings_file::heading_of(table.header->cells.back()) == "balance";
  if (!lists_cash && ends_ledger && has_amount(row)) return kStrayCash;
  if (table.kind != holdings_file::Table::Kind::kTitles) return "";
  if (row.cells.size() == 1 && holdings_file::labels_unheld(row.cells[0]))
    return "the rows below may not be held. If they are, delete this title";
  const auto is_cash_label = [](const std::string& cell) {
    return holdings_file::labels_cash(cell) && holdings_file::words_of(cell).size() <= 3;
  };
  const bool about_cash =
      std::ranges::any_of(row.cells, is_cash_label) ||
      (table.header != nullptr && std::ranges::any_of(table.header->cells, [&](auto& cell) {
         return holdings_file::is_one_of(holdings_file::heading_of(cell), {"cash", "cashbalance"});
       }));
  if (!lists_cash && about_cash && has_amount(row)) return kStrayCash;
  const bool fits = holdings_file::is_number(row.cell(layout.quantity)) || layout.headings.empty();
  if (table.header == nullptr && fits && holdings_file::looks_like_ticker(row.cell(layout.key)))
    return "above the table of holdings";
  return known.leave_unexplained(row, table.header, portfolio.totals) ? kStrayFigure : "";
}

void add_doubt(const csv::StoredRow& row, std::string_view reason, Portfolio& portfolio) {
  holdings_file::Entry stray{.row = &row, .holding = {.line = row.line}};
  stray.doubt(reason);
  portfolio.holdings.push_back(std::move(stray.holding));
}

/// Accounts for the headers and titles, and for the rows of the tables that do not list holdings.
void add_other_rows(const std::vector<holdings_file::Table>& tables, const KnownFigures& known,
                    Portfolio& portfolio) {
  const holdings_file::Table& first =
      *std::ranges::find(tables, holdings_file::Table::Kind::kHoldings, &holdings_file::Table::kind);
  const bool lists_cash = std::ranges::any_of(portfolio.holdings, [](const Holding& holding) {
    return holding.kind == Holding::Kind::kCash ||
           (holding.kind == Holding::Kind::kUnclear && holdings_file::labels_cash(holding.doubt));
  });
  for (const holdings_file::Table& table : tables) {
    const auto skip = [&](const csv::StoredRow* row) {
      if (row != nullptr && &table > &first) portfolio.skipped_lines.push_back(row->line);
    };
    if (table.title != nullptr && known.leave_unexplained(*table.title, nullptr, portfolio.totals)) {
      add_doubt(*table.title, kStrayFigure, portfolio);
    } else {
      skip(table.title);
    }
    skip(table.header);
    if (table.kind == holdings_file::Table::Kind::kHoldings) continue;
    for (const csv::StoredRow& row : table.rows) {
      const std::string_view reason = stray_doubt(row, table, first.layout, lists_cash, known, portfolio);
      if (reason.empty()) {
        skip(&row);
      } else {
        add_doubt(row, reason, portfolio);
      }
    }
  }
}

}  // namespace

Portfolio read_holdings(csv::TextSource source, const HoldingsOptions& options, const Aliases& aliases) {
  if (!options.encoding.empty()) source = csv::decoded(std::move(source), options.encoding);
  bool has_line_end = false;
  const holdings_file::Sheet sheet = holdings_file::read_sheet([&] {
    const std::string_view piece = source();
    if (!piece.empty()) has_line_end = piece.ends_with('\n') || piece.ends_with('\r');
    return piece;
  });
  const std::vector<holdings_file::Table> tables = holdings_file::find_tables(sheet, options);
  Portfolio portfolio;
  const holdings_file::Figures figures(tables, options.decimal_mark);
  std::vector<holdings_file::Entry> entries = reconciled_entries(tables, figures, sheet, has_line_end);
  RowDoubts qualifying = qualifying_rows(sheet);
  doubt_later_page(entries, qualifying);
  check_weights(entries, figures, qualifying);
  doubt_remarks(tables, entries, qualifying);
  const KnownFigures known(entries, figures);
  for (holdings_file::Entry& entry : entries) {
    if (entry.role == holdings_file::Entry::Role::kHolding) {
      apply_alias(entry, aliases);
      entry.holding.has_quantity = entry.quantity.has_value();
      entry.holding.quantity = entry.quantity.value_or(Amount());
      portfolio.holdings.push_back(std::move(entry.holding));
    } else {
      portfolio.skipped_lines.push_back(entry.holding.line);
    }
  }
  if (portfolio.holdings.empty()) throw InputError("the file has no holdings below its header");
  add_other_rows(tables, known, portfolio);
  std::set<std::uint64_t> doubted;
  for (const auto& [row, reason] : qualifying) doubted.insert(row->line);
  std::erase_if(portfolio.skipped_lines, [&](std::uint64_t line) { return doubted.contains(line); });
  std::erase_if(portfolio.holdings, [&](const Holding& holding) { return doubted.contains(holding.line); });
  for (const auto& [row, reason] : qualifying) add_doubt(*row, reason, portfolio);
  if (portfolio.holdings.size() > kMaxHoldings)
    throw InputError(fmt::format("the file passes {} holdings", kMaxHoldings));
  if (!std::ranges::is_sorted(portfolio.holdings, {}, &Holding::line))
    std::ranges::sort(portfolio.holdings, {}, &Holding::line);
  std::ranges::sort(portfolio.skipped_lines);
  doubt_shared_symbols(portfolio.holdings, aliases);
  return portfolio;
}

Aliases read_aliases(csv::TextSource source) {
  Aliases aliases;
  for (const csv::StoredRow& row : holdings_file::read_sheet(std::move(source))) {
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

}  // namespace kestrel::valuation
