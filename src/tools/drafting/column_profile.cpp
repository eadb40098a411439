#include "tools/drafting/column_profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/csv/placeholder.h"
#include "base/record/text.h"

namespace kestrel::drafting {
namespace {

using importer::plain_amount;

constexpr std::size_t kLongestNumber = 64;
constexpr std::size_t kMostPlaceholders = 8;
constexpr std::string_view kDigits = "0123456789";

/// Nineteen digits from 2001 to 2064 in nanoseconds.
bool looks_like_nanoseconds(std::string_view cell) {
  return cell.size() == 19 && (cell[0] == '1' || cell[0] == '2') &&
         cell.find_first_not_of(kDigits) == std::string::npos;
}

bool is_letter(char character) { return (character | ' ') >= 'a' && (character | ' ') <= 'z'; }

/// Such as 12.5%, 1.2M, USD 5, 99 1/2 or 1 Feb 2024, and not a code such as US0378331005.
bool is_figure(std::string_view cell) {
  const auto first = static_cast<std::size_t>(
      std::ranges::find_if(cell, [](char it) { return it >= '0' && it <= '9'; }) - cell.begin());
  if (first == cell.size() || cell.size() > kLongestNumber) return false;
  const bool follows_letter = first > 0 && is_letter(cell[first - 1]);
  if (follows_letter && std::ranges::none_of(cell, [](char it) { return it == '.' || it == ','; }))
    return false;
  const std::size_t last_space = cell.rfind(' ');
  const bool ends_in_unit = last_space != std::string::npos && last_space > first;
  return std::ranges::count_if(ends_in_unit && first < 2 ? cell.substr(0, last_space) : cell, is_letter) <= 3;
}

bool looks_like_date(const CellAt& cell) {
  const std::regex date(R"(^(\d{1,4}([-/. ])\w{1,9}\2\d{2,4}( |$)|([A-Za-z]{3,9},? ){1,2}\d\d?,? \d{4}))");
  return cell.text.size() <= kLongestNumber && !plain_amount(cell.text, ',') &&
         std::regex_search(cell.text, date);
}

bool is_amount(const CellAt& cell) { return plain_amount(cell.text, '.') || plain_amount(cell.text, ','); }

std::string advice_for(const CellAt& cell) {
  const auto has = [&](char character) { return cell.text.find(character) != std::string::npos; };
  if (looks_like_date(cell)) return ". If that is a date, give its --date-format";
  if (cell.text.find_first_of(kDigits) == std::string::npos)
    return ". If that means no value, give it to --no-value";
  if (cell.text.find_first_not_of(kDigits) == std::string::npos)
    return ", whose leading zero a number would lose";
  if (has('%')) return ", a percentage. To have a number, save the column without the sign";
  if (is_amount(cell) && !has('\'')) return ", and no one --decimal-mark reads every cell as a number";
  return ". To have a number, save the column as plain decimals, without units, fractions or ticks";
}

}  // namespace

ColumnProfile::ColumnProfile(const importer::Source& source, std::size_t column, std::string name)
    : name_(std::move(name)), reader_(source, column), apostrophe_thousands_(source.apostrophe_thousands) {}

void ColumnProfile::add(const csv::TableRow& row) {
  const std::string_view cell = csv::trimmed(reader_.filled(row));
  if (cell.empty()) return;
  if (!is_utf8(cell)) throw InputError(in_quotes(cell) + " is not UTF-8: name the file's --encoding");
  longest_ = std::max(longest_, reader_.filled(row).size());
  const bool is_plain = cell.size() <= kLongestNumber && is_plain_number(cell);
  const bool may_be_typed = times_ == filled_ || with_point_.holds() || with_comma_.holds();
  if (!is_plain && may_be_typed && csv::is_placeholder(cell) && placeholders_.size() < kMostPlaceholders) {
    placeholders_.emplace(cell);
    return;
  }
  const bool is_time =
      times_ == filled_ &&
      ((looks_like_nanoseconds(cell) && !reader_.times().has_formats()) || reader_.times().fits(cell));
  if (filled_++ == 0) first_ = {row.line, std::string(cell)};
  times_ += is_time ? 1 : 0;
  if (with_point_.holds() || with_comma_.holds()) add_number(cell, row.line);
  const bool figure = is_plain || is_time || is_figure(cell);
  figures_ += figure ? 1 : 0;
  repeats_of_word_ += first_word_ && first_word_->text == cell ? 1 : 0;
  std::optional<CellAt>& example = figure ? odd_figure_ : first_word_;
  if (!is_plain && !is_time && !example) example = {row.line, std::string(cell)};
}

void ColumnProfile::add_number(std::string_view cell, std::uint64_t line) {
  if (cell.size() > kLongestNumber) cell = "too long";
  plain_.add(cell);
  marks_.add(cell, line);
  // Until a cell has a mark or an ornament, the readings agree.
  has_marks_ = has_marks_ || !plain_.holds() || cell.find('.') != std::string::npos;
  const auto add_with = [&](DigitTally& tally, char mark, bool agrees) {
    if (agrees) tally = plain_;
    if (!agrees && tally.holds()) tally.add(plain_amount(cell, mark).value_or(""));
  };
  add_with(with_point_, '.', plain_.holds());
  add_with(with_comma_, ',', !has_marks_);
}

const DigitTally& ColumnProfile::tally(std::optional<char> decimal_mark) const {
  if (!decimal_mark) return plain_;
  return decimal_mark == '.' ? with_point_ : with_comma_;
}

bool ColumnProfile::is_numeric(std::optional<char> decimal_mark) const {
  return times_ < filled_ && tally(decimal_mark).holds() && marks_.objection(apostrophe_thousands_).empty();
}

Field ColumnProfile::field(std::optional<char> decimal_mark, std::vector<std::string>& notes) const {
  if (filled_ > 0 && times_ == filled_)
    return {.name = name_, .type = FieldType::kTimestamp, .width = sizeof(std::int64_t)};
  const DigitTally& digits = tally(decimal_mark);
  if (const std::optional<Field> number = is_numeric(decimal_mark) ? digits.field(name_) : std::nullopt) {
    if (number->rounds) {
      notes.push_back(fmt::format("Drafted {} to round to {} decimals: the file has up to {}",
                                  in_quotes(name_), number->scale, digits.written_scale()));
    }
    if (number->type == FieldType::kInt) note_if_dates(notes);
    return *number;
  }
  if (const std::string reason = doubt(decimal_mark); !reason.empty()) {
    notes.push_back(fmt::format("Drafted {} as text: {}", in_quotes(name_), reason));
  }
  return {.name = name_, .type = FieldType::kText, .width = static_cast<std::uint32_t>(longest_)};
}

void ColumnProfile::note_if_dates(std::vector<std::string>& notes) const {
  if (!std::regex_search(name_, std::regex("dat(e|um)|dt$|day|time|expir|matur", std::regex::icase))) return;
  notes.push_back(fmt::format("Drafted {} as whole numbers: {}. If that is a time, give its --date-format",
                              in_quotes(name_), first_.describe()));
}

std::string ColumnProfile::doubt(std::optional<char> decimal_mark) const {
  if (filled_ == 0) return "it has no values";
  if (is_numeric(decimal_mark))
    return R"(its numbers span more than a decimal's 18 digits. To round them, give it a "scale" and "round")";
  if (with_point_.holds() || with_comma_.holds()) {
    if (std::string objection = marks_.objection(apostrophe_thousands_); !objection.empty()) return objection;
  }
  // One word, however often, may be a mark such as "halted".
  const bool mostly_figures = figures_ > 0 && 2 * figures_ >= filled_ - repeats_of_word_;
  if (!mostly_figures && times_ == 0 && !(first_word_ && looks_like_date(*first_word_))) return {};
  const bool blames_word =
      first_word_ && (!odd_figure_ || (is_amount(*odd_figure_) && odd_figure_->text[0] != '0'));
  if (const std::optional<CellAt>& cell = blames_word ? first_word_ : odd_figure_)
    return cell->describe() + advice_for(*cell);
  return "its cells are not all times, nor all numbers under one --decimal-mark";
}

}  // namespace kestrel::drafting
