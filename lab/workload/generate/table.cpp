#include "lab/workload/generate/table.h"

#include <utility>

namespace kestrel::lab::generate {

std::string Column::spell(std::int64_t digits) const {
  std::string text = fmt::format("{:0{}}", digits, scale + 1);
  if (scale > 0) text.insert(text.size() - static_cast<std::size_t>(scale), ".");
  return text;
}

void write_table_schema(TextFile& out, std::span<const Column> columns, std::string_view groups) {
  out.print(R"({{"key": "{}", )", columns.front().name);
  if (!groups.empty()) out.print(R"("groups": [{}], )", groups);
  out.print(R"("fields": [)");
  for (const char* comma = ""; const Column& column : columns) {
    out.print("{}\n  {{\"name\": \"{}\", \"type\": \"{}\", ", std::exchange(comma, ","), column.name,
              column.type);
    if (column.type == "decimal") out.print("\"scale\": {}, ", column.scale);
    out.print("\"width\": {}}}", column.width);
  }
  out.print("\n]}}\n");
}

void write_header(TextFile& out, std::span<const Column> columns) {
  Row names;
  for (const Column& column : columns) names.emplace_back(column.name);
  write_row(out, names);
}

void write_row(TextFile& out, const Row& row) {
  for (const char* comma = ""; const std::string& cell : row) {
    const char* quote = cell.find(',') == std::string::npos ? "" : "\"";
    out.print("{}{}{}{}", std::exchange(comma, ","), quote, cell, quote);
  }
  out.print("\n");
}

void Batch::set(const Row& row) {
  std::string& member = sets_.emplace_back(fmt::format(R"("{}":{{)", row.front()));
  const char* comma = "";
  for (std::size_t column = 1; column < row.size(); ++column) {
    if (row[column].empty()) continue;
    member += fmt::format(R"({}"{}":"{}")", std::exchange(comma, ","), columns_[column].name, row[column]);
  }
  member += '}';
}

void Batch::write(TextFile& out, std::int64_t at_ms) const {
  out.print(R"({{"at_ms":{})", at_ms);
  if (!sets_.empty()) out.print(R"(,"set":{{{}}})", fmt::join(sets_, ","));
  if (!removals_.empty()) out.print(R"(,"delete":[{}])", fmt::join(removals_, ","));
  out.print("}}\n");
}

}  // namespace kestrel::lab::generate
