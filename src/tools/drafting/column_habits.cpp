#include "tools/drafting/column_habits.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/csv/column_name.h"
#include "base/csv/placeholder.h"
#include "base/record/text.h"
#include "tools/importer/record_maker.h"

namespace kestrel::drafting {
namespace {

constexpr std::size_t kFewValues = 256;
constexpr std::size_t kRowsToAValue = 4;
/// With fewer different last digits, prices may move in halves or quarters.
constexpr std::size_t kFreeDigits = 5;

}  // namespace

ColumnHabits::ColumnHabits(const importer::Source& source, std::size_t column, const Field* field,
                           bool doubts_mark)
    : reader_(source, column),
      field_(field),
      separator_(source.separator),
      width_(source.columns.size()),
      doubts_mark_(doubts_mark),
      decimal_mark_(source.decimal_mark.value_or('.')) {}

void ColumnHabits::add(const csv::TableRow& row) {
  const std::string_view cell = csv::trimmed(reader_.filled(row));
  if (std::ranges::any_of(cell, [](char it) { return it == '\n' || it == '\r'; })) {
    // Whole rows between two stray quotes are left for the reader to refuse.
    has_line_breaks_ =
        has_line_breaks_ || static_cast<std::size_t>(std::ranges::count(cell, separator_)) + 1 < width_;
  }
  if (cell.empty() || field_ == nullptr) return;
  ++filled_;
  words_ += static_cast<unsigned char>(cell.front()) >= 'A' ? 1 : 0;
  if (values_.size() <= kFewValues && !values_.contains(cell)) values_.emplace(cell);
  if (!is_textual(field_->type)) add_number(cell, row.line);
}

void ColumnHabits::add_number(std::string_view cell, std::uint64_t line) {
  const auto is_digit = [](char it) { return it >= '0' && it <= '9'; };
  if (doubts_mark_ && field_->type != FieldType::kTimestamp) marks_.add(cell, line);
  const std::string_view fraction = importer::fraction_of(cell, decimal_mark_);
  if (const std::size_t last = fraction.find_last_not_of('0'); last != std::string::npos) {
    ++endings_[last + 1].numbers;
    endings_[last + 1].last_digits.set(static_cast<std::size_t>(fraction[last] - '0'));
  }
  has_leading_zeros_ =
      has_leading_zeros_ || (field_->type == FieldType::kInt && importer::has_leading_zero(cell));
  if (is_digit(cell.front()) && std::ranges::all_of(cell, [](char it) { return it >= ',' && it <= '9'; }))
    return;
  if (csv::is_placeholder(cell)) {
    placeholders_.emplace(cell);
  } else if (field_->type != FieldType::kTimestamp) {
    if (sign_.empty()) sign_ = importer::currency_sign(cell);
    has_exponents_ = has_exponents_ || cell.find_first_of("eE") != std::string::npos;
  }
}

std::size_t ColumnHabits::usual_decimals() const {
  if (field_ == nullptr || field_->type != FieldType::kDecimal ||
      filled_ < importer::kNumbersThatShowDecimals)
    return 0;
  std::size_t numbers = 0;
  for (const auto& [decimals, ending] : endings_) {
    numbers += ending.numbers;
    if (2 * numbers > filled_ && ending.last_digits.count() >= kFreeDigits)
      return std::min<std::size_t>(decimals, field_->scale);
  }
  return 0;
}

void ColumnHabits::declare(importer::SourceColumn& column, Notes& notes) const {
  if (!sign_.empty()) column.sign = sign_;
  column.decimals = usual_decimals();
  column.exponents = column.exponents || has_exponents_;
  column.line_breaks = column.line_breaks || has_line_breaks_;
  if (has_leading_zeros_ && !column.leading_zeros) {
    column.leading_zeros = true;
    notes.push_back(
        fmt::format("Took the leading zeros in {} for padding. If it holds codes, they will lose them",
                    in_quotes(column.field)));
  }
  for (const std::string& mark : placeholders_) {
    column.no_value.push_back(mark);
    notes.push_back(fmt::format("Took {} in {} for no value", in_quotes(mark), in_quotes(column.field)));
  }
}

bool ColumnHabits::is_named_steady() const {
  static const RE2 kSteady(
      "(security |instrument |company )?name|isin|cusip|sedol|currency|ccy|(contract )?multiplier|contract "
      "size|"
      "(round |board )?lot( ?size)?|tick( ?size)?|strike( ?price)?");
  return filled_ > 0 && RE2::FullMatch(csv::bare_name(field_->name), kSteady);
}

bool ColumnHabits::looks_steady() const {
  if (filled_ == 0 || field_->type == FieldType::kTimestamp) return false;
  if (is_textual(field_->type)) return 2 * words_ > filled_;
  static const RE2 kDate(R"((19|20)\d{6}|\d{10,})");
  return values_.size() <= std::min(kFewValues, filled_ / kRowsToAValue) &&
         !RE2::FullMatch(*values_.rbegin(), kDate);
}

}  // namespace kestrel::drafting
