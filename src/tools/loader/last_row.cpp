#include "tools/loader/last_row.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <cmath>

#include "base/csv/column_name.h"
#include "base/record/text.h"

namespace kestrel::loader {
namespace {

/// Fewer records show nothing that is usual in their file.
constexpr std::size_t kRecordsThatShowAHabit = 10;
/// A column of ratings or sectors has fewer.
constexpr std::size_t kTextsThatShowNames = 256;

bool is_written_as_label(const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  return text != nullptr && (text->starts_with('#') || text->starts_with('*') || text->ends_with(':'));
}

/// Whether no part of three letters is in both.
bool are_unrelated(const Value& live, const Value& given) {
  const std::string before = csv::folded_name(std::get<std::string>(live));
  const std::string after = csv::folded_name(std::get<std::string>(given));
  for (std::size_t at = 0; at + 3 <= before.size(); ++at) {
    if (after.find(std::string_view(before).substr(at, 3)) != std::string::npos) return false;
  }
  return true;
}

/// A count may take in the header and its own line.
bool counts_records(const std::string& cell, std::size_t records) {
  static const RE2 kCount(R"((\d+)(?:\.0+)?(?: \w+)?)");
  std::uint64_t count = 0;
  return RE2::FullMatch(cell, kCount, &count) && count >= records && count <= records + 2;
}

}  // namespace

LastRow::LastRow(const Schema& schema, const importer::FileRecords& file)
    : schema_(schema), file_(file), columns_(file.fields.size()) {
  for (std::size_t index = 0; index < file.records.size(); ++index) {
    if (file.records.line(index) > file.records.line(index_)) index_ = index;
  }
}

void LastRow::note_if_replaced(std::size_t index, const Row& row, const Row& live) {
  bool had_number = false;
  for (std::size_t at = 0; at < columns_.size(); ++at) {
    const auto* before = std::get_if<std::int64_t>(&live[at]);
    const auto* after = std::get_if<std::int64_t>(&row[file_.fields[at]]);
    if (before == nullptr || *before == 0) continue;
    had_number = true;
    if (after != nullptr && *after != 0 &&
        std::abs(std::log(std::abs(static_cast<double>(*after) / static_cast<double>(*before)))) < 1)
      return;
  }
  for (std::size_t at = 0; had_number && at < columns_.size(); ++at) {
    const Value& given = row[file_.fields[at]];
    if (std::holds_alternative<std::string>(live[at]) && has_value(given) && live[at] != given &&
        are_unrelated(live[at], given))
      columns_[at].replaced = index;
  }
}

void LastRow::add(std::size_t index, const std::optional<Row>& live) {
  const Row row = file_.records.row(index);
  if (live) note_if_replaced(index, row, *live);
  if (index == index_) {
    live_ = live;
    return;
  }
  for (std::size_t at = 0; at < columns_.size(); ++at) {
    Column& column = columns_[at];
    const Value& given = row[file_.fields[at]];
    column.filled += has_value(given) ? 1 : 0;
    column.changed += live && (*live)[at] != given ? 1 : 0;
    if (is_written_as_label(given)) {
      ++column.labels;
      if (live && has_value((*live)[at]) && !is_written_as_label((*live)[at])) column.new_label = index;
    }
    if (const auto* number = std::get_if<std::int64_t>(&given)) column.sum += static_cast<double>(*number);
    if (const auto* text = std::get_if<std::string>(&given);
        text != nullptr && column.texts.size() < kTextsThatShowNames)
      column.texts.insert(*text);
    if (given == column.latest) continue;
    column.latest = given;
    ++column.runs;
  }
}

bool LastRow::is_trailer() const {
  static const RE2 kLabel("(?i)trl|trailer|end|eof|count|totals?|sum|avg|average");
  const Row row = file_.records.row(index_);
  const std::size_t others = file_.records.size() - 1;
  std::size_t gaps = 0;
  std::size_t sums = 0;
  bool counts = false;
  bool renames = false;
  bool labels = false;
  for (std::size_t at = 0; at < columns_.size(); ++at) {
    const Column& column = columns_[at];
    const Value& given = row[file_.fields[at]];
    if (live_ && (*live_)[at] == given) continue;
    gaps += !has_value(given) && column.filled == others ? 1 : 0;
    const auto rows = static_cast<double>(others);
    const bool numbers_rows = std::abs(2 * column.sum - rows * rows) <= rows;
    counts = counts ||
             (!numbers_rows && counts_records(format_value(schema_.fields[file_.fields[at]], given), others));
    renames = renames || (live_ && has_value(given) && std::holds_alternative<std::string>((*live_)[at]) &&
                          2 * column.runs > others && 10 * column.changed < others);
    labels = labels || (is_written_as_label(given) && column.labels == 0);
    if (const auto* number = std::get_if<std::int64_t>(&given); number != nullptr && column.runs > 1) {
      const auto is_near = [&](double other) { return std::abs(static_cast<double>(*number) - other) < 1; };
      sums += std::abs(static_cast<double>(*number)) >= 100 &&
                      (is_near(column.sum) || is_near(column.sum / static_cast<double>(column.filled)))
                  ? 1
                  : 0;
    }
  }
  if (others > 1 && gaps + sums > 0 && RE2::FullMatch(std::string(file_.records.key(index_)), kLabel))
    return true;
  return others >= kRecordsThatShowAHabit &&
         (sums > 1 || (gaps > 0 && (counts || renames || sums > 0)) || (renames && labels));
}

void LastRow::check(const Checks& overruled) const {
  for (const Column& column : columns_) {
    std::optional<std::size_t> heading = column.labels > 1 ? std::nullopt : column.new_label;
    if (!heading && column.texts.size() >= std::min(kTextsThatShowNames, file_.records.size() / 2))
      heading = column.replaced;
    if (!heading || 10 * column.changed >= file_.records.size()) continue;
    object_unless(overruled, Check::kHeading, Objection::kRemark,
                  fmt::format("line {} may be a heading, and would overwrite {}. If it is right",
                              file_.records.line(*heading), in_quotes(file_.records.key(*heading))));
  }
  if (file_.records.size() == 0 || !is_trailer()) return;
  object_unless(overruled, Check::kTrailer, Objection::kRemark,
                fmt::format("the last record, {} on line {}, is so unlike the others and the feed's that it "
                            "may be a trailer or a remark. If it is right",
                            in_quotes(file_.records.key(index_)), file_.records.line(index_)));
}

}  // namespace kestrel::loader
