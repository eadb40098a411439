#include "terminal/valuation/tables.h"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_set>

#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/figures.h"
#include "terminal/valuation/vocabulary.h"
#include "terminal/valuation/wording.h"

namespace kestrel::holdings_file {
namespace {

using Kind = Table::Kind;

/// Where the first table with symbols and quantities starts.
csv::TableStart first_start(Rows sheet, const valuation::HoldingsOptions& options) {
  const auto score = [&](const csv::StoredRow& row) { return heads_holdings(row, options) ? 1U : 0U; };
  // A whole statement can have its positions far down.
  const auto named = std::ranges::find_if(sheet, score);
  const auto above = named == sheet.end() ? 0 : static_cast<std::size_t>(named - sheet.begin());
  const csv::TableStart start = csv::find_table(sheet.subspan(above), score);
  if (!start.header) return start;
  const std::size_t header = above + *start.header;
  const auto is_spoilt_number = [](std::string_view cell) { return has_digit(cell.substr(0, 1)); };
  const bool is_holding =
      named == sheet.end() && (std::ranges::any_of(sheet[header].cells, is_spoilt_number) ||
                               std::ranges::any_of(sheet[header].cells, csv::is_placeholder));
  return is_holding ? csv::TableStart{.first_row = header} : csv::TableStart{header, header + 1};
}

/// A row that stands under a header, but has lost its numbers, must not pass for another header.
bool heads_other_table(Rows sheet, std::size_t index) {
  const csv::StoredRow& row = sheet[index];
  if (labels_total(row.cell(0)) || std::ranges::any_of(row.cells, is_number)) return false;
  return heads_activity(row) || heads_amounts(row) ||
         std::ranges::any_of(row.cells,
                             [](const std::string& cell) {
                               return is_one_of(cell, {"Symbol", "Code"});
                             }) ||
         (row.after_blank && csv::names_above_values(sheet, index) > 0);
}

/// Of the lone cell above a header. It could also be the last holding of the table before, with no quantity.
bool is_title(const csv::StoredRow& row, bool follows_rows) {
  const std::string_view text = row.cell(0);
  if (row.cells.size() != 1 || states_cash(text)) return false;
  const bool may_be_ticker = looks_like_ticker(text) && text.size() <= 5;
  return !follows_rows || (row.after_blank && !may_be_ticker) || labels_section(text) ||
         labels_activity(text) || is_remark(text) || mentions(text, {"account", "portfolio"});
}

void start_table(std::vector<Table>& tables, Rows sheet, std::size_t header) {
  Table table{.header = &sheet[header], .rows = sheet.subspan(header + 1, 0)};
  Rows& above = tables.back().rows;
  if (!above.empty() && is_title(above.back(), tables.size() > 1)) {
    table.title = &above.back();
    above = above.first(above.size() - 1);
  }
  tables.push_back(table);
}

std::vector<Table> split(Rows sheet, const csv::TableStart& first,
                         const valuation::HoldingsOptions& options) {
  std::vector<Table> tables = {{.rows = sheet.first(0)}};
  csv::TableBody body({});
  for (std::size_t index = 0; index < sheet.size(); ++index) {
    const csv::StoredRow& row = sheet[index];
    if (!first.header && index == first.first_row) {
      tables.push_back({.rows = sheet.subspan(index, 1)});
      body = csv::TableBody({});
      body.classify(row.view());
      continue;
    }
    const csv::RowKind kind = body.classify(row.view());
    const bool is_header =
        index < first.first_row
            ? index == first.header || (row.cells.size() > 2 && csv::names_above_values(sheet, index) > 0)
            : kind == csv::RowKind::kRepeatedHeader || heads_holdings(row, options) ||
                  (kind == csv::RowKind::kOtherHeader && heads_other_table(sheet, index));
    if (is_header) {
      start_table(tables, sheet, index);
      body = csv::TableBody(row.cells);
    } else {
      Rows& rows = tables.back().rows;
      rows = {rows.data(), rows.size() + 1};
    }
  }
  return tables;
}

bool lists_activity(const Table& table) {
  const auto says_so = [](const csv::StoredRow* row) {
    return row != nullptr && labels_activity(row->cell(0));
  };
  // The title of a whole file may well be "Positions and transactions".
  const bool titled = says_so(table.title) && !mentions(table.title->cell(0), {"positions", "holdings"}) &&
                      words_of(table.title->cell(0)).size() <= 4;
  return table.header != nullptr &&
         (titled || (says_so(table.header) && words_of(table.header->cell(0)).size() == 1) ||
          heads_activity(*table.header));
}

bool has_heading(const Table& table, Choices names) {
  return std::ranges::any_of(table.header->cells,
                             [&](const std::string& cell) { return is_one_of(heading_of(cell), names); });
}

bool titles_unheld(const Table& table) {
  return table.title != nullptr && labels_unheld(table.title->cell(0));
}

/// A further table adds to the first only under the name of an account, a person, a day or a kind of asset.
bool has_unknown_title(const Table& table) {
  if (table.title == nullptr) return false;
  const std::string_view title = table.title->cell(0);
  if (labels_section(title) || labels_plain_holding(title) || has_digit(title) || is_remark(title) ||
      !moment_in(title).empty() || mentions(title, {"account", "portfolio", "depot", "konto"}))
    return false;
  const std::vector<std::string> words = words_of(title);
  const bool has_small_word = std::ranges::adjacent_find(title, [](char left, char right) {
                                return left == ' ' && right >= 'a' && right <= 'z';
                              }) != title.end();
  return words.size() == 1 || has_small_word || mentions_positions(title);
}

/// Follows the tables of holdings, to judge each one that comes after the first.
class LaterTables {
 public:
  LaterTables(const Table& first, const valuation::HoldingsOptions& options)
      : first_(first), options_(options) {
    note_symbols(first);
  }

  void judge(Table& table) {
    const bool repeats = first_.header != nullptr && repeats_first(table);
    if ((lists_activity(table) && !lists_activity(first_)) || (!repeats && is_dated_dealing(table))) {
      table.kind = may_be_held(table, repeats) ? Kind::kUnknown : Kind::kUnrelated;
    } else if (repeats) {
      table.layout = first_.layout;
      table.kind = is_set_aside(table) ? Kind::kUnknown : Kind::kHoldings;
    } else if (heads_holdings(*table.header, {})) {
      table.kind = adds_holdings(table) ? Kind::kHoldings : Kind::kUnknown;
    } else {
      const bool describes = has_heading(table, {"symbol", "code"}) && !heads_amounts(*table.header) &&
                             has_only_reference_numbers(table);
      table.kind = describes ? Kind::kUnrelated : Kind::kUnknown;
    }
    if (table.kind == Kind::kHoldings) note_symbols(table);
  }

 private:
  [[nodiscard]] bool repeats_first(const Table& table) const {
    return std::ranges::equal(table.header->cells, first_.header->cells, {}, heading_of, heading_of);
  }

  /// Trades have no market value, and Dividends may as well be a kind of share.
  static bool may_be_held(const Table& table, bool repeats) {
    const std::string_view title = table.title == nullptr ? "" : table.title->cell(0);
    if (labels_activity(title) && !mentions(title, {"dividends"})) return false;
    return repeats || (heads_holdings(*table.header, {}) &&
                       has_heading(table, {"marketvalue", "currentvalue", "positionvalue", "mktval"}));
  }

  /// Any other number may be a quantity.
  static bool has_only_reference_numbers(const Table& table) {
    for (std::size_t column = 0; column < table.header->cells.size(); ++column) {
      const std::string_view header = table.header->cell(column);
      const bool describes =
          (is_plain_header(header) && (names_detail(header) || meaning_of(header) == Meaning::kFigure ||
                                       meaning_of(header) == Meaning::kMarket)) ||
          mentions(header, {"multiplier", "strike", "expiry", "maturity", "month"});
      if (!describes && std::ranges::any_of(table.rows, [&](const csv::StoredRow& row) {
            return is_money(row.cell(column));
          }))
        return false;
    }
    return true;
  }

  static bool is_set_aside(const Table& table) {
    return titles_unheld(table) || has_unknown_title(table) ||
           (table.title != nullptr &&
            mentions(table.title->cell(0), {"closed", "sold", "realized", "realised", "pending", "lots",
                                            "summary", "combined", "consolidated", "total", "all"}));
  }

  static bool is_dated(const Table& table) {
    return has_heading(table, {"date", "tradedate", "datetime", "time", "settledate"});
  }

  static bool is_dated_dealing(const Table& table) {
    const auto is_dealing = [](const csv::StoredRow& row) {
      return mentions(text_of(row), {"buy", "sell", "bought", "sold", "dividend", "deposit", "withdrawal",
                                     "interest", "fee", "transfer"});
    };
    return is_dated(table) &&
           (has_heading(table, {"side", "buysell", "bs", "commission", "amount"}) ||
            (has_heading(table, {"type"}) &&
             (table.rows.empty() || std::ranges::any_of(table.rows, is_dealing)))) &&
           !has_heading(table, {"marketvalue", "value", "currentvalue"}) &&
           std::ranges::none_of(table.rows, [](auto& row) {
             return mentions(text_of(row), {"long", "short", "balance"});
           });
  }

  /// Options or bonds may have other columns than shares. A table that names the same symbols again may be
  /// their lots or their trades.
  bool adds_holdings(Table& table) const {
    if (is_set_aside(table) || is_dated(table) || !options_.key_column.empty() ||
        !options_.quantity_column.empty() || !options_.only.empty())
      return false;
    table.layout = layout_of(table.header, table.rows, {});
    const bool titled = table.title != nullptr && labels_section(table.title->cell(0));
    return (titled || table.layout.value) && std::ranges::none_of(table.rows, [&](const csv::StoredRow& row) {
             return symbols_.contains(row.cell(table.layout.key));
           });
  }

  void note_symbols(const Table& table) {
    for (const csv::StoredRow& row : table.rows) {
      const std::string_view symbol = row.cell(table.layout.key);
      if (!symbol.empty() && is_number(row.cell(table.layout.quantity))) symbols_.insert(symbol);
    }
  }

  const Table& first_;
  const valuation::HoldingsOptions& options_;
  std::unordered_set<std::string_view> symbols_;
};

/// A mistyped value would leave only the rows that have none.
void check_filter(const std::vector<Table>& tables, const ColumnMap& layout) {
  const auto is_wanted = [&](const csv::StoredRow& row) { return row.cell(layout.filter) == layout.wanted; };
  if (layout.filter && std::ranges::none_of(tables, [&](const Table& table) {
        return std::ranges::any_of(table.rows, is_wanted);
      }))
    throw InputError(fmt::format("--only: no row has {} in that column", in_quotes(layout.wanted)));
}

std::vector<Table>::iterator first_holdings(std::vector<Table>& tables, const csv::StoredRow* first_row,
                                            const valuation::HoldingsOptions& options) {
  // An empty table may start at the same row, just before it.
  const auto first = std::prev(
      std::ranges::upper_bound(tables, first_row, {}, [](const Table& table) { return table.rows.data(); }));
  if (!lists_activity(*first) && !titles_unheld(*first)) return first;
  const auto later = std::find_if(first + 1, tables.end(), [&](const Table& table) {
    return heads_holdings(*table.header, options) && !lists_activity(table) && !titles_unheld(table);
  });
  if (later != tables.end()) return later;
  if (!lists_activity(*first)) {
    throw InputError(fmt::format("line {}: the rows under {} may not be held. If they are, delete that title",
                                 first->title->line, in_quotes(first->title->cell(0))));
  }
  if (!options.quantity_column.empty()) return first;
  throw InputError(fmt::format(
      "line {}: this table seems to list trades, not positions. Export the positions, or if these trades are "
      "all that there have been, add them up by naming their column with --quantity-column",
      first->header->line));
}

}  // namespace

std::vector<Table> find_tables(const Sheet& sheet, const valuation::HoldingsOptions& options) {
  if (sheet.empty()) throw InputError("the file is empty");
  const csv::TableStart start = first_start(sheet, options);
  std::vector<Table> tables = split(sheet, start, options);
  const auto first = first_holdings(tables, sheet.data() + start.first_row, options);
  first->kind = Kind::kHoldings;
  first->layout = layout_of(first->header, first->rows, options);
  if (lists_activity(*first)) first->layout.lists_trades = true;
  check_filter(tables, first->layout);
  for (Table& table : std::span(tables.begin(), first)) {
    if (lists_activity(table)) {
      table.kind = Kind::kUnrelated;
    } else if (table.header != nullptr &&
               (titles_unheld(table) || has_heading(table, {"quantity", "qty", "shares", "units"}))) {
      table.kind = Kind::kUnknown;
    }
  }
  LaterTables later(*first, options);
  for (Table& table : std::span(first + 1, tables.end())) later.judge(table);
  return tables;
}

}  // namespace kestrel::holdings_file
