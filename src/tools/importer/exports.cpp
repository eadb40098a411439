#include "tools/importer/exports.h"

#include <algorithm>

#include "base/record/drop_mark.h"
#include "base/record/text.h"

namespace kestrel::importer {

bool ends_like_export(const Source& source) {
  return source.columns.size() > 1 && source.columns.back().field.empty() &&
         source.columns.back().header == "present";
}

bool is_source_of_export(const Source& source) {
  const auto is_plain = [](const SourceColumn& column) {
    return (column.field.empty() || column.field == column.header) && column.no_value.empty() &&
           std::ranges::count(column.date_formats, "nanoseconds") == std::ssize(column.date_formats);
  };
  const bool has_marks = std::ranges::count(source.columns, kDropMarkName, &SourceColumn::header) > 0;
  if (has_marks && ends_like_export(source)) return true;
  return (has_marks || ends_like_export(source)) &&
         std::ranges::count(source.columns, "", &SourceColumn::field) <= 2 && source.separator == ',' &&
         source.utc_offset.empty() && !source.decimal_mark && std::ranges::all_of(source.columns, is_plain);
}

bool has_exports_key(const Source& source) {
  return ends_like_export(source) && source.columns.front().header == "key" &&
         source.columns.front().field.empty();
}

void admit_any_value(Source& source, const Schema& schema) {
  for (SourceColumn& column : source.columns) {
    const FieldType type = schema.fields[schema.find(column.field).value_or(kKeyField)].type;
    column.exponents = column.line_breaks = is_textual(type);
    if (type == FieldType::kTimestamp && column.date_formats.empty()) column.date_formats = {"nanoseconds"};
  }
}

void check_not_missing_from_export(const Source& source, const csv::TableRow& row) {
  if (!ends_like_export(source)) return;
  const std::size_t last = source.columns.size() - 1;
  const std::string_view status = csv::trimmed(row.cells[last]);
  if ((status == "0" || status.starts_with("not_")) &&
      std::ranges::none_of(std::span(row.cells).subspan(1, last - 1), csv::is_filled))
    throw InputError("it is no record, since its column 'present' has " + in_quotes(status));
}

}  // namespace kestrel::importer
