#include "tools/drafting/header.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/csv/column_name.h"
#include "base/csv/placeholder.h"

namespace kestrel::drafting {
namespace {

constexpr std::size_t kRowsThatShowTypes = 20;
constexpr auto kKeyNames = std::to_array<std::string_view>(
    {"symbol", "ticker", "key", "id", "code", "isin", "cusip", "instrument", "name", "security", "strike"});

bool is_figure_byte(char character) { return character >= '0' && character <= '9'; }
bool is_letter_byte(char character) { return (character | ' ') >= 'a' && (character | ' ') <= 'z'; }

template <typename Cells>
std::size_t count_filled(const Cells& cells) {
  return static_cast<std::size_t>(std::ranges::count_if(cells, csv::is_filled));
}

template <typename Cells>
bool has_only_names(const Cells& cells) {
  // A record tends to start with names, and to end with numbers.
  return std::all_of(cells.rbegin(), cells.rend(),
                     [](std::string_view cell) { return csv::trimmed(cell).empty() || is_name(cell); });
}

/// The rows after this one, up to the next blank row.
std::span<const csv::StoredRow> rows_below(std::span<const csv::StoredRow> rows, std::size_t index) {
  const auto below = rows.subspan(index + 1, std::min(rows.size() - index - 1, kRowsThatShowTypes));
  if (below.empty()) return below;
  return {below.begin(), std::ranges::find_if(below.subspan(1), &csv::StoredRow::after_blank)};
}

bool holds_values(std::span<const csv::StoredRow> rows, std::size_t column) {
  return std::ranges::count_if(rows, [&](const csv::StoredRow& row) { return is_value(row.cell(column)); }) >
         std::ranges::count_if(rows, [&](const csv::StoredRow& row) { return is_name(row.cell(column)); });
}

bool names_a_key(const csv::StoredRow& row) { return !csv::columns_called(row.cells, kKeyNames).empty(); }

/// Titles such as "Symbol,AAA" above "Close,10" are too small to count.
bool surely_heads_table(std::span<const csv::StoredRow> rows, std::size_t index) {
  if (!names_a_key(rows[index]) || names_above_values(rows, index) == 0) return false;
  const std::size_t width = count_filled(rows[index].cells);
  const auto fits = [&](const csv::StoredRow& row) { return count_filled(row.cells) <= width + 1; };
  const auto below = rows_below(rows, index);
  return below.size() > 1 && fits(below[0]) && fits(below[1]) && !has_only_names(below[0].cells) &&
         !has_only_names(below[1].cells);
}

std::size_t first_full_row(std::span<const csv::StoredRow> rows) {
  std::size_t most = 0;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const std::size_t filled = count_filled(rows[index].cells);
    if (filled + 1 >= most && surely_heads_table(rows, index)) return index;
    most = std::max(most, filled);
  }
  // An exported index leaves one column without a name.
  const auto full = std::ranges::find_if(rows, [&](const csv::StoredRow& row) {
    const std::size_t filled = count_filled(row.cells);
    return filled + 1 >= most && 2 * filled > most;
  });
  return full == rows.end() ? 0 : static_cast<std::size_t>(full - rows.begin());
}

/// The rows of a table without a header may start with some that have empty cells.
std::size_t first_record(std::span<const csv::StoredRow> rows, std::size_t full) {
  while (full > 0 && !rows[full].after_blank && rows[full - 1].cells.size() == rows[full].cells.size() &&
         (count_filled(rows[full - 1].cells) > 1 || rows[full - 1].cell(0).empty())) {
    --full;
  }
  return full;
}

bool reads_like_record(std::span<const csv::StoredRow> rows, std::size_t index) {
  const csv::StoredRow& row = rows[index];
  if (names_a_key(row)) return false;
  const auto below = rows_below(rows, index);
  bool alike = false;
  for (std::size_t column = 0; column < row.cells.size(); ++column) {
    const std::string_view cell = row.cell(column);
    if (is_name(cell) && holds_values(below, column) && column > 0) return false;
    const auto repeats = [&](const csv::StoredRow& other) {
      return other.cell(column) == cell && other.cells != row.cells;
    };
    alike = alike || is_value(cell) || (is_name(cell) && std::ranges::any_of(below, repeats));
  }
  return alike;
}

}  // namespace

bool is_value(std::string_view cell) {
  cell = csv::trimmed(cell);
  const auto digits = std::ranges::count_if(cell, is_figure_byte);
  const auto letters = std::ranges::count_if(cell, is_letter_byte);
  return digits > 0 && (letters == 0 || (letters <= 3 && digits > letters));
}

bool is_name(std::string_view cell) {
  return !csv::trimmed(cell).empty() && !is_value(cell) && !csv::is_placeholder(cell);
}

bool is_key_name(std::string_view cell) {
  constexpr auto kNoTickers =
      std::to_array<std::string_view>({"symbol", "ticker", "isin", "cusip", "sedol", "wkn", "instrument"});
  const std::string name = csv::bare_name(cell);
  const bool has_small = std::ranges::any_of(cell, [](char it) { return it >= 'a' && it <= 'z'; });
  return std::ranges::count(kNoTickers, name) > 0 || (has_small && std::ranges::count(kKeyNames, name) > 0);
}

std::size_t names_above_values(std::span<const csv::StoredRow> rows, std::size_t index) {
  const csv::StoredRow& row = rows[index];
  if (!has_only_names(row.cells)) return 0;
  const auto below = rows_below(rows, index);
  std::size_t count = 0;
  for (std::size_t column = 0; column < row.cells.size(); ++column)
    count += is_name(row.cell(column)) && holds_values(below, column) ? 1 : 0;
  return count;
}

TableStart find_table(std::span<const csv::StoredRow> rows, const HeaderScore& score) {
  rows = rows.first(std::min(rows.size(), kRowsSearchedForHeader));
  if (rows.empty()) return {};
  if (score) {
    const auto best = std::ranges::max_element(rows, {}, score);
    const auto index = static_cast<std::size_t>(best - rows.begin());
    if (score(*best) > 0) return {index, index + 1};
  }
  const std::size_t full = first_full_row(rows);
  if (!reads_like_record(rows, full)) return {full, full + 1};
  const std::size_t first = first_record(rows, full);
  if (first < full && !reads_like_record(rows, first)) return {first, first + 1};
  return {.first_row = first};
}

TableBody::TableBody(std::span<const std::string> header) {
  std::ranges::transform(header, std::back_inserter(names_), csv::folded_name);
  while (!names_.empty() && names_.back().empty()) names_.pop_back();
}

RowKind TableBody::classify(const csv::TableRow& row) {
  if (!row.misquoted && repeats_header(row)) return RowKind::kRepeatedHeader;
  if (!row.misquoted && rows_ > 0 && is_other_header(row)) return RowKind::kOtherHeader;
  learn(row);
  return RowKind::kBody;
}

bool TableBody::repeats_header(const csv::TableRow& row) const {
  if (names_.empty() || row.cells.size() < names_.size()) return false;
  const auto cells = std::span(row.cells);
  return std::ranges::equal(cells.first(names_.size()), names_, {}, csv::folded_name) &&
         count_filled(cells.subspan(names_.size())) == 0;
}

bool TableBody::is_other_header(const csv::TableRow& row) const {
  if (!has_only_names(row.cells) || count_filled(row.cells) < 2) return false;
  bool over_values = false;
  for (std::size_t column = 0; column < std::min(row.cells.size(), value_leads_.size()); ++column)
    over_values = over_values || (value_leads_[column] > 0 && is_name(row.cells[column]));
  const bool is_wider = count_filled(row.cells) > std::max(names_.size(), value_leads_.size());
  const bool has_other_width = is_wider || (row.cells.size() < names_.size() && row.cells.size() > 2);
  if (over_values == has_other_width) return over_values || shares_names(row);
  return row.after_blank || after_title_ || std::ranges::any_of(row.cells, [&](std::string_view cell) {
           return is_name(cell) && (std::ranges::count(names_, csv::folded_name(cell)) > 0 ||
                                    (over_values && is_key_name(cell)));
         });
}

bool TableBody::shares_names(const csv::TableRow& row) const {
  std::set<std::string> shared;
  for (std::size_t column = 0; column < row.cells.size(); ++column) {
    std::string name = csv::folded_name(row.cells[column]);
    if (name.empty() || std::ranges::count(names_, name) == 0) continue;
    if (column == 0 && name == names_.front() && is_key_name(row.cells[column])) return true;
    shared.insert(std::move(name));
  }
  return shared.size() > 1;
}

void TableBody::learn(const csv::TableRow& row) {
  after_title_ = row.cells.size() < 2 || (csv::trimmed(row.cells[1]).empty() && count_filled(row.cells) == 1);
  if (++rows_ > kRowsThatShowTypes) return;
  value_leads_.resize(std::max(value_leads_.size(), row.cells.size()));
  for (std::size_t column = 0; column < row.cells.size(); ++column)
    value_leads_[column] += (is_value(row.cells[column]) ? 1 : 0) - (is_name(row.cells[column]) ? 1 : 0);
}

}  // namespace kestrel::drafting
