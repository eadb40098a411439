#include "tools/importer/table_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/basics.h"
#include "base/record/text.h"
#include "tools/importer/table_start.h"

namespace kestrel::importer {
namespace {

constexpr std::size_t kMostColumns = 4096;
constexpr std::size_t kMostNotes = 20;

/// The number of cells up to the last filled one.
std::size_t extent_of(const csv::TableRow& row) {
  return static_cast<std::size_t>(row.cells.rend() -
                                  std::find_if(row.cells.rbegin(), row.cells.rend(), csv::is_filled));
}

std::string shown(const csv::TableRow& row) {
  const auto first = std::ranges::find_if(row.cells, csv::is_filled);
  return in_quotes(first == row.cells.end() ? "" : *first);
}

csv::TextSource noting_end(csv::TextSource source, std::shared_ptr<bool> ends_open) {
  return [source = std::move(source), ends_open = std::move(ends_open), has_feeds = false]() mutable {
    const std::string_view piece = source();
    has_feeds = has_feeds || piece.find('\n') != std::string::npos;
    // Where lines end with a line feed, a carriage return is half a line break.
    if (!piece.empty()) *ends_open = piece.back() != '\n' && (piece.back() != '\r' || has_feeds);
    return piece;
  };
}

}  // namespace

TableFile::TableFile(csv::TextSource source, ImportOptions options,
                     const std::vector<std::string>& known_names)
    : options_(std::move(options)),
      reader_(noting_end(options_.encoding.empty() ? std::move(source)
                                                   : csv::decoded(std::move(source), options_.encoding),
                         ends_open_),
              options_.separator),
      padded_(options_.trim),
      passed_over_(options_.key_columns.size() > 1 ? options_.key_joiner.value_or(":") : "") {
  check_separator();
  hold(csv::kRowsSearchedForHeader);
  if (held_.empty() && options_.column_names.empty()) throw InputError("the file is empty");
  const std::vector<std::string>& keys = options_.key_columns.empty() ? known_names : options_.key_columns;
  const std::string key_name = keys.empty() ? "" : keys.front();
  const std::vector<csv::StoredRow> rows(held_.begin(), held_.end());
  const csv::TableStart start = find_start(rows, options_, known_names, key_name);
  if (start.header) take_header(rows[*start.header]);
  const std::span headings = std::span(rows).first(start.header.value_or(start.first_row));
  if (!headings.empty()) note(fmt::format("Passed over the rows above line {}", rows[headings.size()].line));
  held_.erase(held_.begin(), held_.begin() + static_cast<std::ptrdiff_t>(start.first_row));
  for (std::string& text : name_columns(start.header ? &rows[*start.header] : nullptr,
                                        held_.empty() ? nullptr : &held_.front(), options_, key_name))
    note(std::move(text));
  body_ = csv::TableBody(has_header() ? header() : options_.column_names);
  pass_units();
  most_cells_ = std::max({columns().size(), start.header ? rows[*start.header].cells.size() : 0,
                          usual_width(std::span(rows).subspan(start.first_row))});
  body_ahead_ = body_;
  for (const csv::StoredRow& row : held_) {
    const csv::RowKind kind = classify(body_ahead_, row.view());
    if (kind == csv::RowKind::kOtherHeader) break;
    if (kind == csv::RowKind::kBody) remarks_.preview(row.view());
  }
  pass_headings(headings);
}

void TableFile::check_separator() const {
  const std::optional<char> rival = reader_.rival_separator();
  if (!rival) return;
  const auto spelled = [](char it) { return it == '\t' ? std::string("tab") : std::string(1, it); };
  throw InputError(
      fmt::format("the rows can be split at '{0}' as well as at '{1}': give --separator '{0}' or "
                  "--separator '{1}'",
                  spelled(*rival), spelled(separator())));
}

/// A few pairs such as "Account,12345" are titles even above a table of two columns.
void TableFile::pass_headings(std::span<const csv::StoredRow> headings) {
  constexpr std::size_t kMostPairs = 8;
  std::size_t alike = 0;
  for (const csv::StoredRow& heading : headings) {
    const csv::TableRow row = heading.view();
    passed_over_.add_heading(row);
    bool has_value = false;
    for (std::size_t column = 0; column < row.cells.size(); ++column)
      has_value = has_value || (body_ahead_.holds_values(column) && csv::is_value(row.cells[column]));
    const bool is_full = std::ranges::count_if(row.cells, csv::is_filled) == std::ssize(columns());
    if (has_value && is_full && has_records_shape(row) && (columns().size() > 2 || ++alike > kMostPairs))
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

void TableFile::take_header(const csv::StoredRow& header) {
  if (header.misquoted)
    throw InputError(fmt::format("line {}: a quote in the header is out of place", header.line));
  header_line_ = header.line;
  const auto is_padded = [](std::string_view cell) { return csv::trimmed(cell) != cell; };
  padded_ = padded_ || 2 * std::ranges::count_if(header.cells, is_padded) >= std::ssize(header.cells);
  if (options_.column_names.empty()) return;
  passed_over_.add_cells(header.view());
  note(fmt::format("Passed over line {}, the file's own header, which starts {}", header.line,
                   shown(header.view())));
}

void TableFile::pass_units() {
  if (!has_header() || held_.empty() || options_.all_rows) return;
  if (!goes_on_with_header({held_.begin(), held_.end()}, key().value_or(0), options_)) return;
  units_ = std::move(held_.front());
  held_.pop_front();
  note(fmt::format("Passed over line {}, which goes on with the header: {}", units_.line,
                   shown(units_.view())));
  passed_over_.add_units(units_.view());
}

void TableFile::note(std::string text) {
  if (notes_.size() < kMostNotes) notes_.push_back(std::move(text));
  if (notes_.size() == kMostNotes) notes_.emplace_back("Any more rows that were passed over are not listed");
}

bool TableFile::fits_columns() const {
  return options_.column_names.empty() || held_.empty() ||
         std::ranges::any_of(held_, [&](const csv::StoredRow& row) { return has_width(row.view()); });
}

const csv::TableRow* TableFile::next() {
  const csv::TableRow* row = next_record();
  if (row == nullptr) return nullptr;
  passed_over_.add_record();
  for (std::size_t column = 0; column < std::min(row->cells.size(), columns().size()); ++column) {
    if (ignores(column)) passed_over_.add_ignored(column, row->cells[column]);
  }
  widest_ = std::max(widest_, extent_of(*row));
  return row;
}

const csv::TableRow* TableFile::next_record() {
  while (const csv::TableRow* row = next_before_footer()) {
    doubt_ = {};
    const csv::RowKind kind = classify(body_, *row);
    if (kind == csv::RowKind::kRepeatedHeader) {
      note(fmt::format("Passed over line {}, which repeats the header", row->line));
      other_header_.reset();
      const csv::StoredRow* following = look_ahead(row);
      if (following == nullptr || following->cells == given_.cells) passed_over_.add_other_table(*row, true);
      continue;
    }
    if (options_.all_rows) {
      // No record is made of the names of all the columns.
      if (kind == csv::RowKind::kOtherHeader &&
          count_names(csv::StoredRow::copy_of(*row)) == columns().size())
        other_header_ = row->line;
      return row;
    }
    if (kind == csv::RowKind::kOtherHeader) {
      if (!ends_table(*row, false)) return row;
      pass_other_table(csv::StoredRow::copy_of(*row));
      return nullptr;
    }
    if (options_.kept_lines.contains(row->line)) {
      remarks_.add_record();
      return row;
    }
    RowSense sense = judge(*row);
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

/// A row with several filled cells is passed over only if it cannot well be a record.
RowSense TableFile::judge(const csv::TableRow& row) {
  RowSense sense = remarks_.judge(row);
  if (sense == RowSense::kRecord || is_lone(row) || !has_width(row)) return sense;
  // After a label, as in "Benchmark:,SPY", a listed key proves nothing.
  const std::size_t key_column = key().value_or(0);
  if (std::ranges::none_of(std::span(row.cells).first(key_column), csv::is_filled) && is_listed_key(row)) {
    // A trailer's label may be somebody's key too.
    sense = remarks_.counts_records(row) ? RowSense::kDoubtful : RowSense::kRecord;
  } else if (sense == RowSense::kRemark && has_records_shape(row)) {
    sense = remarks_.judge_by_key(row, key_column);
    if (has_own_name(row, key_column) && passed_over_.surroundings().totals_nothing(row))
      sense = RowSense::kDoubtful;
  }
  if (sense == RowSense::kRecord) remarks_.add_record();
  return sense;
}

bool TableFile::is_listed_key(const csv::TableRow& row) const {
  if (!options_.is_listed || !key() || options_.key_columns.size() > 1 || columns().size() == 1 ||
      !has_width(row))
    return false;
  const std::string_view cell = row.cells[*key()];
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
  const bool lacks_key = key() && (*key() >= row.cells.size() || !csv::is_filled(row.cells[*key()]));
  const auto has_letter = [](std::string_view cell) {
    return std::ranges::any_of(cell, [](unsigned char byte) { return byte >= 'A'; });
  };
  const bool bare = row.cells.size() == 1 && columns().size() > 1;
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
  for (std::size_t column = 0; column < std::min(row.cells.size(), columns().size()); ++column) {
    if (column == key().value_or(0) || !body_ahead_.holds_values(column) || !csv::is_name(row.cells[column]))
      continue;
    if (!is_mark(options_, row.cells[column])) return false;
  }
  return has_width(row);
}

/// How many of the columns the row names. A key such as LOW may be spelled like one, and alone names none.
std::size_t TableFile::count_names(const csv::StoredRow& row) const {
  const std::size_t names = count_known(row, columns());
  const std::size_t key_column = key().value_or(0);
  const std::optional<std::size_t> named = names == 1 ? find_column(row.cell(key_column)) : std::nullopt;
  const bool has_marks = std::ranges::any_of(
      row.cells, [&](std::string_view cell) { return csv::is_filled(cell) && is_mark(options_, cell); });
  return named && (named != key_column || has_marks) && has_width(row.view()) ? 0 : names;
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
  const bool is_section = shared == columns().size() ||
                          std::cmp_equal(shared, std::ranges::count_if(header.cells, csv::is_filled));
  const bool may_be_record = shared == 0 && extent == widest_ && has_width(header.view());
  const std::string place =
      fmt::format("below what looks like another table's header, on line {}", header.line);
  bool heads_rows = false;
  passed_over_.add_other_table(header.view(), true);
  while (const csv::TableRow* row = next_before_footer()) {
    if (row->line == header.line) continue;
    passed_over_.add_other_table(*row);
    if (is_lone(*row) || is_label(csv::trimmed(row->cells[0]))) continue;
    const bool fits_other = !may_be_record && extent_of(*row) <= extent;
    if (is_section || (has_records_shape(*row) && !fits_other)) doubt_passing(*row, place);
    heads_rows = true;
  }
  if (may_be_record && !heads_rows)
    doubt_passing(header.view(), "the last of the table, with words for numbers");
}

bool TableFile::ends_table(const csv::TableRow& header, bool titled) {
  const std::size_t shared = count_names(csv::StoredRow::copy_of(header));
  if ((!titled && !header.after_blank) || shared == columns().size()) {
    if (!titled && (shared > 0 || std::ranges::any_of(header.cells, csv::is_key_name))) {
      doubt_ = "another table's header";
      other_header_ = header.line;
    }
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
    const bool counts_rows =
        std::ranges::count(row.cells, std::to_string(passed_over_.records()), csv::trimmed) > 0;
    const bool has_values =
        (!counts_rows || filled(row) > 2) &&
        (2 * filled(row) > filled(given_) || (filled(row) > 1 && !counts_rows && has_records_shape(cells)));
    const bool is_record =
        is_listed_key(cells) || (has_width(cells) && has_values && !is_label(row.cell(0)) &&
                                 remarks_.judge(cells) == RowSense::kRecord);
    if (is_record) {
      throw InputError(
          fmt::format("line {} reads like a record, where the feed's files have a footer: give --footer-rows "
                      "with this file's number of them, or 0",
                      row.line));
    }
    note(fmt::format("Passed over line {}, the footer: {}", row.line, shown(cells)));
  }
}

void TableFile::check_row(const csv::TableRow& row) {
  if (row.misquoted) throw InputError("a quote is out of place or never closed");
  if (!options_.trusted && has_zero_byte(row))
    throw InputError(
        "it has a zero byte, as a file has that was not written to its end. If it is text, give "
        "--trust-file");
  if (!options_.trusted && hides_rows(row, separator(), columns().size()))
    throw InputError("a quoted cell holds what look like further rows. If it is one cell, give --trust-file");
  if (other_header_ && doubt_.empty()) {
    throw InputError(fmt::format(
        "the header on line {} has other columns than the first, or another order: load each table by itself",
        *other_header_));
  }
  if (!has_width(row)) {
    throw InputError(fmt::format("the row that starts {} has {} cells, and the header has {}",
                                 in_quotes(row.cells[0]), row.cells.size(), columns().size()));
  }
  const bool is_split = row.cells.size() > columns().size() && separator() == ',' && has_split_number(row);
  if (((row.cells.size() > most_cells_ && may_be_split(row)) || is_split) && !is_lone(row) &&
      !options_.trusted) {
    throw InputError(
        fmt::format("the row that starts {} has more cells than the {}, so a separator in a value may "
                    "have shifted them. If not, give --trust-file",
                    in_quotes(row.cells[0]), is_split ? "header" : "others"));
  }
  if (!doubt_.empty()) {
    const std::string option = other_header_ ? "--all-rows" : fmt::format("--keep-line {}", row.line);
    throw InputError(fmt::format("{} looks like {}. If it is a record, give {}", shown(row), doubt_, option));
  }
  row_ends_.add(row);
  if (is_lone(row)) return;
  Width& width = widths_.try_emplace(row.cells.size(), Width{row.line}).first->second;
  width.may_be_split = width.may_be_split || (row.cells.size() > columns().size() && may_be_split(row));
  width.lacks_last = width.lacks_last || !csv::is_filled(row.cells[columns().size() - 1]);
}

bool TableFile::has_spare_cells() const {
  return !widths_.empty() && widths_.rbegin()->first > columns().size();
}

void TableFile::check_end() {
  if (*ends_open_) passed_over_.end_open();
  if (options_.trusted) return;
  if (const auto line = row_ends_.short_last(); line && passed_over_.surroundings().ends_open()) {
    throw InputError(fmt::format(
        "line {} has no line break, and ends sooner than the others, so the file may be cut short. If it is "
        "whole, give --trust-file",
        *line));
  }
  if (const std::optional<std::string> sign = passed_over_.sign_of_a_cut())
    throw InputError(*sign + ", so the file may be cut short. If it is whole, give --trust-file");
  // The rows that were shifted may be the most.
  if (widths_.size() < 2) return;
  const auto is_split = [](const auto& width) { return width.second.may_be_split; };
  // A shift pushes an empty last cell beyond the columns.
  if (!widths_.begin()->second.lacks_last &&
      std::none_of(std::next(widths_.begin()), widths_.end(), is_split))
    return;
  throw InputError(
      fmt::format("line {} has more cells than line {}, so a separator in a value may have shifted them. If "
                  "not, give --trust-file",
                  widths_.rbegin()->second.first_line, widths_.begin()->second.first_line));
}

}  // namespace kestrel::importer
