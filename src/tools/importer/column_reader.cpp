#include "tools/importer/column_reader.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/record/text.h"
#include "tools/importer/number_cell.h"

namespace kestrel::importer {
namespace {

bool is_decimal_digit(char character) { return character >= '0' && character <= '9'; }

std::string_view advice_on_cell(const Field& field, std::string_view cell) {
  if (field.type == FieldType::kText) return is_utf8(cell) ? "" : ": name the file's --encoding";
  if (field.type == FieldType::kBytes) return "";
  if (std::ranges::none_of(cell, is_decimal_digit))
    return ": if it stands for no value, give it to --no-value";
  if (cell.find_first_not_of("+-.0123456789eE") == std::string::npos && std::ranges::count(cell, '.') <= 1)
    return R"(: change the field's scale, or set its "round" to true)";
  const bool is_number = plain_amount(cell, '.') || plain_amount(cell, ',');
  return is_number ? ": name the --decimal-mark, which also admits thousands separators" : "";
}

Value parse_cell(const Field& field, std::string_view cell) {
  try {
    return parse_value(field, cell);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}{}", error.what(), advice_on_cell(field, cell)));
  }
}

/// A spreadsheet saves 0.00 again as 0.
std::optional<std::string> shortest_number(std::string_view cell, char decimal_mark) {
  std::optional<std::string> plain = plain_amount(cell, decimal_mark);
  if (!plain || plain->find('.') == std::string::npos || plain->find_first_of("eE") != std::string::npos)
    return plain;
  plain->erase(plain->find_last_not_of('0') + 1);
  if (plain->ends_with('.')) plain->pop_back();
  return plain;
}

}  // namespace

bool has_spreadsheet_exponent(std::string_view cell) {
  static const RE2 kNumber(R"(-?\d([.,]\d+)?E\+\d\d+)");
  return cell.find("E+") != std::string::npos && RE2::FullMatch(std::string(cell), kNumber);
}

bool has_leading_zero(std::string_view cell) {
  return cell.size() > 1 && cell.front() == '0' && std::ranges::all_of(cell, is_decimal_digit);
}

ColumnReader::Marks::Marks(std::vector<std::string> texts, char decimal_mark)
    : texts_(std::move(texts)), decimal_mark_(decimal_mark) {
  for (const std::string& mark : texts_) {
    // The mark may have been given for a file with the other decimal mark.
    std::optional<std::string> number = shortest_number(mark, decimal_mark);
    if (!number) number = shortest_number(mark, decimal_mark == ',' ? '.' : ',');
    if (number) numbers_.push_back(*number);
  }
}

bool ColumnReader::Marks::has(std::string_view cell) const {
  if (texts_.empty()) return false;
  if (std::ranges::count(texts_, csv::trimmed(cell)) > 0) return true;
  if (numbers_.empty()) return false;
  const auto number = shortest_number(csv::trimmed(cell), decimal_mark_);
  return number && std::ranges::count(numbers_, *number) > 0;
}

ColumnReader::ColumnReader(const Source& source, std::size_t column)
    : source_(source),
      declared_(source.columns[column]),
      column_(column),
      no_value_(declared_.no_value, source.decimal_mark.value_or('.')),
      doubted_(declared_.doubted_marks, source.decimal_mark.value_or('.')),
      times_(declared_.date_formats, source.utc_offset.empty() ? "Z" : source.utc_offset) {}

std::string_view ColumnReader::filled(const csv::TableRow& row) const {
  const std::string_view cell = written(row);
  return no_value_.has(cell) ? std::string_view() : cell;
}

void ColumnReader::refuse(std::string_view cell, std::string_view problem) const {
  throw InputError(
      fmt::format("column {}: {} {}", in_quotes(source_.labels()[column_]), in_quotes(cell), problem));
}

void ColumnReader::check_text(std::string_view cell) const {
  if (!declared_.exponents && has_spreadsheet_exponent(cell))
    refuse(cell,
           "has been taken for a number by a spreadsheet: export the column as text, or declare `exponents`");
  if (!declared_.line_breaks && std::ranges::any_of(cell, [](char it) { return it == '\n' || it == '\r'; }))
    refuse(cell, "runs over a line, so a stray quote may have swallowed rows. If not, declare `line_breaks`");
  if (cell.find('\0') != std::string::npos) refuse(cell, "has a zero byte, as a download that stopped has");
}

Value ColumnReader::value(const csv::TableRow& row, const Field& field) const {
  const std::string_view cell = field.type == FieldType::kText ? filled(row) : csv::trimmed(filled(row));
  if (cell.empty()) return {};
  if (doubted_.has(cell))
    refuse(cell, "stands for no value in only some sources of its field: give it to --no-value, or give " +
                     option_against(Check::kNoValue) + " to store it");
  if (field.type == FieldType::kTimestamp) return timestamp(cell, field);
  if (!is_textual(field.type)) return number(cell, field);
  check_text(cell);
  return parse_cell(field, cell);
}

Value ColumnReader::number(std::string_view cell, const Field& field) const {
  if (field.type == FieldType::kInt && !declared_.leading_zeros && has_leading_zero(cell))
    refuse(
        cell,
        "would lose its leading zero. A code needs a field of text. For a number, declare `leading_zeros`");
  const char mark = source_.decimal_mark.value_or('.');
  const bool is_bare = std::ranges::all_of(cell, [](char it) { return is_decimal_digit(it) || it == '.'; });
  if ((is_bare && mark == '.') || std::ranges::none_of(cell, is_decimal_digit))
    return parse_cell(field, cell);
  const std::optional<std::string> plain = plain_amount(cell, mark);
  if (!plain && source_.decimal_mark)
    refuse(cell, fmt::format("is not a number with the decimal mark '{}'", mark));
  if (!plain) return parse_cell(field, cell);
  if (const std::string_view sign = currency_sign(cell); !sign.empty() && sign != declared_.sign)
    refuse(cell, "has a currency sign, and the source declares " +
                     (declared_.sign.empty() ? "none" : declared_.sign));
  if (plain->find_first_of("eE") != std::string::npos && !declared_.exponents)
    refuse(cell,
           "has an exponent, with which a spreadsheet drops digits. If none is lost, declare `exponents`");
  // A spreadsheet shows a number of 12 digits or more so, and saves what it shows.
  if (field.type == FieldType::kInt && has_spreadsheet_exponent(cell) &&
      cell.substr(cell.find('+') + 1) >= "11")
    refuse(cell, "has been shortened by a spreadsheet, which loses digits: export the column as text");
  if (!source_.apostrophe_thousands &&
      (cell.find('\'') != std::string::npos || cell.find("’") != std::string::npos))
    refuse(cell,
           "may be a price in ticks such as 32nds: save those as decimals, or give --apostrophe-thousands");
  return parse_cell(field, source_.decimal_mark || !declared_.sign.empty() ? *plain : cell);
}

Value ColumnReader::timestamp(std::string_view cell, const Field& field) const {
  const bool is_count = std::ranges::all_of(cell.substr(cell.starts_with('-') ? 1 : 0), is_decimal_digit);
  const std::optional<std::int64_t> time = is_count && !times_.has_formats()
                                               ? std::get<std::int64_t>(parse_value(field, cell))
                                               : times_.read(cell);
  if (!time) {
    refuse(cell, times_.has_formats()
                     ? "fits no --date-format"
                     : "is neither integer nanoseconds nor ISO 8601: give its --date-format");
  }
  const auto is_exact = [](const std::string& it) {
    return it == "nanoseconds" || it.find('%') != std::string::npos;
  };
  if (cell.find_first_not_of("0123456789.,", 1) == std::string::npos && may_be_another_unit(*time) &&
      std::ranges::none_of(declared_.date_formats, is_exact))
    refuse(cell, "would be a time in 1970: give its --date-format, such as seconds, %Y%m%d or nanoseconds");
  return *time;
}

KeyJoiner::KeyJoiner(const Source& source) : joiner_(source.key.joiner) {
  for (const std::string& label : source.key.columns) parts_.emplace_back(source, source.column(label));
}

std::string KeyJoiner::joined(const csv::TableRow& row) const {
  std::string key(parts_.front().written(row));
  for (const ColumnReader& part : std::span(parts_).subspan(1)) key.append(joiner_).append(part.written(row));
  return key.size() == (parts_.size() - 1) * joiner_.size() ? "" : key;
}

}  // namespace kestrel::importer
