#include "import/read_records.h"

#include <fmt/format.h>

#include "record/text.h"
#include "table/row_reader.h"

namespace kestrel {

ImportedFile read_records(const std::filesystem::path& file, const Schema& schema,
                          const ImportOptions& options) {
  RowReader reader(unpacked_file(file), options.separator);
  const TableRow* header = reader.next();
  if (header == nullptr) throw InputError("the file is empty");
  std::vector<FieldIndex> columns;
  for (const std::string_view name : header->cells) {
    const std::optional<FieldIndex> field = schema.find(name);
    if (!field) throw InputError("the schema has no field " + in_quotes(name));
    columns.push_back(*field);
  }
  ImportedFile imported;
  Row values(schema.fields.size());
  while (const TableRow* row = reader.next()) {
    try {
      if (row->misquoted || row->cells.size() != columns.size())
        throw InputError("the row does not fit the header");
      for (std::size_t at = 0; at < columns.size(); ++at) {
        values[columns[at]] = parse_value(schema.fields[columns[at]], row->cells[at]);
      }
      check_key(format_value(schema.fields[kKeyField], values[kKeyField]));
      imported.records.add(values, row->line);
    } catch (const InputError& error) {
      throw InputError(fmt::format("line {}: {}", row->line, error.what()));
    }
  }
  imported.records.sort();
  for (std::size_t at = 1; at < imported.records.size(); ++at) {
    if (imported.records.key(at) != imported.records.key(at - 1)) continue;
    throw InputError(fmt::format("line {}: the key is repeated", imported.records.line(at)));
  }
  return imported;
}

}  // namespace kestrel
