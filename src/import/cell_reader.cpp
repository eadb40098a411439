#include "import/cell_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "record/text.h"
#include "table/plain_number.h"

namespace kestrel {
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
  const bool is_number = plain_number(cell, '.') || plain_number(cell, ',');
  return is_number ? ": name the --decimal-mark, which also admits thousands separators" : "";
}

Value parse_with_advice(const Field& field, std::string_view cell) {
  try {
    return parse_value(field, cell);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}{}", error.what(), advice_for(field, cell)));
  }
}

}  // namespace

CellReader::CellReader(const TableFile& table, std::size_t column, const ImportOptions& options)
    : column_(column),
      trims_(table.padded()),
      decimal_mark_(options.decimal_mark),
      no_value_(table.entries_for(column, options.no_value)),
      times_(table.entries_for(column, options.date_formats), options.utc_offset) {}

std::string_view CellReader::text(const TableRow& row) const {
  const std::string_view cell = written(row);
  if (!no_value_.empty() && std::ranges::find(no_value_, trimmed(cell)) != no_value_.end()) return {};
  return cell;
}

Value CellReader::value(const TableRow& row, const Field& field) const {
  const std::string_view cell = field.type == FieldType::kText ? text(row) : trimmed(text(row));
  if (cell.empty()) return {};
  if (is_textual(field.type)) return parse_with_advice(field, cell);
  return field.type == FieldType::kTimestamp ? timestamp(cell, field) : number(cell, field);
}

Value CellReader::number(std::string_view cell, const Field& field) const {
  if (field.type == FieldType::kInt && cell.find("E+") != std::string::npos) {
    refuse(field, cell, "has been shortened by a spreadsheet, which loses digits: export the column as text");
  }
  if (!decimal_mark_ || std::ranges::none_of(cell, is_digit)) return parse_with_advice(field, cell);
  const std::optional<std::string> plain = plain_number(cell, *decimal_mark_);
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

KeyReader::KeyReader(const TableFile& table, const std::vector<std::string>& columns,
                     const ImportOptions& options)
    : joiner_(options.key_joiner) {
  for (const std::string& name : columns) parts_.emplace_back(table, table.column(name), options);
}

bool KeyReader::uses(std::size_t column) const {
  return std::ranges::find(parts_, column, &CellReader::column) != parts_.end();
}

std::string KeyReader::key(const TableRow& row) const {
  // A marker of no value may be a real key, as the ticker NA is.
  std::string joined(parts_.front().written(row));
  for (const CellReader& part : std::span(parts_).subspan(1))
    joined.append(joiner_).append(part.written(row));
  if (joined.size() == (parts_.size() - 1) * joiner_.size()) joined.clear();
  check_key(joined);
  return joined;
}

}  // namespace kestrel
