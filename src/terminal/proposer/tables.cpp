#include "terminal/proposer/tables.h"

#include <algorithm>
#include <cctype>

#include "terminal/proposer/near_matches.h"
#include "terminal/proposer/words.h"
#include "terminal/valuation/cells.h"

namespace kestrel::proposer {
namespace {

using namespace valuation;

constexpr std::size_t kMostProbes = 300;
constexpr std::size_t kLongestProbe = 32;

std::size_t filled_cells(const Row& row) { return row.cells.size() - std::ranges::count(row.cells, ""); }

/// A number, which may have a unit after it.
bool is_figure(std::string_view cell) {
  const std::string_view number = cell.substr(0, cell.rfind(' '));
  return any_number_in(cell) || (any_number_in(number) && kQuantityWords.in(cell.substr(number.size())));
}

bool names_columns(const Row& row) {
  const auto has = [&](const Words& words) {
    return std::ranges::any_of(row.cells,
                               [&](const std::string& cell) { return cell.size() < 40 && words.in(cell); });
  };
  return has(kSymbolWords) && (has(kQuantityWords) || has(kLooseQuantityWords));
}

/// Whether the row has a word above each of the other's figures but one, and no symbol above its symbols.
bool stands_over(const Row& row, const Row& below, const Lookup& lookup) {
  std::size_t named = 0;
  std::size_t unnamed = 0;
  for (std::size_t column = 0; column < below.cells.size(); ++column) {
    const std::string_view header = row.cell(column);
    if (is_figure(below.cells[column])) {
      ++(shape_of(header) == kBlank || is_blank(header) ? unnamed : named);
    } else if (lookup.quote(below.cells[column]) != nullptr && lookup.quote(header) != nullptr &&
               !kSymbolWords.in(header)) {
      return false;
    }
  }
  return named > 0 && unnamed <= named / 2 + 1 &&
         std::ranges::none_of(row.cells, [](const std::string& cell) { return shape_of(cell) == kDate; });
}

}  // namespace

bool has_figure(const Row& row) { return std::ranges::any_of(row.cells, is_figure); }

Lookup::Lookup(const Sheet& sheet, const Aliases& aliases, Market& market)
    : aliases_(aliases), market_(market) {
  std::set<std::string> probes;
  for (const Row& row : std::span(sheet.rows).first(std::min(sheet.rows.size(), kSampleRows))) {
    if (probes.size() > kMostProbes || !has_figure(row)) continue;
    for (const std::string& cell : row.cells) {
      const bool may_be_key =
          is_whole(cell) ? cell.size() > 2 : !shape_of(cell).starts_with('<') || cell == "NA";
      if (!may_be_key || (cell.size() > kLongestProbe && !aliases.contains(cell))) continue;
      for (std::string& key : keys_for(cell)) probes.insert(std::move(key));
    }
  }
  for (const std::string& key : probes) market.need(key);
}

std::vector<std::string> Lookup::keys_for(std::string_view cell) const {
  if (const auto alias = aliases_.find(cell); alias != aliases_.end()) return {alias->second};
  std::vector<std::string> keys = {std::string(cell)};
  // A word with one capital is a name, such as Cash or Tech.
  const bool is_name =
      cell.size() > 1 && cell[0] >= 'A' && cell[0] <= 'Z' && cell[1] >= 'a' && cell[1] <= 'z';
  const bool is_plain = cell.find_first_not_of("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ") == std::string::npos;
  if (is_name || is_plain) return keys;
  const std::vector<std::string> others = other_spellings(cell);
  keys.insert(keys.end(), others.begin(),
              others.begin() +
                  std::min<std::ptrdiff_t>(std::ssize(others), cell.find(' ') == std::string::npos ? 1 : 2));
  return keys;
}

const Quote* Lookup::quote(std::string_view cell) const {
  for (const std::string& key : keys_for(cell)) {
    if (market_.lists(key)) return &market_.need(key);
  }
  return nullptr;
}

bool Lookup::is_holding(const Row& row) const {
  return has_figure(row) &&
         std::ranges::any_of(row.cells, [&](const std::string& cell) { return quote(cell) != nullptr; });
}

std::vector<std::size_t> guess_headers(const Sheet& sheet, const Lookup& lookup) {
  std::vector<std::size_t> headers;
  std::optional<std::size_t> by_shape;
  std::optional<std::size_t> waiting;  // The last row of words, while no row with figures has followed it.
  bool has_holdings = false;
  for (std::size_t index = 0; index < sheet.rows.size(); ++index) {
    const Row& row = sheet.rows[index];
    if (!has_figure(row)) {
      if (filled_cells(row) < 2) continue;
      if (names_columns(row)) {
        headers.push_back(index);
        waiting.reset();
      } else if (headers.empty() || has_holdings || headers.back() + 1 < index) {
        if (!waiting || filled_cells(row) >= filled_cells(sheet.rows[*waiting])) waiting = index;
      }
      continue;
    }
    const bool is_holding = (waiting || !has_holdings) && lookup.is_holding(row);
    if (waiting && stands_over(sheet.rows[*waiting], row, lookup)) {
      const bool is_first = headers.empty() && !has_holdings;
      if (is_holding &&
          (is_first || filled_cells(sheet.rows[*waiting]) >= std::max<std::size_t>(filled_cells(row), 3)))
        headers.push_back(*waiting);
      if (!has_holdings && !by_shape) by_shape = waiting;
    }
    has_holdings = has_holdings || is_holding;
    waiting.reset();
  }
  if (headers.empty() && by_shape) headers.push_back(*by_shape);
  return headers;
}

}  // namespace kestrel::proposer
