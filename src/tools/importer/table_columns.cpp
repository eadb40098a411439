#include "tools/importer/table_columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/csv/column_name.h"
#include "base/record/basics.h"
#include "base/record/text.h"

namespace kestrel::importer {
namespace {

constexpr auto kKeyNames = std::to_array<std::string_view>({"symbol", "ticker", "isin", "key", "id", "code"});

std::string without_spaces(std::string name) {
  std::erase(name, ' ');
  return name;
}

std::string loosened(std::string_view name) { return without_spaces(csv::folded_name(name)); }
std::string undecorated(std::string_view name) { return without_spaces(csv::bare_name(name)); }

}  // namespace

std::string_view column_of_entry(std::string_view entry) {
  const std::size_t sign = entry.find('=');
  return sign == std::string::npos ? "" : entry.substr(0, sign);
}

bool is_same_name(std::string_view one, std::string_view other) { return loosened(one) == loosened(other); }

std::size_t count_known(const csv::StoredRow& row, const std::vector<std::string>& names) {
  std::set<std::string> present;
  for (const std::string& cell : row.cells) present.insert({loosened(cell), undecorated(cell)});
  return static_cast<std::size_t>(std::ranges::count_if(
      names, [&](const std::string& name) { return present.contains(loosened(name)); }));
}

bool is_mark(const ImportOptions& options, std::string_view cell) {
  return std::ranges::any_of(options.no_value, [&](std::string_view entry) {
    return entry.substr(entry.find('=') + 1) == csv::trimmed(cell);
  });
}

std::vector<std::string> TableColumns::name_columns(const csv::StoredRow* header,
                                                    const csv::StoredRow* first_row,
                                                    const ImportOptions& options, std::string_view key_name) {
  if (header != nullptr) {
    for (const std::string& cell : header->cells) header_.emplace_back(csv::trimmed(cell));
  }
  while (!header_.empty() && header_.back().empty()) header_.pop_back();
  given_ = options.column_names;
  columns_ = given_.empty() ? header_ : given_;
  std::vector<std::string> notes;
  if (columns_.empty() && first_row != nullptr) {
    columns_.resize(first_row->cells.size());
    notes.push_back(
        fmt::format("Line {} reads like a record, so the file has no header. --columns names the columns",
                    first_row->line));
  }
  if (const std::vector<std::string> renamed = make_names_distinct(); !renamed.empty())
    notes.push_back(fmt::format("Numbered the columns whose names repeat: {}. --columns gives other names",
                                fmt::join(renamed, ", ")));
  if (!key_name.empty()) {
    key_ = find_column(key_name);
  } else if (const auto called = csv::columns_called(columns_, kKeyNames); !called.empty()) {
    key_ = called.front();
  }
  ignored_.resize(columns_.size());
  for (const std::string& name : options.ignored_columns) ignored_[column(name)] = true;
  return notes;
}

std::vector<std::string> TableColumns::make_names_distinct() {
  const std::vector<std::string> written = columns_;
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    std::string& name = columns_[column];
    if (!is_utf8(name) || name.find('\0') != std::string::npos) {
      throw InputError(
          fmt::format("the column name {} is not UTF-8 text: name the file's --encoding", in_quotes(name)));
    }
    if (name.empty()) name = fmt::format("column_{}", column + 1);
  }
  columns_ = csv::distinct_names(columns_);
  std::vector<std::string> renamed;
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    if (!written[column].empty() && written[column] != columns_[column])
      renamed.push_back(in_quotes(columns_[column]));
  }
  return renamed;
}

bool TableColumns::is_unnamed(std::size_t column) const {
  const std::vector<std::string>& names = given_.empty() ? header_ : given_;
  return column < names.size() && names[column].empty();
}

bool TableColumns::is_repeated(std::size_t column) const {
  return given_.empty() && has_header() && std::ranges::count(header_, header_[column]) > 1;
}

std::optional<std::size_t> TableColumns::find_column(std::string_view name) const {
  const std::string loose = loosened(name);
  auto found = std::ranges::find(columns_, name);
  if (found == columns_.end()) found = std::ranges::find(columns_, loose, loosened);
  if (found == columns_.end() && std::ranges::count(columns_, loose, undecorated) == 1)
    found = std::ranges::find(columns_, loose, undecorated);
  if (found == columns_.end() || csv::differ_in_unit(name, *found)) return std::nullopt;
  return static_cast<std::size_t>(found - columns_.begin());
}

std::size_t TableColumns::column(std::string_view name) const {
  if (const std::optional<std::size_t> found = find_column(name)) return *found;
  if (!has_header() && given_.empty())
    throw InputError(
        fmt::format("the file has no header, and so no column {}: give --columns", in_quotes(name)));
  std::vector<std::string> names;
  std::ranges::transform(columns_, std::back_inserter(names), in_quotes);
  throw InputError(
      fmt::format("the file has no column {}. Its header reads {}. See --key, --columns and --separator",
                  in_quotes(name), fmt::join(names, ", ")));
}

std::vector<std::string> TableColumns::entries_for(std::size_t column,
                                                   const std::vector<std::string>& list) const {
  std::vector<std::string> entries;
  for (const std::string& entry : list) {
    const std::string_view name = column_of_entry(entry);
    if (name.empty() || this->column(name) == column) entries.push_back(entry.substr(entry.find('=') + 1));
  }
  return entries;
}

std::vector<std::string> TableColumns::closest_entries(std::size_t column,
                                                       const std::vector<std::string>& list) const {
  std::vector<std::string> named = list;
  std::erase_if(named, [](const std::string& entry) { return column_of_entry(entry).empty(); });
  const std::vector<std::string> own = entries_for(column, named);
  return own.empty() ? entries_for(column, list) : own;
}

bool TableColumns::has_width(const csv::TableRow& row) const {
  return row.cells.size() >= columns_.size() &&
         std::none_of(row.cells.begin() + std::ssize(columns_), row.cells.end(), csv::is_filled);
}

}  // namespace kestrel::importer
