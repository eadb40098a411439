#include "tools/importer/table_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/csv/column_name.h"
#include "base/record/basics.h"
#include "base/record/text.h"

namespace kestrel::importer {
namespace {

constexpr std::size_t kMostColumns = 4096;
constexpr std::size_t kMostNotes = 20;
constexpr auto kKeyNames = std::to_array<std::string_view>({"symbol", "ticker", "isin", "key", "id", "code"});

std::string without_spaces(std::string name) {
  std::erase(name, ' ');
  return name;
}

std::string loosened(std::string_view name) { return without_spaces(csv::folded_name(name)); }
std::string undecorated(std::string_view name) { return without_spaces(csv::bare_name(name)); }

std::size_t count_known(const csv::StoredRow& row, const std::vector<std::string>& names) {
  std::set<std::string> present;
  for (const std::string& cell : row.cells) present.insert({loosened(cell), undecorated(cell)});
  return static_cast<std::size_t>(std::ranges::count_if(
      names, [&](const std::string& name) { return present.contains(loosened(name)); }));
}

/// The number of cells up to the last filled one.
std::size_t extent_of(const csv::TableRow& row) {
  return static_cast<std::size_t>(row.cells.rend() -
                                  std::find_if(row.cells.rbegin(), row.cells.rend(), csv::is_filled));
}

bool is_mark(const ImportOptions& options, std::string_view cell) {
  return std::ranges::any_of(options.no_value, [&](std::string_view entry) {
    return entry.substr(entry.find('=') + 1) == csv::trimmed(cell);
  });
}

std::string shown(const csv::TableRow& row) {
  const auto first = std::ranges::find_if(row.cells, csv::is_filled);
  return in_quotes(first == row.cells.end() ? "" : *first);
}

}  // namespace

std::string_view column_of_entry(std::string_view entry) {
  const std::size_t sign = entry.find('=');
  return sign == std::string::npos ? "" : entry.substr(0, sign);
}

TableFile::TableFile(csv::TextSource source, ImportOptions options,
                     const std::vector<std::string>& known_names)
    : options_(std::move(options)),
      reader_(
          options_.encoding.empty() ? std::move(source) : csv::decoded(std::move(source), options_.encoding),
          options_.separator),
      padded_(options_.trim),
      passed_over_(options_.key_columns.size() > 1 ? options_.key_joiner.value_or(":") : "") {
  hold(csv::kRowsSearchedForHeader);
  if (held_.empty() && options_.column_names.empty()) throw InputError("the file is empty");
  const csv::TableStart start = find_start(known_names);
  if (start.header) take_header(held_[*start.header]);
  if (start.first_row > (start.header ? 1 : 0))
    note(fmt::format("Passed over the rows above line {}",
                     held_[start.header.value_or(start.first_row)].line));
  const std::vector<csv::StoredRow> headings(
      held_.begin(), held_.begin() + static_cast<std::ptrdiff_t>(start.header.value_or(start.first_row)));
  held_.erase(held_.begin(), held_.begin() + static_cast<std::ptrdiff_t>(start.first_row));
  name_columns();
  const std::vector<std::string>& keys = options_.key_columns.empty() ? known_names : options_.key_columns;
  if (!keys.empty()) {
    key_ = find_column(keys.front());
  } else if (const auto called = csv::columns_called(columns_, kKeyNames); !called.empty()) {
    key_ = called.front();
  }
  ignored_.resize(columns_.size());
  for (const std::string& name : options_.ignored_columns) ignored_[column(name)] = true;
  body_ = csv::TableBody(has_header() ? header_ : options_.column_names);
  pass_units();
  body_ahead_ = body_;
  for (const csv::StoredRow& row : held_) {
    const csv::RowKind kind = classify(body_ahead_, row.view());
    if (kind == csv::RowKind::kOtherHeader) break;
    if (kind == csv::RowKind::kBody) remarks_.preview(row.view());
  }
  pass_headings(headings);
}

/// A few pairs such as "Account,12345" are titles even above a table of two columns.
void TableFile::pass_headings(const std::vector<csv::StoredRow>& headings) {
  constexpr std::size_t kMostPairs = 8;
  std::size_t alike = 0;
  for (const csv::StoredRow& heading : headings) {
    const csv::TableRow row = heading.view();
    passed_over_.add_heading(row);
    bool has_value = false;
    for (std::size_t column = 0; column < row.cells.size(); ++column)
      has_value = has_value || (body_ahead_.holds_values(column) && csv::is_value(row.cells[column]));
    const bool is_full = std::ranges::count_if(row.cells, csv::is_filled) == std::ssize(columns_);
    if (has_value && is_full && has_records_shape(row) && (columns_.size() > 2 || ++alike > kMostPairs))
      doubt_passing(row, "above the header");
  }
}

void TableFile::doubt_passing(const csv::TableRow& row, std::string_view place) const {
  if (options_.trusted) return;
  throw InputError(
      fmt::format("line {}, which starts {}, reads like a record and is {}. Mend the file, or give "
                  "--trust-file to leave it out",
                  row.line, shown(row), place));
}

void TableFile::hold(std::size_t rows) {
  while (held_.size() < rows) {
    const csv::TableRow* row = reader_.next();
    if (row == nullptr) return;
    if (row->cells.size() > kMostColumns) {
      throw InputError(fmt::format("line {} has more than {} columns", row->line, kMostColumns));
    }
    held_.push_back(csv::StoredRow::copy_of(*row));
  }
}

csv::TableStart TableFile::find_start(const std::vector<std::string>& known_names) const {
  const std::vector<csv::StoredRow> rows(held_.begin(), held_.end());
  const std::vector<std::string>& given = options_.column_names;
  if (given.empty())
    return csv::find_table(rows, [&](const csv::StoredRow& row) { return count_known(row, known_names); });
  // The names given replace the file's own, if it surely has any.
  const csv::TableStart start = csv::find_table(rows);
  if (!start.header) return {};
  const csv::StoredRow& header = rows[*start.header];
  const bool has_marks = std::ranges::any_of(options_.no_value, [&](const std::string& entry) {
    return std::ranges::count(header.cells, entry.substr(entry.find('=') + 1), csv::trimmed) > 0;
  });
  const bool is_sure = 2 * count_known(header, given) > given.size() ||
                       (!has_marks && csv::names_above_values(rows, *start.header) > 0);
  return is_sure ? start : csv::TableStart();
}

void TableFile::take_header(const csv::StoredRow& header) {
  if (header.misquoted)
    throw InputError(fmt::format("line {}: a quote in the header is out of place", header.line));
  for (const std::string& cell : header.cells) header_.emplace_back(csv::trimmed(cell));
  const auto is_padded = [](std::string_view cell) { return csv::trimmed(cell) != cell; };
  padded_ = padded_ || 2 * std::ranges::count_if(header.cells, is_padded) >= std::ssize(header_);
  while (!header_.empty() && header_.back().empty()) header_.pop_back();
  if (!options_.column_names.empty())
    note(fmt::format("Passed over line {}, the file's own header, which starts {}", header.line,
                     shown(header.view())));
}

/// A header's second line, such as "-,USD,shares", or a rule of dashes.
void TableFile::pass_units() {
  if (!has_header() || held_.empty() || options_.all_rows) return;
  std::vector<csv::StoredRow> rows(held_.begin(), held_.end());
  for (std::string& cell : rows[0].cells) {
    if (cell.find_first_not_of("-= ") == std::string::npos) cell.clear();
  }
  const std::string_view first = rows[0].cell(0);
  if (!first.empty() && !first.starts_with('(') && !first.starts_with('[')) return;
  if (std::ranges::any_of(rows[0].cells, csv::is_filled) && csv::names_above_values(rows, 0) == 0) return;
  for (std::size_t column = 0; column < header_.size() && options_.column_names.empty(); ++column) {
    if (!csv::contradicts_unit(header_[column], rows[0].cell(column))) continue;
    throw InputError(fmt::format(
        "line {} gives the column {} the unit {}. Mend the file, or name the columns with --columns",
        rows[0].line, in_quotes(header_[column]), in_quotes(rows[0].cell(column))));
  }
  note(fmt::format("Passed over line {}, which goes on with the header: {}", rows[0].line,
                   shown(held_[0].view())));
  passed_over_.add_heading(held_[0].view());
  held_.pop_front();
}

void TableFile::name_columns() {
  columns_ = options_.column_names.empty() ? header_ : options_.column_names;
  if (columns_.empty() && !held_.empty()) {
    columns_.resize(held_.front().cells.size());
    note(fmt::format("Line {} reads like a record, so the file has no header. --columns names the columns",
                     held_.front().line));
  }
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
  if (!renamed.empty())
    note(fmt::format("Numbered the columns whose names repeat: {}. --columns gives other names",
                     fmt::join(renamed, ", ")));
}

void TableFile::note(std::string text) {
  if (notes_.size() < kMostNotes) notes_.push_back(std::move(text));
  if (notes_.size() == kMostNotes) notes_.emplace_back("Any more rows that were passed over are not listed");
}

bool TableFile::fits_columns() const {
  return options_.column_names.empty() || held_.empty() ||
         std::ranges::any_of(held_, [&](const csv::StoredRow& row) { return has_width(row.view()); });
}

bool TableFile::is_unnamed(std::size_t column) const {
  const std::vector<std::string>& names = options_.column_names.empty() ? header_ : options_.column_names;
  return column < names.size() && names[column].empty();
}

bool TableFile::is_repeated(std::size_t column) const {
  return options_.column_names.empty() && has_header() && std::ranges::count(header_, header_[column]) > 1;
}

std::optional<std::size_t> TableFile::find_column(std::string_view name) const {
  const std::string loose = loosened(name);
  auto found = std::ranges::find(columns_, name);
  if (found == columns_.end()) found = std::ranges::find(columns_, loose, loosened);
  if (found == columns_.end() && std::ranges::count(columns_, loose, undecorated) == 1)
    found = std::ranges::find(columns_, loose, undecorated);
  if (found == columns_.end() || csv::differ_in_unit(name, *found)) return std::nullopt;
  return static_cast<std::size_t>(found - columns_.begin());
}

std::size_t TableFile::column(std::string_view name) const {
  if (const std::optional<std::size_t> found = find_column(name)) return *found;
  if (!has_header() && options_.column_names.empty())
    throw InputError(
        fmt::format("the file has no header, and so no column {}: give --columns", in_quotes(name)));
  std::vector<std::string> names;
  std::ranges::transform(columns_, std::back_inserter(names), in_quotes);
  throw InputError(
      fmt::format("the file has no column {}. Its header reads {}. See --key, --columns and --separator",
                  in_quotes(name), fmt::join(names, ", ")));
}

std::vector<std::string> TableFile::entries_for(std::size_t column,
                                                const std::vector<std::string>& list) const {
  std::vector<std::string> entries;
  for (const std::string& entry : list) {
    const std::string_view name = column_of_entry(entry);
    if (name.empty() || this->column(name) == column) entries.push_back(entry.substr(entry.find('=') + 1));
  }
  return entries;
}

const csv::TableRow* TableFile::next() {
  const csv::TableRow* row = next_record();
  if (row == nullptr) return nullptr;
  passed_over_.add_record();
  widest_ = std::max(widest_, extent_of(*row));
  return row;
}

const csv::TableRow* TableFile::next_record() {
  while (const csv::TableRow* row = next_before_footer()) {
    doubt_ = {};
    const csv::RowKind kind = classify(body_, *row);
    if (kind == csv::RowKind::kRepeatedHeader) {
      note(fmt::format("Passed over line {}, which repeats the header", row->line));
      continue;
    }
    if (options_.all_rows) return row;
    if (kind == csv::RowKind::kOtherHeader) {
      if (!ends_table(*row, false)) return row;
      pass_other_table(csv::StoredRow::copy_of(*row));
      return nullptr;
    }
    RowSense sense = remarks_.judge(*row);
    if (is_lone(*row)) {
      if ((sense != RowSense::kRecord || remarks_.is_title(*row)) && is_listed_key(*row)) return row;
      const csv::StoredRow* following = look_ahead(row);
      const bool may_be_title = sense != RowSense::kRecord || row->after_blank || row->cells.size() == 1;
      if (following != nullptr && may_be_title && starts_other_table(*following)) {
        passed_over_.add_other_table(*row);
        pass_other_table(csv::StoredRow(*following));
        return nullptr;
      }
      if (following != nullptr && sense != RowSense::kRemark && is_title(*row)) {
        passed_over_.add_remark(*row);
        note(fmt::format("Passed over line {}, which is a title: {}", row->line, shown(*row)));
        continue;
      }
      if (following == nullptr && sense == RowSense::kRecord && may_be_trailer(*row))
        sense = RowSense::kDoubtful;
    }
    if (sense == RowSense::kDoubtful) doubt_ = "a heading or a trailer";
    if (sense != RowSense::kRemark) return row;
    passed_over_.add_remark(*row);
    note(fmt::format("Passed over line {}, which is a remark or a total: {}", row->line, shown(*row)));
  }
  return nullptr;
}

bool TableFile::is_listed_key(const csv::TableRow& row) const {
  if (!options_.is_listed || !key_ || options_.key_columns.size() > 1 || columns_.size() == 1 ||
      !has_width(row))
    return false;
  const std::string_view cell = row.cells[*key_];
  return csv::is_filled(cell) && options_.is_listed(padded_ ? csv::trimmed(cell) : cell);
}

/// Null at the end. It moves `row`.
const csv::StoredRow* TableFile::look_ahead(const csv::TableRow*& row) {
  given_ = csv::StoredRow::copy_of(*row);
  view_ = given_.view();
  row = &view_;
  hold(1);
  return held_.empty() ? nullptr : &held_.front();
}

/// A row with one filled cell cannot be a record if the key is in another column. Otherwise the cell's style
/// decides.
bool TableFile::is_title(const csv::TableRow& row) {
  const bool lacks_key = key_ && (*key_ >= row.cells.size() || !csv::is_filled(row.cells[*key_]));
  const auto has_letter = [](std::string_view cell) {
    return std::ranges::any_of(cell, [](unsigned char byte) { return byte >= 'A'; });
  };
  const bool bare = row.cells.size() == 1 && columns_.size() > 1;
  const bool title = !row.misquoted && std::ranges::any_of(row.cells, has_letter) &&
                     (lacks_key || (bare && has_bare_titles_) || remarks_.is_title(row));
  has_bare_titles_ = has_bare_titles_ || (title && bare);
  return title;
}

bool TableFile::starts_other_table(const csv::StoredRow& below_title) {
  const csv::TableRow row = below_title.view();
  csv::TableBody body = body_;
  return classify(body, row) == csv::RowKind::kOtherHeader && ends_table(row, true);
}

/// It has the table's width, and no word in a column of numbers or dates but the key or a mark for no value.
bool TableFile::has_records_shape(const csv::TableRow& row) const {
  for (std::size_t column = 0; column < std::min(row.cells.size(), columns_.size()); ++column) {
    if (column == key_.value_or(0) || !body_ahead_.holds_values(column) || !csv::is_name(row.cells[column]))
      continue;
    if (!is_mark(options_, row.cells[column])) return false;
  }
  return has_width(row);
}

/// How many of the columns the row names. A key such as LOW may be spelled like one, and alone names none.
std::size_t TableFile::count_names(const csv::StoredRow& row) const {
  const std::size_t names = count_known(row, columns_);
  const std::size_t key = key_.value_or(0);
  const std::optional<std::size_t> named = names == 1 ? find_column(row.cell(key)) : std::nullopt;
  const bool has_marks = std::ranges::any_of(
      row.cells, [&](std::string_view cell) { return csv::is_filled(cell) && is_mark(options_, cell); });
  return named && (named != key || has_marks) && has_width(row.view()) ? 0 : names;
}

csv::RowKind TableFile::classify(csv::TableBody& body, const csv::TableRow& row) const {
  const csv::RowKind kind = body.classify(row);
  const bool is_record = kind == csv::RowKind::kOtherHeader && has_records_shape(row) &&
                         count_names(csv::StoredRow::copy_of(row)) == 0;
  return is_record ? csv::RowKind::kBody : kind;
}

/// Reads the rest of the file, in which no row may belong to the first table.
void TableFile::pass_other_table(const csv::StoredRow& header) {
  const std::size_t shared = count_names(header);
  const std::size_t extent = extent_of(header.view());
  // With fewer or more of the same columns, it is another section. With none of them, it may be a record.
  const bool is_section = shared == columns_.size() ||
                          std::cmp_equal(shared, std::ranges::count_if(header.cells, csv::is_filled));
  const bool may_be_record = shared == 0 && extent == widest_ && has_width(header.view());
  const std::string place =
      fmt::format("below what looks like another table's header, on line {}", header.line);
  bool heads_rows = false;
  passed_over_.add_other_table(header.view());
  while (const csv::TableRow* row = next_before_footer()) {
    passed_over_.add_other_table(*row);
    if (row->line == header.line || is_lone(*row) || is_label(csv::trimmed(row->cells[0]))) continue;
    const bool fits_other = !may_be_record && extent_of(*row) <= extent;
    if (is_section || (has_records_shape(*row) && !fits_other)) doubt_passing(*row, place);
    heads_rows = true;
  }
  if (may_be_record && !heads_rows)
    doubt_passing(header.view(), "the last of the table, with words for numbers");
}

/// Two stray quotes make one cell of the lines between them, with all of their separators.
bool TableFile::hides_rows(const csv::TableRow& row) const {
  const auto hides = [&](std::string_view cell, std::ptrdiff_t between_cells) {
    if (cell.find(separator()) == std::string::npos && between_cells > 0) return false;
    std::ptrdiff_t breaks = 0;
    bool has_whole_row = false;
    for (std::size_t start = cell.find_first_of("\r\n"); start != std::string::npos;) {
      const std::size_t end = cell.find_first_of("\r\n", start + 1);
      const std::string_view line = cell.substr(start + 1, end - start - 1);
      breaks += line.empty() ? 0 : 1;
      has_whole_row =
          has_whole_row || (between_cells > 1 && std::ranges::count(line, separator()) == between_cells);
      start = end;
    }
    return breaks > 0 && (has_whole_row || std::ranges::count(cell, separator()) == breaks * between_cells);
  };
  // Lines that end with separators have more cells than there are columns.
  return !options_.trusted && std::ranges::any_of(row.cells, [&](std::string_view cell) {
    return hides(cell, std::ssize(columns_) - 1) ||
           (row.cells.size() > columns_.size() && hides(cell, std::ssize(row.cells) - 1));
  });
}

bool TableFile::ends_table(const csv::TableRow& header, bool titled) {
  const std::size_t shared = count_names(csv::StoredRow::copy_of(header));
  if ((!titled && !header.after_blank) || shared == columns_.size()) {
    if (!titled && shared > 0) doubt_ = "another table's header";
    return false;
  }
  notes_.push_back(
      fmt::format("Passed over the rest of the file from line {}, where another table starts with {}",
                  header.line, shown(header)));
  return true;
}

const csv::TableRow* TableFile::next_before_footer() {
  const std::size_t footer_rows = options_.footer_rows.value_or(0);
  if (held_.empty() && footer_rows == 0) return reader_.next();
  hold(footer_rows + 1);
  if (held_.size() <= footer_rows) {
    check_footer();
    for (const csv::StoredRow& row : std::exchange(held_, {})) passed_over_.add_footer(row.view());
    return nullptr;
  }
  given_ = std::move(held_.front());
  held_.pop_front();
  view_ = given_.view();
  return &view_;
}

/// Another file had a footer. This one may not.
void TableFile::check_footer() {
  if (!options_.footer_is_remembered) return;
  const auto filled = [](const csv::StoredRow& row) {
    return std::ranges::count_if(row.cells, csv::is_filled);
  };
  for (const csv::StoredRow& row : held_) {
    const csv::TableRow cells = row.view();
    const bool is_record = has_width(cells) && 2 * filled(row) > filled(given_) && !is_label(row.cell(0)) &&
                           remarks_.judge(cells) == RowSense::kRecord;
    if (is_record) {
      throw InputError(
          fmt::format("line {} reads like a record, where the feed's files have a footer: give --footer-rows "
                      "with this file's number of them, or 0",
                      row.line));
    }
    note(fmt::format("Passed over line {}, the footer: {}", row.line, shown(cells)));
  }
}

bool TableFile::has_width(const csv::TableRow& row) const {
  return row.cells.size() >= columns_.size() &&
         std::none_of(row.cells.begin() + std::ssize(columns_), row.cells.end(), csv::is_filled);
}

void TableFile::check_row(const csv::TableRow& row) const {
  if (row.misquoted) throw InputError("a quote is out of place or never closed");
  if (hides_rows(row))
    throw InputError("a quoted cell holds what look like further rows. If it is one cell, give --trust-file");
  if (!has_width(row)) {
    throw InputError(fmt::format("the row that starts {} has {} cells, and the header has {}",
                                 in_quotes(row.cells[0]), row.cells.size(), columns_.size()));
  }
  if (!doubt_.empty())
    throw InputError(fmt::format("{} looks like {}. If it is a record, give --all-rows", shown(row), doubt_));
}

}  // namespace kestrel::importer
