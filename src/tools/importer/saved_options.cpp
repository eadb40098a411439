#include "tools/importer/saved_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/csv/column_name.h"
#include "base/csv/text_source.h"
#include "base/record/text.h"
#include "base/record/time_spelling.h"

namespace kestrel::importer {
namespace {

using Json = nlohmann::ordered_json;
using Names = std::vector<std::string>;

constexpr const char* kHeader = "header";

/// Calls `visit` with the name of each option that is remembered, and its member of each of `options`.
void for_each_option(const auto& visit, auto&... options) {
  visit("separator", options.separator...);
  visit("encoding", options.encoding...);
  visit("columns", options.column_names...);
  visit("ignore_columns", options.ignored_columns...);
  visit("header_line", options.header_line...);
  visit("footer_rows", options.footer_rows...);
  visit("trim", options.trim...);
  visit("key", options.key_columns...);
  visit("key_joiner", options.key_joiner...);
  visit("repeated_keys", options.repeated_keys...);
  visit("no_value", options.no_value...);
  visit("date_format", options.date_formats...);
  visit("utc_offset", options.utc_offset...);
  visit("decimal_mark", options.decimal_mark...);
  visit("apostrophe_thousands", options.apostrophe_thousands...);
  visit("no_final_break", options.no_final_break...);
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
  // Schemas of 0.4.0 and before may have these. A source declares the lines that they were about.
  if (json.value("all_rows", false) && !saved.options.footer_rows) saved.options.footer_rows = 0;
  json.erase("all_rows");
  json.erase("unit");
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

}  // namespace

SavedOptions saved_in(const Schema& schema) {
  try {
    return parse_options(schema.import);
  } catch (const std::exception& error) {
    throw InputError(fmt::format(R"(the schema's "import" cannot be read: {})", error.what()));
  }
}

void check_saved_options(const Schema& schema) {
  const ImportOptions options = saved_in(schema).options;
  Names formats;
  for (const std::string& entry : options.date_formats) formats.push_back(entry.substr(entry.find('=') + 1));
  std::ignore = TimeSpelling(formats, options.utc_offset.empty() ? "Z" : options.utc_offset);
  if (!options.encoding.empty()) csv::decoded(csv::whole_text(""), options.encoding);
}

ImportOptions merged(ImportOptions given, const ImportOptions& saved) {
  add_missing(given.no_value, saved.no_value, std::equal_to());
  add_missing(given.ignored_columns, saved.ignored_columns, std::equal_to());
  add_missing(given.date_formats, saved.date_formats, [](std::string_view one, std::string_view other) {
    return column_of_entry(one).empty() || csv::same_header(column_of_entry(one), column_of_entry(other));
  });
  for_each_option(
      [](const char* /*name*/, auto& value, const auto& other) { value = is_set(value) ? value : other; },
      given, saved);
  return given;
}

std::string options_to_json(const ImportOptions& options, const Names& header) {
  Json json = Json::object();
  for_each_option(
      [&](const char* name, const auto& value) {
        if (is_set(value)) json[name] = spelled(value);
      },
      options);
  if (json.empty()) return {};
  if (!header.empty()) json[kHeader] = header;
  try {
    return json.dump();
  } catch (const Json::exception&) {
    throw InputError("an option or a header is not UTF-8");
  }
}

}  // namespace kestrel::importer
