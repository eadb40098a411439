#include "tools/importer/table_start.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/record/basics.h"
#include "base/record/text.h"
#include "tools/importer/table_columns.h"

namespace kestrel::importer {
namespace {

std::size_t key_among(const std::vector<std::string>& given, std::string_view key_name) {
  const auto key = std::ranges::find_if(given, [&](const std::string& name) {
    return key_name.empty() ? csv::is_key_name(name) : is_same_name(name, key_name);
  });
  return key == given.end() ? 0 : static_cast<std::size_t>(key - given.begin());
}

bool has_small_letter(std::string_view cell) {
  return std::ranges::any_of(cell, [](char it) { return it >= 'a' && it <= 'z'; });
}

/// For a row of words above numbers. Only its key is a word, as TOPIX is above 7203, or that alone is in
/// capitals, as in "AAPL,Apple,halted".
bool may_be_record(std::span<const csv::StoredRow> rows, std::size_t index, std::size_t key) {
  std::vector<csv::StoredRow> keyless(rows.begin(), rows.end());
  std::vector<std::string>& cells = keyless[index].cells;
  if (key >= cells.size() || !csv::is_filled(cells[key])) return false;
  const bool is_in_capitals = !has_small_letter(std::exchange(cells[key], ""));
  return csv::names_above_values(keyless, index) == 0 ||
         (is_in_capitals && std::ranges::any_of(cells, has_small_letter));
}

/// Its key has small letters, and most of those below have none.
bool has_word_for_key(std::span<const csv::StoredRow> rows, std::size_t index, std::size_t key) {
  const auto has_word = [&](const csv::StoredRow& row) { return has_small_letter(row.cell(key)); };
  const std::span below = rows.subspan(index + 1);
  return has_word(rows[index]) && std::ranges::none_of(rows[index].cells, csv::is_value) &&
         2 * std::ranges::count_if(below, has_word) < std::ssize(below);
}

/// For a file whose columns the options name. Throws InputError if the row may be either.
bool is_own_header(std::span<const csv::StoredRow> rows, std::size_t index, const ImportOptions& options,
                   std::size_t key) {
  const csv::StoredRow& row = rows[index];
  if (options.kept_lines.contains(row.line)) return false;
  const std::vector<std::string>& known = options.known_header;
  if (2 * count_known(row, options.column_names) > options.column_names.size() ||
      (!known.empty() && count_known(row, known) == known.size()))
    return true;
  const bool is_listed =
      options.is_listed && options.key_columns.size() <= 1 && options.is_listed(row.cell(key));
  if (is_listed || std::ranges::any_of(row.cells, [&](std::string_view it) { return is_mark(options, it); }))
    return false;
  if (csv::is_key_name(row.cell(key)) && std::ranges::none_of(row.cells, csv::is_value)) return true;
  const bool is_above_values = csv::names_above_values(rows, index) > 0;
  if (!is_above_values && !has_word_for_key(rows, index, key)) return false;
  if (is_above_values && !may_be_record(rows, index, key)) return true;
  if (options.all_rows || options.trusted) return !options.all_rows;
  throw InputError(
      fmt::format("line {0}, which starts {1}, may be the file's own header or a record. Give --keep-line "
                  "{0} to keep it, or --trust-file to leave it out",
                  row.line, in_quotes(row.cell(0))));
}

}  // namespace

csv::TableStart find_start(std::span<const csv::StoredRow> rows, const ImportOptions& options,
                           const std::vector<std::string>& known_names, std::string_view key_name) {
  const std::vector<std::string>& given = options.column_names;
  if (given.empty())
    return csv::find_table(rows, [&](const csv::StoredRow& row) { return count_known(row, known_names); });
  // The names given replace the file's own, if it surely has any.
  const csv::TableStart start = csv::find_table(rows);
  return start.header && is_own_header(rows, *start.header, options, key_among(given, key_name))
             ? start
             : csv::TableStart();
}

bool goes_on_with_header(std::vector<csv::StoredRow> rows, std::size_t key_column,
                         const ImportOptions& options) {
  csv::StoredRow& first = rows.front();
  for (std::string& cell : first.cells) {
    if (cell.find_first_not_of("-= ") == std::string::npos) cell.clear();
  }
  if (std::ranges::none_of(first.cells, csv::is_filled)) return true;
  for (const std::string_view cell : {first.cell(0), first.cell(key_column)}) {
    if (!cell.empty() && !cell.starts_with('(') && !cell.starts_with('[')) return false;
  }
  // A record may have a mark in place of a number.
  for (std::string& cell : first.cells) {
    if (is_mark(options, cell)) cell.clear();
  }
  return csv::names_above_values(rows, 0) > 0;
}

}  // namespace kestrel::importer
