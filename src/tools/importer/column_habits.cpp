#include "tools/importer/column_habits.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <regex>
#include <set>

#include "base/csv/header.h"
#include "tools/importer/remarks.h"
#include "tools/importer/units.h"

namespace kestrel::importer {
namespace {

constexpr std::size_t kRowsKept = 200;
/// Among fewer, a value is the sum or the mean by chance.
constexpr std::size_t kLeastRows = 5;
/// Among fewer, small numbers are so common that one equals the count by chance.
constexpr std::size_t kLeastCounted = 10;
/// A count may take in the header and the trailer.
constexpr std::int64_t kMostSurplus = 2;
/// In steps of the field's last digit. In a narrower column, a value equals the mean by chance.
constexpr double kLeastSpread = 200;
constexpr std::size_t kLongestStandIn = 40;
constexpr std::string_view kDigits = "0123456789";

bool is_digits(std::string_view text) { return text.find_first_not_of(kDigits) == std::string::npos; }

/// As in "000030", "30 records" or "Count=30".
std::optional<std::int64_t> count_in(std::string_view text) {
  if (!is_digits(text.substr(0, text.find(' '))) && !is_label(text)) return std::nullopt;
  text.remove_prefix(std::min(text.find_first_of(kDigits), text.size()));
  std::int64_t number = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), number).ec != std::errc()) return std::nullopt;
  return number;
}

}  // namespace

CellForm form_of(const Value& value) {
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr) return has_value(value) ? CellForm::kFigure : CellForm::kEmpty;
  const std::string_view cell = csv::trimmed(*text);
  if (cell.empty()) return CellForm::kEmpty;
  if (has_label_mark(cell) || cell.starts_with('#')) return CellForm::kMarked;
  return csv::is_value(cell) ? CellForm::kFigure : CellForm::kWords;
}

bool is_stand_in(const Value& value) {
  static const std::regex kStandIn(R"(-+|n/?a|null|none|#n/a.*|#[a-z]+[!?])", std::regex::icase);
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr) return false;
  const std::string_view cell = csv::trimmed(*text).substr(0, kLongestStandIn);
  return std::regex_match(cell.begin(), cell.end(), kStandIn);
}

ColumnHabits::ColumnHabits(const Field& field) : field_(field) {
  for (auto digits = field.scale; digits > 0; --digits) one_ *= 10;
}

void ColumnHabits::add(const Value& value) {
  ++rows_;
  ++forms_[static_cast<std::size_t>(form_of(value))];
  if (const auto* number = std::get_if<std::int64_t>(&value)) {
    const auto amount = static_cast<double>(*number);
    const bool is_first = count(CellForm::kFigure) == 1;
    least_ = is_first ? amount : std::min(least_, amount);
    most_ = is_first ? amount : std::max(most_, amount);
    sum_ += amount;
  } else if (const auto* text = std::get_if<std::string>(&value)) {
    codes_ += is_digits(*text) ? 1 : 0;
  }
  if (!has_value(value)) return;
  last_.push_back(value);
  if (last_.size() > kRowsKept) last_.pop_front();
}

bool ColumnHabits::is_usually_filled() const { return 4 * count(CellForm::kEmpty) <= rows_; }

bool ColumnHabits::tells_rows_apart() const {
  return field_.type == FieldType::kText && 4 * count(CellForm::kWords) >= 3 * rows_ &&
         2 * std::set(last_.begin(), last_.end()).size() > last_.size();
}

bool ColumnHabits::is_new(const Value& value) const { return std::ranges::count(last_, value) == 0; }

bool ColumnHabits::is_fraction(const Value& value) const {
  const auto* number = std::get_if<std::int64_t>(&value);
  return number != nullptr && *number % one_ != 0;
}

bool ColumnHabits::is_count(const Value& value, std::size_t records) const {
  const auto counts = [least = static_cast<std::int64_t>(records)](std::optional<std::int64_t> number) {
    return number && *number >= least && *number <= least + kMostSurplus;
  };
  if (!is_new(value)) return false;
  if (const auto* text = std::get_if<std::string>(&value))
    return 2 * codes_ < rows_ && counts(count_in(csv::trimmed(*text)));
  const auto* number = std::get_if<std::int64_t>(&value);
  if (number == nullptr || !has_unit(field_) || records < kLeastCounted) return false;
  if (*number % one_ != 0 || !counts(*number / one_)) return false;
  // A column may number the rows.
  return last_.empty() || last_.back() != Value(*number - one_);
}

bool ColumnHabits::is_summary(const Value& value) const {
  const auto* number = std::get_if<std::int64_t>(&value);
  const std::size_t figures = count(CellForm::kFigure);
  if (number == nullptr || !has_unit(field_) || figures < kLeastRows || !is_new(value)) return false;
  const auto amount = static_cast<double>(*number);
  const bool is_mean =
      most_ - least_ >= kLeastSpread && std::abs(amount - sum_ / static_cast<double>(figures)) < 1;
  return is_mean || (*number != 0 && amount == sum_);
}

}  // namespace kestrel::importer
