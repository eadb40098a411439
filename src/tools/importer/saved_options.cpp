#include "tools/importer/saved_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/csv/column_name.h"
#include "base/record/text.h"
#include "base/record/time_spelling.h"

namespace kestrel::importer {
namespace {

using Json = nlohmann::ordered_json;
using Names = std::vector<std::string>;

constexpr std::size_t kSampleBytes = 2 * csv::kMaxRowBytes;
constexpr const char* kHeader = "header";

/// Calls `visit` with the name of each option that is remembered, and its member of each of `options`.
void for_each_option(const auto& visit, auto&... options) {
  visit("separator", options.separator...);
  visit("encoding", options.encoding...);
  visit("columns", options.column_names...);
  visit("ignore_columns", options.ignored_columns...);
  visit("header_line", options.header_line...);
  visit("footer_rows", options.footer_rows...);
  visit("all_rows", options.all_rows...);
  visit("trim", options.trim...);
  visit("key", options.key_columns...);
  visit("key_joiner", options.key_joiner...);
  visit("repeated_keys", options.repeated_keys...);
  visit("no_value", options.no_value...);
  visit("date_format", options.date_formats...);
  visit("unit", options.units...);
  visit("utc_offset", options.utc_offset...);
  visit("decimal_mark", options.decimal_mark...);
  visit("apostrophe_thousands", options.apostrophe_thousands...);
}

template <typename T>
bool is_set(const T& value) {
  return value != T();
}

Json spelled(const auto& value) { return value; }
Json spelled(char value) { return std::string(1, value); }
Json spelled(RepeatedKeys value) { return value == RepeatedKeys::kKeepFirst ? "first" : "last"; }
template <typename T>
Json spelled(const std::optional<T>& value) {
  return value ? spelled(*value) : Json();
}

void take(const Json& json, auto& value) { json.get_to(value); }
void take(const Json& json, char& value) {
  if (json.get<std::string>().size() != 1) throw InputError(json.dump() + " is not one character");
  value = json.get<std::string>()[0];
}
void take(const Json& json, RepeatedKeys& value) {
  if (json != "first" && json != "last") throw InputError(json.dump() + " is neither first nor last");
  value = json == "first" ? RepeatedKeys::kKeepFirst : RepeatedKeys::kKeepLast;
}
template <typename T>
void take(const Json& json, std::optional<T>& value) {
  take(json, value.emplace());
}

SavedOptions parse_options(const std::string& text) {
  SavedOptions saved;
  Json json = text.empty() ? Json::object() : Json::parse(text);
  const auto take_member = [&](const char* name, auto& value) {
    if (json.contains(name)) take(json[name], value);
    json.erase(name);
  };
  for_each_option(take_member, saved.options);
  take_member(kHeader, saved.header);
  if (saved.header != saved.options.column_names) saved.options.known_header = saved.header;
  if (!json.empty()) throw InputError(in_quotes(json.begin().key()) + " is not an option");
  if (saved.options.footer_rows > kMostFooterRows) throw InputError("footer_rows is too large");
  if (const char mark = saved.options.decimal_mark.value_or('.'); mark != '.' && mark != ',')
    throw InputError("decimal_mark is neither a point nor a comma");
  return saved;
}

void add_missing(Names& list, const Names& more, const auto& replaces) {
  const Names given = list;
  std::ranges::copy_if(more, std::back_inserter(list), [&](const std::string& entry) {
    return std::ranges::none_of(given, [&](const std::string& it) { return replaces(it, entry); });
  });
}

bool is_for_same_column(std::string_view one, std::string_view other) {
  return is_same_name(column_of_entry(one), column_of_entry(other));
}

/// What any file can take from options that were saved for a file of another kind.
ImportOptions meanings_only(const ImportOptions& saved) {
  return {.ignored_columns = saved.ignored_columns,
          .trim = saved.trim,
          .key_columns = saved.key_columns,
          .key_joiner = saved.key_joiner,
          .no_value = saved.no_value,
          .date_formats = saved.date_formats,
          .units = saved.units,
          .utc_offset = saved.utc_offset};
}

/// `header` is that of the file for which the options were given. Where it had both "Close" and "Close
/// (USD)", an option for the one does not hold for the other.
void drop_absent_columns(ImportOptions& options, const TableFile& table, const Names& header,
                         std::string_view key_field) {
  const auto was_column = [&](std::string_view name) {
    return std::ranges::any_of(header, [&](const std::string& it) { return is_same_name(it, name); });
  };
  const auto absent = [&](std::string_view name) {
    const std::optional<std::size_t> column = table.find_column(name);
    if (name.empty() || !column) return !name.empty();
    const std::string& found = table.columns()[*column];
    if (name != found && std::ranges::count(header, name) > 0 && std::ranges::count(header, found) > 0)
      return true;
    return !is_same_name(name, found) && was_column(name) && was_column(found);
  };
  const auto for_absent = [&](const std::string& entry) { return absent(column_of_entry(entry)); };
  std::erase_if(options.ignored_columns, absent);
  std::erase_if(options.no_value, for_absent);
  std::erase_if(options.date_formats, for_absent);
  std::erase_if(options.units, for_absent);
  const auto lacked = std::ranges::find_if(options.key_columns, absent);
  if (lacked == options.key_columns.end()) return;
  const auto is_key_field = [&](std::string_view name) { return is_same_name(name, key_field); };
  if (!is_key_field(*lacked) && std::ranges::any_of(options.key_columns, is_key_field))
    options.absent_key_column = *lacked;
  options.key_columns.clear();
}

/// Takes the start of a text out of `source`, and puts it back.
std::string peek(csv::TextSource& source) {
  std::string sample;
  for (std::string_view piece = source(); !piece.empty(); piece = source()) {
    sample += piece;
    if (sample.size() >= kSampleBytes) break;
  }
  source = [start = csv::whole_text(sample), rest = std::move(source)] {
    const std::string_view piece = start();
    return piece.empty() ? rest() : piece;
  };
  return sample;
}

/// For a file that is read in a remembered encoding. Text in another is hardly ever valid UTF-8 too.
csv::TextSource unless_utf8(csv::TextSource source, const std::string& encoding) {
  return [source = std::move(source), encoding, unchecked = std::string(), is_valid = true,
          is_ascii = true]() mutable {
    const std::string_view piece = source();
    if (!is_valid) return piece;
    const auto is_plain = [](unsigned char byte) { return byte < 0x80; };
    is_ascii = is_ascii && std::ranges::all_of(piece, is_plain);
    unchecked += piece;
    // A piece may end within a letter.
    const auto end =
        piece.empty() ? unchecked.end() : std::find_if(unchecked.rbegin(), unchecked.rend(), is_plain).base();
    is_valid = is_utf8(std::string_view(unchecked.begin(), end));
    unchecked.erase(unchecked.begin(), end);
    if (!piece.empty() || !is_valid || is_ascii) return piece;
    throw InputError(fmt::format(
        "the file reads as UTF-8, and the feed's files are in {0}: give --encoding utf-8 or --encoding {0}",
        encoding));
  };
}

/// Whether the file names its columns itself. `known_names` begin with the key's.
bool names_its_columns(const TableFile& table, const Names& known_names) {
  constexpr auto kKeyNames =
      std::to_array<std::string_view>({"symbol", "ticker", "isin", "code", "instrument"});
  const auto is_there = [&](const std::string& name) { return table.find_column(name).has_value(); };
  return table.has_header() &&
         (is_there(known_names.front()) || std::ranges::count_if(known_names, is_there) > 1 ||
          !csv::columns_called(table.columns(), kKeyNames).empty());
}

/// Remembered names replace only the very header that they were given for. Any other outranks them.
bool takes_saved_names(const SavedOptions& saved, const std::string& sample, ImportOptions layout,
                       const Names& known_names) {
  const TableFile named(csv::whole_text(sample), layout, known_names);
  if (named.has_header())
    return std::ranges::equal(named.own_names(), saved.header, {}, csv::folded_name, csv::folded_name) &&
           std::ranges::equal(named.own_names(), saved.header, std::not_fn(csv::differ_in_unit));
  layout.column_names.clear();
  return !names_its_columns(TableFile(csv::whole_text(sample), layout, known_names), known_names);
}

/// The saved options that suit the file which starts with `sample`.
ImportOptions suited(const SavedOptions& saved, const std::string& sample, const ImportOptions& given,
                     const Names& known_names) {
  ImportOptions options = saved.options;
  try {
    ImportOptions layout = merged(given, options);
    layout.ignored_columns.clear();
    layout.trusted = true;
    const bool has_saved_names = given.column_names.empty() && !options.column_names.empty();
    if (has_saved_names && !takes_saved_names(saved, sample, layout, known_names)) {
      options.column_names.clear();
      layout.column_names.clear();
    }
    const TableFile table(csv::whole_text(sample), layout, known_names);
    const auto is_there = [&](const std::string& name) { return table.find_column(name).has_value(); };
    const bool has_header = (has_saved_names && !options.column_names.empty()) ||
                            table.own_names() == saved.header || std::ranges::all_of(saved.header, is_there);
    if (table.fits_columns() && has_header) {
      drop_absent_columns(options, table, saved.header, known_names.front());
      return options;
    }
  } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): it is a file of another kind.
  }
  options = meanings_only(options);
  drop_absent_columns(options, TableFile(csv::whole_text(sample), given, known_names), saved.header,
                      known_names.front());
  return options;
}

Json to_json(const ImportOptions& options) {
  Json json = Json::object();
  for_each_option(
      [&](const char* name, const auto& value) {
        if (is_set(value)) json[name] = spelled(value);
      },
      options);
  return json;
}

std::string dumped(const Json& json) {
  try {
    return json.dump();
  } catch (const Json::exception&) {
    throw InputError("an option is not UTF-8");
  }
}

}  // namespace

/// Lists of marks and of ignored columns add up. A date format or a unit replaces those for the same column,
/// and a date format for all columns replaces all.
ImportOptions merged(ImportOptions given, const ImportOptions& saved) {
  add_missing(given.no_value, saved.no_value, std::equal_to());
  add_missing(given.ignored_columns, saved.ignored_columns, std::equal_to());
  add_missing(given.date_formats, saved.date_formats, [](std::string_view one, std::string_view other) {
    return column_of_entry(one).empty() || is_for_same_column(one, other);
  });
  add_missing(given.units, saved.units, is_for_same_column);
  if (given.key_columns.empty()) given.absent_key_column = saved.absent_key_column;
  given.known_header = saved.known_header;
  given.footer_is_remembered = !given.footer_rows;
  given.mark_is_remembered = !given.decimal_mark && saved.decimal_mark;
  for_each_option(
      [](const char* /*name*/, auto& value, const auto& other) { value = is_set(value) ? value : other; },
      given, saved);
  return given;
}

SavedOptions saved_in(const Schema& schema) {
  try {
    return parse_options(schema.import);
  } catch (const std::exception& error) {
    throw InputError(fmt::format(R"(the schema's "import" cannot be read: {})", error.what()));
  }
}

std::string options_to_json(const ImportOptions& options, const Names& columns) {
  Json json = to_json(options);
  if (json.empty()) return {};
  // Units alone need no header, which may be long.
  if (!columns.empty() && json.size() > json.count("unit")) json[kHeader] = columns;
  return dumped(json);
}

std::string options_to_json(const Schema& schema, const ImportOptions& given) {
  const SavedOptions saved = saved_in(schema);
  return options_to_json(merged(given, saved.options), saved.header);
}

std::string options_to_json(const Schema& schema, const ImportOptions& given, const TableFile& table) {
  const SavedOptions saved = given.alone ? SavedOptions() : saved_in(schema);
  const auto has_layout = [](const ImportOptions& it) { return to_json(it) != to_json(meanings_only(it)); };
  if (has_layout(saved.options) && !has_layout(table.options())) return options_to_json(schema, given);
  return options_to_json(
      merged(merged(table.options(), {.units = given.units}), meanings_only(saved.options)),
      table.own_names());
}

void check_saved_options(const Schema& schema) {
  const ImportOptions options = saved_in(schema).options;
  Names formats;
  for (const std::string& entry : options.date_formats) formats.push_back(entry.substr(entry.find('=') + 1));
  std::ignore = TimeSpelling(formats, options.utc_offset.empty() ? "Z" : options.utc_offset);
  if (!options.encoding.empty()) csv::decoded(csv::whole_text(""), options.encoding);
}

std::unique_ptr<TableFile> open_table(const std::filesystem::path& file, const Schema& schema,
                                      const ImportOptions& given, Names& notes) {
  Names known_names = given.key_columns;
  for (const Field& field : schema.fields) known_names.push_back(field.name);
  csv::TextSource source = csv::unpacked_file(file);
  if (schema.import.empty() || given.alone)
    return std::make_unique<TableFile>(std::move(source), given, known_names);
  const ImportOptions taken = suited(saved_in(schema), peek(source), given, known_names);
  const ImportOptions options = merged(given, taken);
  if (options.encoding != given.encoding && !is_same_name(options.encoding, "utf8"))
    source = unless_utf8(std::move(source), options.encoding);
  if (to_json(options) != to_json(given))
    notes.push_back("Reading the file with the options that the schema remembers: " +
                    dumped(to_json(options)));
  return std::make_unique<TableFile>(std::move(source), options, known_names);
}

}  // namespace kestrel::importer
