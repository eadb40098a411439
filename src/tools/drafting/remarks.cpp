#include "tools/drafting/remarks.h"

#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "tools/drafting/header.h"
#include "tools/importer/number_cell.h"

namespace kestrel::drafting {
namespace {

bool has_small_letter(std::string_view cell) {
  return std::ranges::any_of(cell, [](char it) { return it >= 'a' && it <= 'z'; });
}

bool has_space(std::string_view cell) { return cell.find(' ') != std::string::npos; }

bool is_label(std::string_view cell) {
  static const RE2 kLabel(
      R"((?i)#.*|.*:( .*)?|(grand |sub)?(totals?|sum|summe|gesamt|average|end|eof|trailer|trl|records?|rows|count)( .*)?)");
  return RE2::FullMatch(std::string(cell), kLabel);
}

std::optional<double> number_in(std::string_view cell) {
  std::optional<std::string> plain = importer::plain_amount(cell, '.');
  if (!plain) plain = importer::plain_amount(cell, ',');
  return plain ? std::optional(std::strtod(plain->c_str(), nullptr)) : std::nullopt;
}

/// Whether its number is about the sum, the mean, the least or the greatest of those above it.
bool sums_up(const csv::StoredRow& last, std::span<const csv::StoredRow> rows, std::size_t column) {
  const std::optional<double> own = number_in(last.cell(column));
  std::vector<double> above;
  for (const csv::StoredRow& row : rows) {
    if (const auto number = number_in(row.cell(column)); number && row.line < last.line)
      above.push_back(*number);
  }
  if (!own || above.size() < 2) return false;
  const double sum = std::reduce(above.begin(), above.end());
  return std::ranges::any_of(
      std::array{sum, sum / static_cast<double>(above.size()), std::ranges::min(above),
                 std::ranges::max(above)},
      [&](double summary) { return std::abs(summary - *own) <= 0.005 * std::abs(summary); });
}

}  // namespace

bool tells_of_short_file(const std::string& line, std::uint64_t records) {
  static const RE2 kError(R"((?i)(error|fatal|exception)[:!].*|<(html|!doctype).*|.*limit exceeded.*)");
  static const RE2 kPart(
      R"((?i)(?:page|showing|displaying|results|rows|records|items)(?: \pL+)?:? (?:\d+ ?(?:to|-|–) ?)?(\d+) ?(?:of|/) ?(\d+)(?: \pL+)*\.?)");
  static const RE2 kCountLast(
      R"((?i)(?:total |number of )?(?:record|row)s?(?: count| in file)?[:=, ]+(\d+))");
  static const RE2 kCountFirst(R"((?i)\(?(\d+) (?:records|rows)(?: affected.*)?\)?)");
  std::string plain = line;
  RE2::GlobalReplace(&plain, R"((\d), ?(\d{3}))", R"(\1\2)");
  std::uint64_t shown = 0;
  std::uint64_t all = 0;
  if (RE2::FullMatch(plain, kPart, &shown, &all)) return shown < all;
  if (RE2::FullMatch(plain, kCountLast, &all) || RE2::FullMatch(plain, kCountFirst, &all))
    return all > records;
  return RE2::FullMatch(plain, kError);
}

RemarkJudge::RemarkJudge(std::span<const csv::StoredRow> sample, std::size_t width, std::size_t key)
    : sample_(sample), key_(key) {
  std::vector<const csv::StoredRow*> full;
  for (const csv::StoredRow& row : sample) {
    if (row.after_blank && full.size() > 1) break;  // Another table may follow.
    if (row.cells.size() >= width && std::ranges::count_if(row.cells, csv::is_filled) > 1)
      full.push_back(&row);
  }
  for (std::size_t column = 0; column < width; ++column) {
    const auto most = [&](bool (*has)(std::string_view)) {
      return 2 * std::ranges::count_if(full, [&](const auto* row) { return has(row->cell(column)); }) >
             std::ssize(full);
    };
    habits_.push_back({most(csv::is_filled), most(has_small_letter), most(has_space), most(is_value)});
  }
}

bool RemarkJudge::has_width(const csv::StoredRow& row) const {
  return !row.misquoted && row.cells.size() >= habits_.size() &&
         std::ranges::none_of(std::span(row.cells).subspan(habits_.size()), csv::is_filled);
}

bool RemarkJudge::is_unlike_column(std::string_view cell, std::size_t column) const {
  const Habits& habits = habits_[column];
  // A small letter within a code, as in ABRpA, makes no word.
  static const RE2 kWord(R"(\p{Ll}{2}|\p{Ll}$)");
  return (!habits.has_small_letters && RE2::PartialMatch(std::string(cell), kWord)) ||
         (!habits.has_spaces && has_space(cell));
}

bool RemarkJudge::is_title(const csv::TableRow& row) const {
  const auto first = std::ranges::find_if(row.cells, csv::is_filled);
  if (row.misquoted || habits_.size() < 2 || std::any_of(first + 1, row.cells.end(), csv::is_filled))
    return false;
  const std::string_view cell = csv::trimmed(*first);
  if (first != row.cells.begin() + static_cast<std::ptrdiff_t>(std::min(key_, row.cells.size())))
    return habits_[key_].is_filled;
  const bool is_short = row.cells.size() < habits_.size();
  const bool is_word = std::ranges::none_of(cell, [](char it) { return it >= '0' && it <= '9'; });
  return is_unlike_column(cell, key_) || cell.starts_with("# ") || (is_short && is_word && has_space(cell));
}

bool RemarkJudge::is_units(const csv::StoredRow& row) const {
  const std::string_view key = row.cell(key_);
  return habits_[key_].is_filled && key.find_first_not_of("-=") == std::string::npos &&
         std::ranges::none_of(row.cells, is_value);
}

bool RemarkJudge::is_trailer(const csv::StoredRow& row, std::uint64_t records) const {
  if (row.cell(key_).empty() && habits_[key_].is_filled) return true;
  bool has_gap = !has_width(row);
  for (std::size_t column = 0; column < habits_.size(); ++column)
    has_gap = has_gap || (habits_[column].is_filled && row.cell(column).empty());
  const bool has_count = std::ranges::count(row.cells, std::to_string(records), csv::trimmed) > 0;
  // END is a ticker beside a name, and "Total SA" a name among names.
  const std::string_view first = row.cell(0);
  const bool is_named =
      reads_like_record(row) && std::ranges::any_of(std::span(row.cells).subspan(1), is_name);
  const bool may_be_real =
      is_named || (has_space(first) && first.find(':') == std::string::npos && has_width(row));
  if (is_label(first) && (is_unlike_column(first, 0) || (!may_be_real && (has_gap || has_count))))
    return true;
  // A record that was cut short must stay a bad row.
  return has_gap && is_unlike_column(row.cell(key_), key_) &&
         (!has_width(row) || !reads_like_record(row) || is_title(row.view()));
}

bool RemarkJudge::may_be_summary(const csv::StoredRow& row) const {
  static const RE2 kLabel(
      "(?i)(grand|sub)?[ "
      "_-]?totals?|summe|gesamt|average|mean|median|minimum|maximum|count|(sum|avg|min|max)");
  std::string ticker;
  if (!RE2::FullMatch(std::string(row.cell(key_)), kLabel, nullptr, &ticker)) return false;
  if (ticker.empty() || row.line > sample_.back().line) return true;
  for (std::size_t column = 0; column < habits_.size(); ++column) {
    if (sums_up(row, sample_, column)) return true;
  }
  return false;
}

bool RemarkJudge::reads_like_record(const csv::StoredRow& row) const {
  if (!has_width(row) || row.cell(key_).empty()) return false;
  for (std::size_t column = 0; column < habits_.size(); ++column) {
    if (column != key_ && habits_[column].is_value && is_name(row.cell(column))) return false;
  }
  return true;
}

}  // namespace kestrel::drafting
