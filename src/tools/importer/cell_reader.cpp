#include "tools/importer/cell_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/record/text.h"
#include "tools/importer/number_cell.h"

namespace kestrel::importer {
namespace {

[[noreturn]] void refuse(const Field& field, std::string_view cell, std::string_view problem) {
  throw InputError(fmt::format("field {}: {} {}", in_quotes(field.name), in_quotes(cell), problem));
}

bool is_digit(char character) { return character >= '0' && character <= '9'; }

std::string_view advice_for(const Field& field, std::string_view cell) {
  if (field.type == FieldType::kText) return is_utf8(cell) ? "" : ": name the file's --encoding";
  if (field.type == FieldType::kBytes) return "";
  if (std::ranges::none_of(cell, is_digit)) return ": if it stands for no value, give it to --no-value";
  if (cell.find_first_not_of("+-.0123456789eE") == std::string::npos && std::ranges::count(cell, '.') <= 1) {
    return R"(: change the field's scale, or set its "round" to true)";
  }
  const bool is_number = plain_amount(cell, '.') || plain_amount(cell, ',');
  return is_number ? ": name the --decimal-mark, which also admits thousands separators" : "";
}

/// A spreadsheet shows a number of 12 digits or more as 1.23457E+11, and saves what it shows.
bool is_shortened(std::string_view cell) {
  const std::size_t sign = cell.find("E+");
  return sign != std::string::npos && cell.size() >= sign + 4 && cell.substr(sign + 2) >= "11";
}

/// It does the same to a code such as 92826E108, which becomes 9.28E+112.
bool is_shortened_code(std::string_view cell) {
  static const std::regex kNumber(R"(\d([.,]\d+)?E\+\d\d+)");
  return cell.find("E+") != std::string::npos && std::regex_match(cell.begin(), cell.end(), kNumber);
}

/// A spreadsheet saves 0.00 again as 0.
std::string_view without_trailing_zeros(std::string_view cell) {
  const std::size_t mark = cell.find('.');
  if (mark == std::string::npos || !std::ranges::all_of(cell.substr(mark + 1), is_digit)) return cell;
  const std::size_t last = cell.find_last_not_of('0');
  return cell.substr(0, last == mark ? mark : last + 1);
}

Value parse_with_advice(const Field& field, std::string_view cell) {
  try {
    return parse_value(field, cell);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}{}", error.what(), advice_for(field, cell)));
  }
}

}  // namespace

CellReader::CellReader(const TableFile& table, std::size_t column)
    : column_(column),
      trims_(table.padded()),
      decimal_mark_(table.options().decimal_mark),
      no_value_(table.entries_for(column, table.options().no_value)),
      times_(table.closest_entries(column, table.options().date_formats),
             table.options().utc_offset.empty() ? "Z" : table.options().utc_offset) {
  std::vector<std::string> own = table.options().no_value;
  std::erase_if(own, [](const std::string& entry) { return column_of_entry(entry).empty(); });
  for (const std::string& mark : table.entries_for(column, own)) {
    // The mark may have been given for a file with the other decimal mark.
    std::optional<std::string> plain = plain_amount(mark, decimal_mark_.value_or('.'));
    if (!plain) plain = plain_amount(mark, decimal_mark_ == ',' ? '.' : ',');
    if (plain) no_value_numbers_.emplace_back(without_trailing_zeros(*plain));
  }
}

std::string_view CellReader::text(const csv::TableRow& row) const {
  const std::string_view cell = written(row);
  if (no_value_.empty()) return cell;
  if (std::ranges::count(no_value_, csv::trimmed(cell)) > 0) return {};
  if (no_value_numbers_.empty()) return cell;
  const std::optional<std::string> plain = plain_amount(csv::trimmed(cell), decimal_mark_.value_or('.'));
  return plain && std::ranges::count(no_value_numbers_, without_trailing_zeros(*plain)) > 0 ? "" : cell;
}

Value CellReader::value(const csv::TableRow& row, const Field& field) const {
  const std::string_view cell = field.type == FieldType::kText ? text(row) : csv::trimmed(text(row));
  if (cell.empty()) return {};
  if (is_textual(field.type)) return parse_with_advice(field, cell);
  return field.type == FieldType::kTimestamp ? timestamp(cell, field) : number(cell, field);
}

Value CellReader::number(std::string_view cell, const Field& field) const {
  if (field.type == FieldType::kInt && is_shortened(cell)) {
    refuse(field, cell, "has been shortened by a spreadsheet, which loses digits: export the column as text");
  }
  if (!decimal_mark_ || std::ranges::none_of(cell, is_digit)) return parse_with_advice(field, cell);
  const std::optional<std::string> plain = plain_amount(cell, *decimal_mark_);
  if (!plain) refuse(field, cell, fmt::format("is not a number with the decimal mark '{}'", *decimal_mark_));
  return parse_with_advice(field, *plain);
}

Value CellReader::timestamp(std::string_view cell, const Field& field) const {
  const bool is_count = std::ranges::all_of(cell.substr(cell.starts_with('-') ? 1 : 0), is_digit);
  if (is_count && !times_.has_formats()) return parse_value(field, cell);
  if (const std::optional<std::int64_t> time = times_.read(cell)) return *time;
  refuse(field, cell,
         times_.has_formats() ? "fits no --date-format"
                              : "is neither integer nanoseconds nor ISO 8601: give its --date-format");
}

KeyReader::KeyReader(const TableFile& table, const std::vector<std::string>& columns)
    : options_(table.options()), joiner_(options_.key_joiner.value_or(":")) {
  for (const std::string& name : columns) parts_.emplace_back(table, table.column(name));
}

bool KeyReader::uses(std::size_t column) const {
  return std::ranges::find(parts_, column, &CellReader::column) != parts_.end();
}

std::string KeyReader::key(const csv::TableRow& row) const {
  // A marker of no value may be a real key, as the ticker NA is.
  std::string joined(parts_.front().written(row));
  for (const CellReader& part : std::span(parts_).subspan(1))
    joined.append(joiner_).append(part.written(row));
  if (joined.size() == (parts_.size() - 1) * joiner_.size()) joined.clear();
  check_key(joined);
  const bool may_be_whole = !joiner_.empty() && joined.find(joiner_) != std::string::npos;
  if (!options_.absent_key_column.empty() && !may_be_whole &&
      !(options_.is_listed && options_.is_listed(joined))) {
    throw InputError(
        fmt::format("the feed's keys are also made from the column {}, which the file lacks. If {} is a "
                    "whole key, name its column with --key",
                    in_quotes(options_.absent_key_column), in_quotes(joined)));
  }
  for (const CellReader& part : parts_) {
    if (!options_.trusted && is_shortened_code(part.written(row))) {
      throw InputError(
          fmt::format("the key {} has been taken for a number by a spreadsheet: export the column as text, "
                      "or give --trust-file",
                      in_quotes(joined)));
    }
  }
  return joined;
}

}  // namespace kestrel::importer
