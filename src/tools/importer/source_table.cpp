#include "tools/importer/source_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/csv/column_name.h"
#include "base/record/text.h"
#include "tools/importer/exports.h"

namespace kestrel::importer {
namespace {

constexpr std::string_view kUsualSeparators = ",;\t|";

/// The first column in which a row is not the source's header.
std::optional<std::size_t> header_difference(const Source& source, const csv::TableRow& row) {
  for (std::size_t at = 0; at < std::max(source.columns.size(), row.cells.size()); ++at) {
    const std::string_view cell = at < row.cells.size() ? row.cells[at] : "";
    if (!csv::same_header(cell,
                          at < source.columns.size() ? std::string_view(source.columns[at].header) : ""))
      return at;
  }
  return std::nullopt;
}

void check_declared_line(const csv::StoredRow& row, const std::string& declared, std::string_view place,
                         std::optional<std::uint64_t> records) {
  const csv::LinePattern pattern(declared);
  const std::string line = csv::line_text(row.cells);
  if (pattern.matches(line, records)) return;
  if (records && pattern.matches(line)) {
    throw InputError(fmt::format("line {} says {}, and the file has {} records, so it is not whole", row.line,
                                 in_quotes(line), *records));
  }
  throw Misfit(fmt::format("line {} is {}, where the source has {} {} its table", row.line, in_quotes(line),
                           in_quotes(declared), place));
}

}  // namespace

SourceTable::SourceTable(const InputFile& file, const Source& source, std::optional<char> separator)
    : source_(source) {
  for (const std::string& line : source.between) between_.emplace_back(line);
  // If none fits, the difference is that under the separator which fits the furthest.
  std::exception_ptr difference;
  std::size_t furthest = 0;
  for (const char tried :
       separator ? std::string{*separator} : source.separator + std::string(kUsualSeparators)) {
    try {
      open(file, tried);
      return;
    } catch (const InputError&) {
      if (!difference || fitted_ > furthest) difference = std::current_exception();
      furthest = std::max(furthest, fitted_);
    }
  }
  std::rethrow_exception(difference);
}

void SourceTable::open(const InputFile& file, char separator) {
  const auto watched = [this, text = file.text(source_.encoding)] {
    const std::string_view piece = text();
    const std::size_t last_break = piece.find_last_of("\r\n");
    if (last_break != std::string::npos) has_unended_text_ = false;
    has_unended_text_ = has_unended_text_ || csv::is_filled(piece.substr(last_break + 1));
    return piece;
  };
  fitted_ = 0;
  rows_ = std::make_unique<csv::RowReader>(watched, separator, is_source_of_export(source_));
  above_.clear();
  ahead_.clear();
  for (const std::string& declared : source_.above) {
    const csv::TableRow* row = rows_->next();
    if (row == nullptr) throw Misfit(fmt::format("it ends before the line {}", in_quotes(declared)));
    check_declared_line(above_.emplace_back(csv::StoredRow::copy_of(*row)), declared, "above", std::nullopt);
    ++fitted_;
  }
  const csv::TableRow* row = rows_->next();
  if (source_.has_header) return check_header(row);
  while (row != nullptr && is_between(*row)) row = rows_->next();
  if (row == nullptr) return;
  const std::size_t width = source_.columns.size();
  if (row->cells.size() < width || std::ranges::any_of(std::span(row->cells).subspan(width), csv::is_filled))
    throw Misfit(fmt::format("line {} has {} cells, and the source has {} columns", row->line,
                             row->cells.size(), width));
  ahead_.push_back(csv::StoredRow::copy_of(*row));
}

void SourceTable::check_header(const csv::TableRow* row) {
  if (row == nullptr) throw Misfit("it has no header");
  header_width_ = row->cells.size();
  is_padded_ = row->cells.size() > 1 && (row->cells[1].starts_with(' ') || row->cells[0].ends_with(' '));
  const std::optional<std::size_t> at = header_difference(source_, *row);
  if (!at) return;
  fitted_ += *at;
  const auto or_nothing = [](std::string_view cell) { return cell.empty() ? "nothing" : in_quotes(cell); };
  throw Misfit(fmt::format("line {} has {} in column {}, where the source's header has {}", row->line,
                           or_nothing(*at < row->cells.size() ? csv::trimmed(row->cells[*at]) : ""), *at + 1,
                           or_nothing(*at < source_.columns.size() ? source_.columns[*at].header : "")));
}

bool SourceTable::is_between(const csv::TableRow& row) {
  if (source_.has_header && !header_difference(source_, row)) return true;
  if (between_.empty()) return false;
  const std::string line = csv::line_text(row.cells);
  if (std::ranges::none_of(between_, [&](const csv::LinePattern& it) { return it.matches(line); }))
    return false;
  lines_between_.insert(line);
  return true;
}

const csv::TableRow* SourceTable::next_above_footer() {
  if (source_.below.empty() && ahead_.empty()) return rows_->next();
  while (ahead_.size() <= source_.below.size()) {
    const csv::TableRow* row = rows_->next();
    if (row == nullptr) return nullptr;
    ahead_.push_back(csv::StoredRow::copy_of(*row));
  }
  given_ = std::move(ahead_.front());
  ahead_.pop_front();
  given_view_ = given_.view();
  return &given_view_;
}

const csv::TableRow* SourceTable::next() {
  const csv::TableRow* row = next_above_footer();
  while (row != nullptr && is_between(*row)) row = next_above_footer();
  records_ += row == nullptr ? 0 : 1;
  return row;
}

std::vector<csv::StoredRow> SourceTable::rows_around() const {
  std::vector<csv::StoredRow> rows = above_;
  rows.insert(rows.end(), ahead_.begin(), ahead_.end());
  return rows;
}

void SourceTable::finish() const {
  if (ahead_.size() < source_.below.size())
    throw Misfit(fmt::format("it lacks the line {} below its table", in_quotes(source_.below.front())));
  // From the end, where a file that was cut short differs first.
  for (std::size_t at = ahead_.size(); at-- > 0;)
    check_declared_line(ahead_[at], source_.below[at], "below", records_);
  for (std::size_t at = 0; at < above_.size(); ++at)
    check_declared_line(above_[at], source_.above[at], "above", records_);
}

}  // namespace kestrel::importer
