#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>

#include "base/csv/column_name.h"
#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/proposer/draft.h"
#include "terminal/proposer/words.h"
#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

constexpr std::size_t kMostTables = 50;

std::vector<std::size_t> header_rows(Draft& draft, const Lookup* lookup) {
  std::set<std::size_t> rows;
  if (lookup != nullptr)
    std::ranges::copy(guess_headers(draft.sheet, *lookup), std::inserter(rows, rows.end()));
  for (std::size_t index = 0; index < draft.sheet.rows.size(); ++index) {
    const Row& row = draft.sheet.rows[index];
    if (rows.contains(index) && draft.layout.lines.contains(wording_of(row))) rows.erase(index);
    const std::string* answer = draft.answer(draft.line_id(index));
    if (answer == nullptr) continue;
    rows.insert(index);
    if (*answer == "header") continue;
    rows.erase(index);
    std::erase_if(draft.layout.tables, [&](const Table& table) { return table.is_headed_by(row); });
  }
  return {rows.begin(), rows.end()};
}

/// Gives the index of the first new one.
std::size_t add_tables(Draft& draft, const Lookup* lookup) {
  std::vector<Table>& tables = draft.layout.tables;
  const std::vector<std::size_t> headers = header_rows(draft, lookup);
  const std::size_t first_new = tables.size();
  for (const std::size_t index : headers) {
    const Row& row = draft.sheet.rows[index];
    if (tables.size() >= kMostTables ||
        std::ranges::any_of(tables, [&](const Table& table) { return table.is_headed_by(row); }))
      continue;
    Table& table = tables.emplace_back();
    for (const std::string& header : row.cells) table.columns.push_back({header});
  }
  if (tables.empty()) tables.push_back({{Column()}});
  return first_new;
}

std::optional<std::size_t> column_called(const Table& table, std::string_view name) {
  for (std::size_t column = 0; column < table.columns.size(); ++column) {
    if (folded(table.columns[column].header) == folded(name) && !name.empty()) return column;
  }
  for (std::size_t column = 0; column < table.columns.size(); ++column) {
    if (std::to_string(column + 1) == name) return column;
  }
  return {};
}

/// What the options say, as the name of each column and its role.
std::vector<std::pair<std::string, Role>> steered_roles(const Draft& draft) {
  std::vector<std::pair<std::string, Role>> roles;
  const auto add = [&](const std::string& list, char separator, Role role) {
    if (list.empty()) return;
    std::vector<std::string> names = {list};
    const auto has = [&](const std::string& name) {
      return std::ranges::any_of(draft.layout.tables,
                                 [&](const Table& table) { return column_called(table, name).has_value(); });
    };
    if (!has(list)) boost::split(names, list, [&](char byte) { return byte == separator; });
    for (const std::string& name : names) {
      if (!has(name) && draft.market.wanted().empty())
        throw InputError("the file has no column " + in_quotes(name));
      roles.emplace_back(name, role);
    }
  };
  add(draft.choices.key_column, '\n', Role::kSymbol);
  add(draft.choices.quantity_column, '+', Role::kQuantity);
  add(draft.choices.ignore_columns, ',', Role::kFree);
  add(draft.choices.only.substr(0, draft.choices.only.find('=')), '\n', Role::kListed);
  return roles;
}

std::map<std::size_t, Column> steered_columns(const Draft& draft, const Table& table) {
  std::map<std::size_t, Column> chosen;
  for (const auto& [name, role] : steered_roles(draft)) {
    if (const std::optional<std::size_t> column = column_called(table, name))
      chosen[*column] = table.columns[*column].role == role ? table.columns[*column] : Column{.role = role};
  }
  return chosen;
}

std::map<std::size_t, Column> answered_columns(Draft& draft, std::size_t table) {
  std::map<std::size_t, Column> chosen;
  for (std::size_t column = 0;
       column < draft.layout.tables[table].columns.size() && !draft.choices.answers.empty(); ++column) {
    if (const std::string* answer = draft.answer(draft.column_id(table, column)))
      chosen[column] = parse_role(*answer);
  }
  return chosen;
}

/// Gives the columns that were chosen.
std::set<std::size_t> take_roles(const Draft& draft, Table& table,
                                 const std::map<std::size_t, Column>& chosen) {
  std::set<std::size_t> fixed;
  for (const auto& [column, choice] : chosen) {
    const Role role = choice.role;
    const bool is_single = role != Role::kListed && role != Role::kFree && role != Role::kSubtract &&
                           (role != Role::kQuantity || !draft.choices.quantity_column.empty());
    for (std::size_t other = 0; other < table.columns.size() && is_single; ++other) {
      const bool stays = other == column || (role == Role::kQuantity && chosen.contains(other));
      if (table.columns[other].role == role && !stays) table.columns[other] = {table.columns[other].header};
    }
    if (table.columns[column].role != role) table.columns[column] = {table.columns[column].header, role};
    table.columns[column].means = choice.means;
    table.columns[column].open = false;
    fixed.insert(column);
  }
  return fixed;
}

/// A second table of trades repeats what the first holds, and one with no quantities holds nothing.
void doubt_further_table(Table& table, const std::set<std::size_t>& fixed, bool follows_holdings) {
  const std::optional<std::size_t> symbols = table.find(Role::kSymbol);
  if (!symbols || fixed.contains(*symbols) || !follows_holdings) return;
  const bool has_trades =
      std::ranges::any_of(table.columns, [](const Column& column) { return kTradeWords.in(column.header); });
  const std::optional<std::size_t> quantities = table.find(Role::kQuantity);
  if (quantities && !has_trades && kQuantityWords.in(table.columns[*quantities].header)) return;
  for (std::size_t column = 0; column < table.columns.size(); ++column) {
    if (!fixed.contains(column)) table.columns[column] = {table.columns[column].header, Role::kFree};
  }
  table.columns[*symbols].open = quantities && kQuantityWords.in(table.columns[*quantities].header);
}

void take_decimal_mark(Draft& draft, const std::vector<Place>& places) {
  const std::string* answer = draft.answer("decimal mark");
  const std::string& chosen = answer != nullptr ? *answer : draft.choices.decimal_mark;
  if (!chosen.empty() && chosen != "." && chosen != ",")
    throw InputError("the decimal mark must be '.' or ','");
  const DecimalMark found = decimal_mark_in(draft.sheet, draft.layout, places);
  draft.mark_is_open = found.unclear_row && chosen.empty();
  if (chosen.empty() && !found.is_shown) return;
  draft.layout.decimal_mark = chosen.empty() ? found.mark : chosen.front();
  draft.layout.separator = draft.sheet.separator;
  draft.layout.mark_is_firm = false;
  if (!found.is_shown)
    draft.layout.mark_is_firm = decimal_mark_in(draft.sheet, draft.layout, places).mark != chosen.front();
}

}  // namespace

void doubt_figures(Draft& draft) {
  draft.mark_is_open = draft.mark_is_open ||
                       std::ranges::count(draft.reading->news, News::Kind::kDecimalMark, &News::kind) > 0;
  for (const auto& [table, per_dollar] : draft.reading->per_dollar) {
    const std::size_t number = draft.layout.tables[table].find(Role::kConvertedValue).value();
    const std::string id = draft.column_id(table, number);
    Column& column = draft.layout.tables[table].columns[number];
    column.open = !draft.used.contains(id);
    // The rate moves with the feed's prices, and the code of a reading must not.
    if (!column.open) column.per_dollar = per_dollar;
    draft.reasons[id] =
        fmt::format("a currency of about {:.3g} to the dollar, or a missing multiplier?", per_dollar);
  }
}

void doubt_untried_columns(Draft& draft) {
  for (const auto& [table, number] : columns_on_trial(draft.layout, draft.sheet, *draft.reading)) {
    const std::string id = draft.column_id(table, number);
    draft.layout.tables[table].columns[number].open = !draft.used.contains(id);
    draft.reasons[id] = "its role was chosen while that changed no row, and now it does";
  }
}

void draft_tables(Draft& draft) {
  // A layout that fits needs no cells looked up.
  if (!draft.layout.tables.empty()) draft.reread();
  std::optional<Lookup> lookup;
  if (draft.layout.tables.empty() ||
      std::ranges::count(draft.reading->news, News::Kind::kLine, &News::kind) > 0)
    lookup.emplace(draft.sheet, draft.reader.aliases(), draft.market);
  const std::size_t first_new = add_tables(draft, lookup ? &*lookup : nullptr);
  std::vector<Table>& tables = draft.layout.tables;
  const std::vector<Place> places = places_in(draft.sheet, draft.layout);
  std::vector<Rows> bodies(tables.size());
  for (std::size_t index = 0; index < places.size(); ++index) {
    if (!places[index].table || places[index].is_header) continue;
    const Row& row = draft.sheet.rows[index];
    bodies[*places[index].table].push_back(&row);
    std::vector<Column>& columns = tables[*places[index].table].columns;
    if (row.cells.size() > columns.size() && has_figure(row)) columns.resize(row.cells.size());
  }
  if (first_new < tables.size() && !lookup) lookup.emplace(draft.sheet, draft.reader.aliases(), draft.market);
  bool has_holdings = false;
  for (std::size_t number = 0; number < tables.size(); ++number) {
    const std::set<std::size_t> fixed =
        take_roles(draft, tables[number], steered_columns(draft, tables[number]));
    if (number >= first_new) {
      guess_roles(tables[number], fixed, bodies[number], lookup.value());
      give_standard_costs(tables[number], false);
      doubt_further_table(tables[number], fixed, has_holdings);
    }
    // An answer changes its own column, and leads to no guess about another.
    take_roles(draft, tables[number], answered_columns(draft, number));
    has_holdings = has_holdings || (!bodies[number].empty() && tables[number].find(Role::kQuantity));
  }
  take_decimal_mark(draft, places);
}

}  // namespace kestrel::proposer
