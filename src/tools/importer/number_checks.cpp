#include "tools/importer/number_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/record/text.h"

namespace kestrel::importer {
namespace {

bool has_nonzero_digit(std::string_view cell) {
  return cell.substr(0, cell.find_first_of("eE")).find_first_of("123456789") != std::string::npos;
}

/// The cell has this mark, and not as "2,500" has a comma, which may as well set off thousands.
bool shows_mark(std::string_view cell, char mark) {
  const std::size_t at = cell.find_last_of(".,");
  if (at == std::string::npos || cell[at] != mark) return false;
  constexpr std::string_view kDigits = "0123456789";
  const std::size_t first = std::min(cell.find_first_of(kDigits), at);
  const std::size_t after = std::min(cell.find_first_not_of(kDigits, at + 1), cell.size()) - at - 1;
  return after != 3 || first == at || at - first > 3 || cell[first] == '0';
}

}  // namespace

NumberChecks::NumberChecks(const Schema& schema) : schema_(schema), columns_(schema.fields.size()) {
  if (schema.valuation.empty()) return;
  // A lone name iterates as a list of one.
  for (const nlohmann::json& name :
       nlohmann::json::parse(schema.valuation).value("price", nlohmann::json())) {
    const auto field = name.is_string() ? schema.find(name.get<std::string>()) : std::nullopt;
    if (field) columns_[*field].is_price = true;
  }
}

void NumberChecks::add(FieldIndex field, std::string_view cell, const Value& value, std::uint64_t line) {
  const auto* number = std::get_if<std::int64_t>(&value);
  const Field& declared = schema_.fields[field];
  if (number == nullptr || declared.type == FieldType::kTimestamp) return;
  Column& column = columns_[field];
  has_point_ = has_point_ || (shows_mark(cell, '.') && !could_be_time(csv::trimmed(cell)));
  has_comma_ = has_comma_ || shows_mark(cell, ',');
  column.marks.add(csv::trimmed(cell), line);
  if (*number != 0 || !declared.rounds || !has_nonzero_digit(cell)) return;
  if (column.is_price) {
    throw InputError(fmt::format("field {}: the price {} would be rounded to zero: raise the field's scale",
                                 in_quotes(declared.name), in_quotes(cell)));
  }
  if (!column.vanished) column.vanished = {line, std::string(cell)};
}

void NumberChecks::check(const TableFile& table, std::vector<std::string>& notes) const {
  const bool mark_is_known =
      table.options().decimal_mark || std::ranges::any_of(columns_, [&](const Column& it) {
        return it.marks.settles_point(table.separator());
      });
  // No number proves the remembered mark, and the separator does not go with it. A tab goes with neither.
  const char mark = table.options().decimal_mark.value_or('.');
  const bool doubts_mark =
      table.options().mark_is_remembered &&
      (mark == ',' ? table.separator() != ';' && !has_comma_ : table.separator() != ',' && !has_point_);
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const Field& field = schema_.fields[index];
    const Column& column = columns_[index];
    const std::optional<CellAt>& cell = column.marks.two_way_cell();
    // Between commas, the point in a decimal field is what the schema says it is. So is a mark of thousands
    // in a whole number.
    const bool is_open = (!mark_is_known && (table.separator() != ',' || field.type == FieldType::kInt)) ||
                         (doubts_mark && (field.type == FieldType::kDecimal ||
                                          (cell && cell->text.find(mark) != std::string::npos)));
    if (cell && is_open && !column.marks.proves_point()) refuse_two_way(field.name, *cell);
    if (const std::string objection = column.marks.objection(table.options().apostrophe_thousands);
        !objection.empty())
      throw InputError(fmt::format("column {}: {}", in_quotes(field.name), objection));
    if (column.vanished) {
      notes.push_back(fmt::format("Rounded small values of {} to zero, as its scale demands: {}",
                                  in_quotes(field.name), column.vanished->describe()));
    }
  }
}

}  // namespace kestrel::importer
