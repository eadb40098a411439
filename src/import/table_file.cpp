#include "import/table_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "record/basics.h"
#include "record/text.h"

namespace kestrel {
namespace {

constexpr std::size_t kRowsSearchedForHeader = 50;
constexpr std::size_t kMostColumns = 4096;
constexpr std::size_t kMostNotes = 20;

TextSource text_of(const std::filesystem::path& file, const std::string& encoding) {
  return encoding.empty() ? unpacked_file(file) : decoded(unpacked_file(file), encoding);
}

bool is_filled(std::string_view cell) { return !trimmed(cell).empty(); }

std::string loosened(std::string_view name) {
  std::string loose;
  for (const unsigned char character : trimmed(name)) {
    if (character != ' ' && character != '_' && character != '-')
      loose += static_cast<char>(std::tolower(character));
  }
  return loose;
}

std::ptrdiff_t count_known(const std::vector<std::string>& cells, const std::vector<std::string>& names) {
  std::set<std::string> present;
  for (const std::string& cell : cells) present.insert(loosened(cell));
  return std::ranges::count_if(names,
                               [&](const std::string& name) { return present.contains(loosened(name)); });
}

}  // namespace

TableFile::TableFile(const std::filesystem::path& file, const ImportOptions& options,
                     const std::vector<std::string>& known_names)
    : reader_(text_of(file, options.encoding), options.separator),
      footer_rows_(options.footer_rows),
      padded_(options.trim),
      columns_(options.column_names) {
  if (columns_.empty()) take_header(known_names);
  check_columns();
  for (const std::string& name : columns_) ignored_.push_back(name.empty());
  for (const std::string& name : options.ignored_columns) ignored_[column(name)] = true;
}

void TableFile::hold(std::size_t rows) {
  while (held_.size() < rows) {
    const TableRow* row = reader_.next();
    if (row == nullptr) return;
    if (row->cells.size() > kMostColumns) {
      throw InputError(fmt::format("line {} has more than {} columns", row->line, kMostColumns));
    }
    held_.push_back({row->line, {row->cells.begin(), row->cells.end()}, row->misquoted});
  }
}

void TableFile::take_header(const std::vector<std::string>& known_names) {
  hold(kRowsSearchedForHeader);
  if (held_.empty()) throw InputError("the file is empty");
  const auto known = [&](const HeldRow& row) { return count_known(row.cells, known_names); };
  const auto filled = [](const HeldRow& row) { return std::ranges::count_if(row.cells, is_filled); };
  auto header = std::ranges::max_element(held_, {}, known);
  if (known(*header) == 0) {
    // An exported index leaves one column without a name.
    const std::ptrdiff_t most = filled(*std::ranges::max_element(held_, {}, filled));
    header = std::ranges::find_if(
        held_, [&](const HeldRow& row) { return filled(row) > std::max(most - 2, most / 2); });
    if (header == held_.end()) header = held_.begin();
  }
  if (header->misquoted)
    throw InputError(fmt::format("line {}: a quote in the header is out of place", header->line));
  if (header != held_.begin()) {
    notes_.push_back(
        fmt::format("Took line {} as the header, and passed over the rows above it", header->line));
  }
  for (const std::string& cell : header->cells) columns_.emplace_back(trimmed(cell));
  const auto is_padded = [](std::string_view cell) { return trimmed(cell) != cell; };
  padded_ = padded_ || 2 * std::ranges::count_if(header->cells, is_padded) >= std::ssize(columns_);
  while (!columns_.empty() && columns_.back().empty()) columns_.pop_back();
  held_.erase(held_.begin(), header + 1);
}

void TableFile::check_columns() const {
  std::set<std::string_view> names;
  for (const std::string& name : columns_) {
    if (!is_utf8(name) || name.find('\0') != std::string::npos) {
      throw InputError(
          fmt::format("the column name {} is not UTF-8 text: name the file's --encoding", in_quotes(name)));
    }
    if (!name.empty() && !names.insert(name).second) {
      throw InputError(fmt::format("two columns are named {}. If the file has no header, give --columns",
                                   in_quotes(name)));
    }
  }
}

std::optional<std::size_t> TableFile::find_column(std::string_view name) const {
  auto found = std::ranges::find(columns_, name);
  if (found == columns_.end()) found = std::ranges::find(columns_, loosened(name), loosened);
  if (found == columns_.end()) return std::nullopt;
  return static_cast<std::size_t>(found - columns_.begin());
}

std::size_t TableFile::column(std::string_view name) const {
  if (const std::optional<std::size_t> found = find_column(name)) return *found;
  std::vector<std::string> shown;
  std::ranges::transform(columns_, std::back_inserter(shown), in_quotes);
  throw InputError(
      fmt::format("the file has no column {}. Its header reads {}. See --key, --columns and --separator",
                  in_quotes(name), fmt::join(shown, ", ")));
}

std::vector<std::string> TableFile::entries_for(std::size_t column,
                                                const std::vector<std::string>& list) const {
  std::vector<std::string> entries;
  for (const std::string& entry : list) {
    const std::size_t sign = entry.find('=');
    if (sign == std::string::npos || sign == 0 || this->column(entry.substr(0, sign)) == column) {
      entries.push_back(sign == std::string::npos ? entry : entry.substr(sign + 1));
    }
  }
  return entries;
}

const TableRow* TableFile::next() {
  const auto is_name = [](std::string_view cell, const std::string& name) { return trimmed(cell) == name; };
  const TableRow* row = next_before_footer();
  for (; row != nullptr && std::ranges::equal(row->cells, columns_, is_name); row = next_before_footer()) {
    if (notes_.size() < kMostNotes)
      notes_.push_back(fmt::format("Passed over line {}, which repeats the header", row->line));
  }
  return row;
}

const TableRow* TableFile::next_before_footer() {
  if (held_.empty() && footer_rows_ == 0) return reader_.next();
  hold(footer_rows_ + 1);
  if (held_.size() <= footer_rows_) return nullptr;
  given_ = std::move(held_.front());
  held_.pop_front();
  view_ = {given_.line, {given_.cells.begin(), given_.cells.end()}, given_.misquoted};
  return &view_;
}

void TableFile::check_shape(const TableRow& row) const {
  if (row.misquoted) throw InputError("a quote is out of place or never closed");
  if (row.cells.size() >= columns_.size() &&
      std::none_of(row.cells.begin() + std::ssize(columns_), row.cells.end(), is_filled)) {
    return;
  }
  throw InputError(fmt::format("the row that starts {} has {} cells, and the header has {}",
                               in_quotes(row.cells[0]), row.cells.size(), columns_.size()));
}

}  // namespace kestrel
