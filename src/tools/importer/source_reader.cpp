#include "tools/importer/source_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "base/csv/column_name.h"
#include "base/record/drop_mark.h"
#include "base/record/text.h"
#include "tools/importer/exports.h"
#include "tools/importer/problem_list.h"
#include "tools/importer/record_maker.h"
#include "tools/importer/row_lots.h"
#include "tools/importer/saved_options.h"
#include "tools/importer/source_options.h"
#include "tools/importer/source_table.h"

namespace kestrel::importer {
namespace {

/// A file with so many more bad rows than are allowed is not read to its end.
constexpr std::size_t kBadRowsCounted = 1000;

/// Text in another encoding is hardly ever valid UTF-8 too.
void check_not_utf8(const InputFile& file, const std::string& encoding) {
  if (encoding.empty() || csv::same_header(encoding, "utf-8") || csv::same_header(encoding, "utf8")) return;
  const auto is_ascii = [](unsigned char byte) { return byte < 0x80; };
  const csv::TextSource text = file.text("");
  std::string_view piece = text();
  while (!piece.empty() && std::ranges::all_of(piece, is_ascii)) piece = text();
  // A piece may end within a letter.
  for (int cut = 0; cut < 3 && !piece.empty() && !is_utf8(piece); ++cut) piece.remove_suffix(1);
  if (std::ranges::all_of(piece, is_ascii) || !is_utf8(piece)) return;
  throw Misfit(fmt::format(
      "it reads as UTF-8, and the source is in {0}: give --encoding utf-8 or --encoding {0}", encoding));
}

void drop_repeated_keys(FileRecords& read, RepeatedKeys rule) {
  const RecordSet& records = read.records;
  ProblemList repeats;
  for (std::size_t at = 1; at < records.size(); ++at) {
    if (records.key(at) == records.key(at - 1))
      repeats.add(records.line(at),
                  fmt::format("{} is also on line {}", in_quotes(records.key(at)), records.line(at - 1)));
  }
  if (repeats.count() == 0) return;
  if (rule == RepeatedKeys::kRefuse) {
    throw InputError(
        fmt::format("repeated keys ({}):{}\nMake the key of more columns with --key, or choose a row with "
                    "--repeated-keys",
                    repeats.count(), repeats.lines()));
  }
  read.notes.push_back(fmt::format("Left out rows with a repeated key ({})", repeats.count()));
  read.records.drop_repeats(rule);
}

struct ReadSlice {
  void read(std::span<const csv::TableRow> rows) {
    for (const csv::TableRow& row : rows) {
      try {
        records.add(maker->read(row), row.line);
        if (maker->is_delete()) delete_lines.push_back(row.line);
      } catch (const InputError& error) {
        bad_rows.emplace_back(row.line, error.what());
      }
    }
  }

  std::unique_ptr<RecordMaker> maker;
  RecordSet records;
  std::vector<std::uint64_t> delete_lines;
  std::vector<std::pair<std::uint64_t, std::string>> bad_rows;
};

/// Reads the rows on several threads, and leaves `maker` as if it had read them all.
std::deque<ReadSlice> read_slices(std::span<const csv::TableRow> rows, const Source& source,
                                  const Schema& schema, RecordMaker& maker) {
  constexpr std::size_t kRowsInSlice = 1024;
  std::deque<ReadSlice> slices((rows.size() + kRowsInSlice - 1) / kRowsInSlice);
  for (std::size_t done = 0; done < slices.size();) {
    const std::size_t count = maker.knows_width() ? slices.size() - done : 1;
    on_all_cores()(count, [&](std::size_t index) {
      ReadSlice& slice = slices[done + index];
      slice.maker = std::make_unique<RecordMaker>(source, schema);
      slice.maker->take_width_of(maker);
      const auto rest = rows.subspan((done + index) * kRowsInSlice);
      slice.read(rest.first(std::min(rest.size(), kRowsInSlice)));
    });
    for (const std::size_t end = done + count; done < end; ++done) maker.absorb(*slices[done].maker);
  }
  return slices;
}

std::optional<std::string> key_if_record(const csv::StoredRow& row, const Source& source,
                                         const Schema& schema) {
  try {
    return std::get<std::string>(RecordMaker(source, schema).read(row.view())[kKeyField]);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

/// The records stay in the file's order. Returns the lines that name deletes.
std::vector<std::uint64_t> read_rows(const InputFile& file, Source source, const Schema& schema,
                                     const ImportOptions& options, FileRecords& read) {
  SourceTable table(file, source, options.separator);
  source.trim = source.trim || table.is_padded();
  RecordMaker maker(source, schema);
  std::vector<std::uint64_t> delete_lines;
  ProblemList bad_rows;
  const auto has_enough = [&] {
    return bad_rows.count() >= kBadRowsCounted && bad_rows.count() > options.max_bad_rows;
  };
  bool uncounted = false;
  const auto take = [&](std::span<const csv::TableRow> rows) {
    for (const ReadSlice& slice : read_slices(rows, source, schema, maker)) {
      read.records.append(slice.records);
      delete_lines.insert(delete_lines.end(), slice.delete_lines.begin(), slice.delete_lines.end());
      for (const auto& [line, problem] : slice.bad_rows) {
        uncounted = has_enough();
        if (!uncounted) bad_rows.add(line, problem);
      }
    }
    return !has_enough();
  };
  const bool unread = read_in_lots([&] { return table.next(); }, take);
  if (bad_rows.count() > options.max_bad_rows)
    throw Misfit(fmt::format("bad rows ({}{}):{}", bad_rows.count(), unread || uncounted ? " or more" : "",
                             bad_rows.lines()));
  table.finish();
  if (table.ends_within_row() && !source.no_final_break && !file.is_packed()) {
    throw InputError(
        "its last row has no line break, so the file may have been cut within its last cell. If it is whole, "
        "give --no-final-break. If its provider never writes one, say `no_final_break = true` in the source");
  }
  if (!options.decimal_mark) maker.check_decimal_mark(table.separator());
  if (!options.overruled.contains(Check::kQuotes)) maker.check_quotes();
  if (!options.overruled.contains(Check::kWidth)) maker.check_against_header(table.header_width());

  read.fields = maker.fields();
  read.too_few_decimals = maker.too_few_decimals();

  read.is_wider_than_header = maker.width() > table.header_width();
  read.left_out = table.lines_between();
  for (const csv::StoredRow& row : table.rows_around()) {
    if (std::optional<std::string> key = key_if_record(row, source, schema))
      read.left_out.insert(std::move(*key));
  }
  read.bad_rows = bad_rows.count();
  if (read.bad_rows > 0)
    read.notes.push_back(fmt::format("Left out bad rows ({}):{}", read.bad_rows, bad_rows.lines()));
  return delete_lines;
}

auto naming_file(const InputFile& file, const std::string& source_name, const auto& work) {
  try {
    return work();
  } catch (const Misfit& misfit) {
    if (source_name.empty()) throw InputError(fmt::format("{}: {}", file.name(), misfit.what()));
    throw InputError(
        fmt::format("{0} does not fit the source {1}: {2}\nIf the file is right, change the source:\n"
                    "  kestrel source draft {0} --name {1} --config SERVER.toml > {1}.toml\n"
                    "  kestrel source apply {1}.toml --config SERVER.toml",
                    file.name(), source_name, misfit.what()));
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", file.name(), error.what()));
  }
}

Source source_of_header(const csv::TableRow& header, const Schema& schema, const ImportOptions& options) {
  Source source{.role = Role::kUpdates, .key = {.joiner = options.key_joiner.value_or(SourceKey().joiner)}};
  for (const std::string_view cell : header.cells) {
    SourceColumn& column =
        source.columns.emplace_back(SourceColumn{.header = std::string(csv::trimmed(cell))});
    const std::optional<FieldIndex> field = field_called(schema, column.header);
    if (field == kKeyField) source.key.columns.push_back(column.header);
    if (field > kKeyField) column.field = schema.fields[*field].name;
  }
  while (!source.columns.empty() && source.columns.back().header.empty()) source.columns.pop_back();
  if (source.key.columns.empty() && has_exports_key(source))
    source.key.columns = {source.columns.front().header};
  if (source.key.columns.size() > 1) throw InputError("its header has the key twice");
  if (!options.key_columns.empty()) source.key.columns = options.key_columns;
  const auto lists = [&](const std::vector<std::string>& names, std::size_t at) {
    return std::ranges::any_of(names,
                               [&](const std::string& name) { return source.find_column(name) == at; });
  };
  for (std::size_t at = 0; at < source.columns.size() - (ends_like_export(source) ? 1 : 0); ++at) {
    if (source.columns[at].field.empty() && !lists(source.key.columns, at) &&
        !lists(options.ignored_columns, at)) {
      throw InputError(fmt::format("line {} has {} in column {}, which is not the name of a field",
                                   header.line, in_quotes(source.columns[at].header), at + 1));
    }
  }
  if (source.key.columns.empty())
    throw InputError(fmt::format("its header lacks the key, {}", in_quotes(schema.fields[kKeyField].name)));
  return source;
}

}  // namespace

std::optional<std::string> layout_difference(const InputFile& file, const Source& source,
                                             const ImportOptions& options) {
  std::optional<Source> optioned;
  try {
    optioned = source_with_options(source, options);
    const SourceTable table(file, *optioned, options.separator);
    return std::nullopt;
  } catch (const Misfit& misfit) {
    return misfit.what();
  } catch (const InputError& error) {
    // The options, or an encoding, may suit another source.
    if (!optioned || !source.encoding.empty()) return error.what();
    throw InputError(fmt::format("{}: {}", file.name(), error.what()));
  }
}

FileRecords read_file(const InputFile& file, const Source& source, const Schema& schema,
                      const ImportOptions& options) {
  return naming_file(file, source.name, [&] {
    check_source(source, schema);
    const Source optioned = source_with_options(source, options);
    if (options.encoding.empty()) check_not_utf8(file, source.encoding);
    FileRecords read;
    const std::vector<std::uint64_t> delete_lines = read_rows(file, optioned, schema, options, read);
    read.records.sort();
    drop_repeated_keys(read, optioned.repeated_keys);
    read.deletes = read.records.take_lines(delete_lines);
    return read;
  });
}

Source correction_source(const InputFile& file, const Schema& schema, const ImportOptions& options) {
  return naming_file(file, "", [&] {
    csv::RowReader rows(file.text(options.encoding), options.separator);
    const csv::TableRow* header = rows.next();
    if (header == nullptr) throw InputError("it has no header");
    Source source = source_of_header(*header, schema, options);
    if (is_export(file, schema)) {
      admit_any_value(source, schema);
    } else if (!options.alone) {
      add_remembered_meanings(source, saved_in(schema).options);
    }
    check_source(source, schema);
    return source;
  });
}

bool is_export(const InputFile& file, const Schema& schema) {
  try {
    csv::RowReader rows(file.text(""), ',');
    const csv::TableRow* header = rows.next();
    if (header == nullptr || std::ranges::equal(header->cells, saved_in(schema).header)) return false;
    // A rebuild may rename its fields, or leave some out.
    return (header->cells.back() == "present" && std::ranges::count(header->cells, kDropMarkName) > 0) ||
           is_source_of_export(source_of_header(*header, schema, {}));
  } catch (const InputError&) {
    return false;
  }
}

RecordSet read_sample_updates(const InputFile& file, const Schema& schema) {
  Source source = correction_source(file, schema);
  for (SourceColumn& column : source.columns) column.exponents = column.leading_zeros = true;
  source.no_final_break = true;
  return naming_file(file, "", [&] {
    FileRecords read;
    read_rows(file, source, schema, {}, read);
    if (read.records.size() == 0) throw InputError("it has no updates");
    return std::move(read.records);
  });
}

}  // namespace kestrel::importer
