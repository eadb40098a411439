#include "tools/importer/source_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/csv/column_name.h"
#include "base/record/text.h"

namespace kestrel::importer {
namespace {

using ColumnList = std::vector<std::string> SourceColumn::*;

/// What a list of options gives to each column, under its name or else to all.
void add_entries(Source& source, const ImportOptions& options, const std::vector<std::string>& entries,
                 ColumnList list) {
  std::vector<std::vector<std::string>> own(source.columns.size());
  std::vector<std::string> shared;
  for (const std::string& entry : entries) {
    const std::string_view name = column_of_entry(entry);
    (name.empty() ? shared : own[column_called(source, options, name)])
        .push_back(entry.substr(entry.find('=') + 1));
  }
  // Marks add up, while a column's own formats replace all others.
  const bool adds_up = list == &SourceColumn::no_value;
  for (std::size_t at = 0; at < own.size(); ++at) {
    std::vector<std::string>& values = source.columns[at].*list;
    if (adds_up || own[at].empty()) own[at].insert(own[at].end(), shared.begin(), shared.end());
    if (!adds_up && !own[at].empty()) values.clear();
    for (const std::string& value : own[at]) {
      if (std::ranges::count(values, value) == 0) values.push_back(value);
    }
  }
}

bool has_given_names(const Source& source, const std::vector<std::string>& names) {
  return std::ranges::equal(names, source.columns, [](const std::string& name, const SourceColumn& column) {
    return column.field.empty() || csv::same_header(name, column.field) ||
           csv::same_header(name, column.header);
  });
}

/// A provider's file whose columns have moved, come or gone may still have only the names of fields.
void check_same_fields(const Source& correction, const Source& declared) {
  const auto is_in_file = [&](const std::string& label) { return correction.find_column(label).has_value(); };
  if (!declared.has_header || !std::ranges::all_of(declared.key.columns, is_in_file)) return;
  for (const SourceColumn& column : correction.columns) {
    const auto same = std::ranges::find_if(
        declared.columns, [&](const SourceColumn& it) { return csv::same_header(it.header, column.header); });
    if (same == declared.columns.end()) continue;
    const bool deletes =
        declared.deletes && &declared.columns[declared.column(declared.deletes->column)] == &*same;
    if (deletes || (!column.field.empty() && same->field != column.field)) {
      throw InputError(
          fmt::format("its column {} means something else in the source {}. If the file is not of that "
                      "source, name its fields with --columns",
                      in_quotes(column.header), in_quotes(declared.name)));
    }
  }
}

/// `lists` are the marks for no value of each source of the column's field.
void add_declared_marks(SourceColumn& column, const std::set<std::vector<std::string>>& lists,
                        bool is_trusted) {
  for (const std::vector<std::string>& list : lists) {
    for (const std::string& mark : list) {
      if (std::ranges::all_of(lists, [&](const auto& it) { return std::ranges::count(it, mark) > 0; })) {
        column.no_value.push_back(mark);
      } else if (!is_trusted) {
        column.doubted_marks.push_back(mark);
      }
    }
  }
}

}  // namespace

std::size_t column_called(const Source& source, const ImportOptions& options, std::string_view name) {
  const auto given = std::ranges::find(options.column_names, name);
  const auto place = static_cast<std::size_t>(given - options.column_names.begin());
  return given != options.column_names.end() && place < source.columns.size() ? place : source.column(name);
}

void add_options(Source& source, const ImportOptions& options) {
  if (!options.encoding.empty()) source.encoding = options.encoding;
  if (options.decimal_mark) source.decimal_mark = options.decimal_mark;
  if (!options.utc_offset.empty()) source.utc_offset = options.utc_offset;
  if (options.repeated_keys != RepeatedKeys::kRefuse) source.repeated_keys = options.repeated_keys;
  source.trim = source.trim || options.trim;
  source.no_final_break = source.no_final_break || options.no_final_break;
  source.apostrophe_thousands = source.apostrophe_thousands || options.apostrophe_thousands;
  add_entries(source, options, options.no_value, &SourceColumn::no_value);
  add_entries(source, options, options.date_formats, &SourceColumn::date_formats);
  for (const std::string& name : options.ignored_columns) {
    SourceColumn& column = source.columns[column_called(source, options, name)];
    column = {.header = column.header, .line_breaks = column.line_breaks};
  }
}

void add_remembered_meanings(Source& source, const ImportOptions& remembered) {
  ImportOptions meanings{.ignored_columns = remembered.ignored_columns,
                         .trim = remembered.trim,
                         .no_value = remembered.no_value,
                         .date_formats = remembered.date_formats,
                         .utc_offset = remembered.utc_offset};
  const auto is_absent = [&](std::string_view name) { return !name.empty() && !source.find_column(name); };
  const auto is_for_absent = [&](const std::string& entry) { return is_absent(column_of_entry(entry)); };
  std::erase_if(meanings.ignored_columns, is_absent);
  std::erase_if(meanings.no_value, is_for_absent);
  std::erase_if(meanings.date_formats, is_for_absent);
  add_options(source, meanings);
}

void add_declared_meanings(Source& correction, const std::vector<Source>& declared, const Schema& schema,
                           const ImportOptions& options) {
  if (options.column_names.empty()) {
    for (const Source& source : declared) check_same_fields(correction, source);
  } else if (!has_given_names(correction, options.column_names)) {
    throw InputError("--columns disagrees with its header");
  }
  std::set<std::string> offsets;
  for (SourceColumn& column : correction.columns) {
    const std::optional<FieldIndex> field = schema.find(column.field);
    if (!field) continue;
    std::set<std::vector<std::string>> date_formats;
    std::set<std::vector<std::string>> marks;
    std::set<std::string> signs;
    for (const Source& source : declared) {
      const auto same = std::ranges::find(source.columns, column.field, &SourceColumn::field);
      if (same == source.columns.end()) continue;
      marks.insert(same->no_value);
      column.leading_zeros = column.leading_zeros || same->leading_zeros;
      date_formats.insert(same->date_formats);
      signs.insert(same->sign);
      if (schema.fields[*field].type == FieldType::kTimestamp) offsets.insert(source.utc_offset);
      correction.trim = correction.trim || source.trim;
      correction.doubts_decimal_mark = correction.doubts_decimal_mark || source.decimal_mark == ',';
    }
    add_declared_marks(column, marks, options.overruled.contains(Check::kNoValue));
    // Where the sources differ, only a cell that needs neither is read.
    if (date_formats.size() > 1) column.date_formats.clear();
    if (date_formats.size() == 1) column.date_formats = *date_formats.begin();
    if (signs.size() == 1) column.sign = *signs.begin();
  }
  if (offsets.size() > 1 && options.utc_offset.empty())
    throw InputError("the sources give its times in different zones: give --utc-offset");
  if (offsets.size() == 1) correction.utc_offset = *offsets.begin();
}

Source source_with_options(Source source, const ImportOptions& options) {
  const auto refuse = [](std::string_view option) {
    throw InputError(fmt::format("{} disagrees with the source: leave it out, or change the source", option));
  };
  const auto is_same_column = [&](const std::string& given, const std::string& declared) {
    return column_called(source, options, given) == source.column(declared);
  };
  if (!options.column_names.empty() && !has_given_names(source, options.column_names)) refuse("--columns");
  if (!options.key_columns.empty() &&
      !std::ranges::equal(options.key_columns, source.key.columns, is_same_column))
    refuse("--key");
  if (options.key_joiner.value_or(source.key.joiner) != source.key.joiner) refuse("--key-joiner");
  if (options.footer_rows > source.below.size()) refuse("--footer-rows");
  add_options(source, options);
  return source;
}

}  // namespace kestrel::importer
