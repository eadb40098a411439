#include "tools/loader/row_numbers.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/csv/column_name.h"
#include "base/record/text.h"

namespace kestrel::loader {
namespace {

bool numbers_rows(const Field& field) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"#", "no", "nr", "sn", "sno", "srno", "slno", "serialno", "lfdnr",
                                       "row", "rowno", "rownum", "rownumber", "lineno", "linenumber"});
  std::string name = csv::folded_name(field.name);
  std::erase_if(name, [](char letter) { return letter == ' ' || letter == '.' || letter == '/'; });
  return field.type == FieldType::kInt && std::ranges::count(kNames, name) > 0;
}

/// How many rows a file with these numbers has, if they start at 0 or 1.
std::uint64_t rows_numbered(const importer::RecordSet& records, FieldIndex field) {
  std::int64_t last = 0;
  bool has_zero = false;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const Row row = records.row(index);
    if (const auto* number = std::get_if<std::int64_t>(&row[field])) {
      last = std::max(last, *number);
      has_zero = has_zero || *number == 0;
    }
  }
  return static_cast<std::uint64_t>(last) + (has_zero ? 1 : 0);
}

}  // namespace

std::optional<std::string> doubt_of_row_numbers(const Schema& schema, const importer::ImportedFile& file,
                                                std::size_t dropped) {
  const std::size_t rows = file.records.size() + file.repeated_rows;
  for (const FieldIndex field : file.fields) {
    if (!numbers_rows(schema.fields[field])) continue;
    const std::uint64_t numbered = rows_numbered(file.records, field);
    // More gaps than dropped keys are those of numbers that stay with their records.
    if (numbered > rows && numbered - rows <= dropped) {
      return fmt::format("the column {} numbers {} rows, and the file has {}",
                         in_quotes(schema.fields[field].name), numbered, rows);
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::loader
