#include "tools/importer/read_records.h"

#include <algorithm>

#include "base/record/text.h"
#include "server/store/record_checks.h"
#include "tools/importer/cell_reader.h"
#include "tools/importer/commented_rows.h"
#include "tools/importer/number_checks.h"
#include "tools/importer/odd_rows.h"
#include "tools/importer/plausibility.h"
#include "tools/importer/problem_list.h"
#include "tools/importer/row_walk.h"
#include "tools/importer/saved_options.h"
#include "tools/importer/units.h"

namespace kestrel::importer {
namespace {

/// The field that each column fills, or the key's for none. An exact name wins over a loose one, and that
/// over one which is the same only without its decoration.
std::vector<FieldIndex> fields_by_column(const Schema& schema, const TableFile& table) {
  std::vector<FieldIndex> fields(table.columns().size(), kKeyField);
  std::vector<int> likeness(fields.size());
  for (std::size_t field = 0; field < schema.fields.size(); ++field) {
    const std::string& name = schema.fields[field].name;
    const std::optional<std::size_t> column = table.find_column(name);
    if (!column) continue;
    const std::string& written = table.columns()[*column];
    const int like = 1 + (is_same_name(name, written) ? 1 : 0) + (name == written ? 1 : 0);
    if (like < likeness[*column]) continue;
    if (like == likeness[*column] && !schema.find(written) && !table.ignores(*column)) {
      throw InputError(fmt::format("the column {} may be the field {} or {}: name it with --columns",
                                   in_quotes(written), in_quotes(schema.fields[fields[*column]].name),
                                   in_quotes(name)));
    }
    likeness[*column] = like;
    fields[*column] = static_cast<FieldIndex>(field);
  }
  return fields;
}

/// Which column fills which field.
class RecordReader {
 public:
  RecordReader(const TableFile& table, const Schema& schema)
      : schema_(schema),
        keys_(table, table.options().key_columns.empty() ? std::vector{schema.fields[kKeyField].name}
                                                         : table.options().key_columns),
        values_(schema.fields.size()),
        numbers_(schema) {
    const std::vector<FieldIndex> by_column = fields_by_column(schema, table);
    std::vector<std::string> strays;
    for (std::size_t column = 0; column < table.columns().size(); ++column) {
      if (table.ignores(column)) continue;
      const FieldIndex field = by_column[column];
      if (field != kKeyField) {
        fields_.push_back(field);
        cells_.emplace_back(table, column);
      } else if (!keys_.uses(column) && !table.is_unnamed(column)) {
        strays.push_back(in_quotes(table.columns()[column]));
      }
    }
    if (strays.empty()) return;
    throw InputError(
        fmt::format("the schema has no field for the columns {}: add the fields, or give --ignore-columns",
                    fmt::join(strays, ", ")));
  }

  [[nodiscard]] const std::vector<FieldIndex>& fields() const { return fields_; }
  [[nodiscard]] const NumberChecks& numbers() const { return numbers_; }
  /// The first text with a space at an end.
  [[nodiscard]] const std::optional<CellAt>& padded() const { return padded_; }

  [[nodiscard]] std::vector<std::size_t> number_columns() const {
    std::vector<std::size_t> columns;
    for (std::size_t at = 0; at < fields_.size(); ++at) {
      if (has_unit(schema_.fields[fields_[at]])) columns.push_back(cells_[at].column());
    }
    return columns;
  }

  /// The timestamp fields for which the formats that were `given` with this file have none.
  [[nodiscard]] std::vector<CountedTime> counted_times(const TableFile& table,
                                                       const std::vector<std::string>& given) const {
    std::vector<CountedTime> counted;
    for (std::size_t at = 0; at < fields_.size(); ++at) {
      const std::size_t column = cells_[at].column();
      if (schema_.fields[fields_[at]].type != FieldType::kTimestamp ||
          !table.entries_for(column, given).empty())
        continue;
      const std::vector<std::string> remembered = table.closest_entries(column, table.options().date_formats);
      if (remembered.empty()) counted.push_back({fields_[at], "nanoseconds", 1});
      if (std::ranges::count(remembered, "microseconds") > 0)
        counted.push_back({fields_[at], "microseconds", 1000});
      if (std::ranges::count(remembered, "milliseconds") > 0)
        counted.push_back({fields_[at], "milliseconds", 1'000'000});
      if (std::ranges::count(remembered, "seconds") > 0)
        counted.push_back({fields_[at], "seconds", 1'000'000'000});
    }
    return counted;
  }

  const Row& read(const csv::TableRow& row) {
    values_[kKeyField] = keys_.key(row);
    for (std::size_t at = 0; at < fields_.size(); ++at) {
      const FieldIndex field = fields_[at];
      values_[field] = cells_[at].value(row, schema_.fields[field]);
      numbers_.add(field, cells_[at].written(row), values_[field], row.line);
      const auto* text = std::get_if<std::string>(&values_[field]);
      if (text != nullptr && !padded_ && schema_.fields[field].type == FieldType::kText &&
          csv::trimmed(*text) != *text)
        padded_ = {row.line, *text};
    }
    store::check_record_size(values_);
    return values_;
  }

 private:
  const Schema& schema_;
  KeyReader keys_;
  std::vector<FieldIndex> fields_;
  std::vector<CellReader> cells_;
  Row values_;
  NumberChecks numbers_;
  std::optional<CellAt> padded_;
};

void settle_repeats(ImportedFile& imported, RepeatedKeys rule) {
  const RecordSet& records = imported.records;
  ProblemList repeats;
  for (std::size_t at = 1; at < records.size(); ++at) {
    if (records.key(at) != records.key(at - 1)) continue;
    repeats.add(records.line(at),
                fmt::format("{} is also on line {}", in_quotes(records.key(at)), records.line(at - 1)));
  }
  if (repeats.count() == 0) return;
  if (rule == RepeatedKeys::kRefuse) {
    throw InputError(fmt::format(
        "repeated keys ({}):{}\nName more columns with --key, or choose a row with --repeated-keys",
        repeats.count(), repeats.lines()));
  }
  imported.notes.push_back(fmt::format("Left out rows with a repeated key ({})", repeats.count()));
  imported.repeated_rows = repeats.count();
  imported.records.drop_repeats(rule);
}

void note_oddities(ImportedFile& imported, const Schema& schema) {
  std::vector<std::string> missing;
  for (std::size_t field = kKeyField + 1; field < schema.fields.size(); ++field) {
    if (std::ranges::count(imported.fields, field) == 0)
      missing.push_back(in_quotes(schema.fields[field].name));
  }
  if (!missing.empty())
    imported.notes.push_back(fmt::format("The file has no column for {}", fmt::join(missing, ", ")));
  ProblemList padded;
  for (std::size_t at = 0; at < imported.records.size(); ++at) {
    const std::string_view key = imported.records.key(at);
    if (csv::trimmed(key) != key) padded.add(imported.records.line(at), in_quotes(key));
  }
  if (padded.count() == 0) return;
  imported.notes.push_back("Kept the spaces around these keys, which --trim would remove:" + padded.lines());
}

ImportedFile read_table(const std::filesystem::path& file, const Schema& schema, const ImportOptions& given) {
  ImportedFile imported;
  const std::unique_ptr<TableFile> table = open_table(file, schema, given, imported.notes);
  const ImportOptions& options = table->options();
  RecordReader reader(*table, schema);
  imported.fields = reader.fields();
  Plausibility plausibility(schema, reader.counted_times(*table, given.date_formats));
  imported.bad_rows = walk_rows(*table, options.max_bad_rows, imported.notes, [&](const csv::TableRow& row) {
    const Row& values = reader.read(row);
    imported.records.add(values, row.line);
    plausibility.add(values);
    table->add_values(schema, values);
  });
  imported.passed_over = table->passed_over();
  imported.has_spare_cells = table->has_spare_cells();
  imported.is_last_row_whole = table->row_ends().is_last_whole();
  ImportOptions with_units = given;
  with_units.units = check_units(*table, reader.number_columns());
  imported.options = options_to_json(schema, with_units, *table);
  imported.is_trusted = options.trusted;
  reader.numbers().check(*table, imported.notes);
  if (const std::optional<CellAt>& cell = reader.padded())
    imported.notes.push_back("Kept the spaces around text, which --trim would remove: " + cell->describe());
  if (const std::size_t count = imported.records.size(); count > 0) {
    plausibility.check(imported.records.row(count - 1), imported.records.line(count - 1));
  }
  if (table->key().value_or(0) == 0) check_commented_rows(imported.records, options);
  check_odd_rows(schema, imported.fields, imported.records, options);
  imported.records.sort();
  settle_repeats(imported, options.repeated_keys);
  note_oddities(imported, schema);
  return imported;
}

ImportedFile read_update_rows(const std::filesystem::path& file, const Schema& schema) {
  ImportedFile imported;
  const std::unique_ptr<TableFile> table = open_table(file, schema, {.all_rows = true}, imported.notes);
  RecordReader reader(*table, schema);
  imported.fields = reader.fields();
  walk_rows(*table, 0, imported.notes,
            [&](const csv::TableRow& row) { imported.records.add(reader.read(row), row.line); });
  if (imported.records.size() == 0) throw InputError("it has no updates");
  return imported;
}

ImportedFile naming_errors(const std::filesystem::path& file, const std::function<ImportedFile()>& read) {
  try {
    return read();
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

}  // namespace

ImportedFile read_updates(const std::filesystem::path& file, const Schema& schema) {
  return naming_errors(file, [&] { return read_update_rows(file, schema); });
}

ImportedFile read_records(const std::filesystem::path& file, const Schema& schema,
                          const ImportOptions& options) {
  return naming_errors(file, [&] { return read_table(file, schema, options); });
}

}  // namespace kestrel::importer
