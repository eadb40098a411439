#include "import/column_profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <regex>

#include "record/text.h"
#include "table/plain_number.h"

namespace kestrel {
namespace {

constexpr std::int64_t kDigitsIn64Bits = 18;
/// More digits than this are a float's noise, far more often than they are data.
constexpr std::int64_t kLargestDraftedScale = 9;
constexpr std::size_t kLongestNumber = 64;

std::int64_t take_digits(std::string_view& text) {
  const auto count = std::ranges::find_if(text, [](char it) { return it < '0' || it > '9'; }) - text.begin();
  text.remove_prefix(static_cast<std::size_t>(count));
  return count;
}

/// The digits before and after the point. None for what is no number, or is a code such as 007.
std::optional<std::pair<std::int64_t, std::int64_t>> count_digits(std::string_view text) {
  if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
  const bool leading_zero = text.starts_with('0');
  const std::int64_t whole = take_digits(text);
  const bool has_point = text.starts_with('.');
  if (has_point) text.remove_prefix(1);
  const std::int64_t fraction = take_digits(text);
  if (whole + fraction == 0 || (leading_zero && whole > 1 && !has_point)) return std::nullopt;
  if (text.empty()) return std::pair(whole, fraction);
  // Without a point or a sign, 12345E10 is more likely a CUSIP.
  const bool has_sign = text.size() > 1 && (text[1] == '+' || text[1] == '-');
  if ((text[0] != 'e' && text[0] != 'E') || !(has_sign || has_point)) return std::nullopt;
  text.remove_prefix(has_sign && text[1] == '+' ? 2 : 1);
  std::int16_t exponent = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), exponent);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return std::pair(whole + exponent, fraction - exponent);
}

/// Nineteen digits from 2001 to 2064 in nanoseconds.
bool looks_like_nanoseconds(std::string_view cell) {
  return cell.size() == kDigitsIn64Bits + 1 && (cell[0] == '1' || cell[0] == '2') &&
         (take_digits(cell), cell.empty());
}

}  // namespace

ColumnProfile::ColumnProfile(std::string name, CellReader reader, std::optional<char> decimal_mark)
    : name_(std::move(name)), reader_(std::move(reader)), decimal_mark_(decimal_mark) {}

void ColumnProfile::add(const TableRow& row) {
  const std::string_view cell = trimmed(reader_.text(row));
  if (cell.empty()) return;
  if (!is_utf8(cell)) throw InputError(in_quotes(cell) + " is not UTF-8: name the file's --encoding");
  const bool is_time =
      times_ == filled_ &&
      ((looks_like_nanoseconds(cell) && !reader_.times().has_formats()) || reader_.times().read(cell));
  const bool is_number = cell.size() <= kLongestNumber && add_number(cell);
  ++filled_;
  times_ += is_time ? 1 : 0;
  numbers_ += is_number ? 1 : 0;
  longest_ = std::max(longest_, reader_.text(row).size());
  if (is_time || is_number || odd_line_ != 0) return;
  odd_cell_ = cell;
  odd_line_ = row.line;
}

bool ColumnProfile::add_number(std::string_view cell) {
  const auto digits =
      decimal_mark_ ? count_digits(plain_number(cell, *decimal_mark_).value_or("")) : count_digits(cell);
  if (!digits) return false;
  whole_digits_ = std::max(whole_digits_, digits->first);
  fraction_digits_ = std::max(fraction_digits_, digits->second);
  return true;
}

Field ColumnProfile::field(std::vector<std::string>& notes) const {
  if (filled_ > 0 && times_ == filled_)
    return {.name = name_, .type = FieldType::kTimestamp, .width = sizeof(std::int64_t)};
  if (filled_ > 0 && numbers_ == filled_ && whole_digits_ <= kDigitsIn64Bits) return number_field(notes);
  if (const std::string reason = doubt(); !reason.empty()) {
    notes.push_back(fmt::format("Drafted {} as text: {}", in_quotes(name_), reason));
  }
  return {.name = name_, .type = FieldType::kText, .width = static_cast<std::uint32_t>(longest_)};
}

Field ColumnProfile::number_field(std::vector<std::string>& notes) const {
  const std::int64_t scale =
      std::min({fraction_digits_, kLargestDraftedScale, kDigitsIn64Bits - whole_digits_});
  const bool rounds = scale < fraction_digits_;
  if (rounds) {
    notes.push_back(fmt::format("Drafted {} to round to {} decimals: the file has up to {}", in_quotes(name_),
                                scale, fraction_digits_));
  }
  return {name_, fraction_digits_ > 0 ? FieldType::kDecimal : FieldType::kInt,
          static_cast<std::uint8_t>(scale), rounds, sizeof(std::int64_t)};
}

std::string ColumnProfile::doubt() const {
  if (filled_ == 0) return "it has no values";
  if (odd_line_ == 0 || odd_cell_.size() > kLongestNumber) return {};
  const std::string cell = fmt::format("line {} has {}", odd_line_, in_quotes(odd_cell_));
  if (std::regex_search(odd_cell_, std::regex(R"(^\d{1,4}([-/. ])\w{1,9}\1\d{2,4}( |$))"))) {
    return cell + ". If that is a date, give its --date-format";
  }
  const bool has_digits = odd_cell_.find_first_of("0123456789") != std::string::npos;
  if (!has_digits)
    return 2 * (numbers_ + times_) > filled_ || times_ > 0
               ? cell + ". If that means no value, give it to --no-value"
               : "";
  if (odd_cell_.find_first_not_of("0123456789") == std::string::npos)
    return cell + ", whose leading zero a number would lose";
  if (!decimal_mark_ && (plain_number(odd_cell_, '.') || plain_number(odd_cell_, ','))) {
    return cell + ". If that is a number, name the --decimal-mark";
  }
  return 2 * numbers_ > filled_ ? cell + ", though most cells are numbers" : "";
}

}  // namespace kestrel
