#include "tools/importer/table_start.h"

#include <algorithm>

#include "tools/importer/table_columns.h"

namespace kestrel::importer {
namespace {

/// For a file whose columns the options name.
bool has_listed_key(const csv::StoredRow& row, const ImportOptions& options, std::string_view key_name) {
  const std::vector<std::string>& given = options.column_names;
  const auto key =
      std::ranges::find_if(given, [&](const std::string& name) { return is_same_name(name, key_name); });
  return options.is_listed && key != given.end() && options.key_columns.size() <= 1 &&
         options.is_listed(csv::trimmed(row.cell(static_cast<std::size_t>(key - given.begin()))));
}

}  // namespace

csv::TableStart find_start(std::span<const csv::StoredRow> rows, const ImportOptions& options,
                           const std::vector<std::string>& known_names, std::string_view key_name) {
  const std::vector<std::string>& given = options.column_names;
  if (given.empty())
    return csv::find_table(rows, [&](const csv::StoredRow& row) { return count_known(row, known_names); });
  // The names given replace the file's own, if it surely has any.
  const csv::TableStart start = csv::find_table(rows);
  if (!start.header) return {};
  const csv::StoredRow& header = rows[*start.header];
  const bool has_marks =
      std::ranges::any_of(header.cells, [&](std::string_view cell) { return is_mark(options, cell); });
  const bool is_sure = 2 * count_known(header, given) > given.size() ||
                       (!has_marks && csv::names_above_values(rows, *start.header) > 0 &&
                        !has_listed_key(header, options, key_name));
  return is_sure ? start : csv::TableStart();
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
