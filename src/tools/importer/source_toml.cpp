// A source as people read and edit it, and as the feed keeps it.
#include <fmt/format.h>
#include <re2/re2.h>

#include <nlohmann/json.hpp>

#include "base/config/settings_table.h"
#include "base/record/limits.h"
#include "base/record/text.h"
#include "tools/importer/source.h"

namespace kestrel::importer {
namespace {

using config::SettingsTable;
using Words = std::vector<std::string_view>;

const Words& role_words() {
  static const Words kWords = {"lists", "updates"};
  return kWords;
}

const Words& repeat_words() {
  static const Words kWords = {"refuse", "first", "last"};
  return kWords;
}

/// The first is the default.
std::size_t choice_of(const SettingsTable& table, std::string_view key, const Words& words) {
  const std::string word = table.text(key, std::string(words.front()));
  const auto found = std::ranges::find(words, word);
  if (found == words.end())
    table.refuse(key,
                 fmt::format(R"(wanted "{}", found {})", fmt::join(words, R"(" or ")"), in_quotes(word)));
  return static_cast<std::size_t>(found - words.begin());
}

SourceColumn parse_column(const SettingsTable& table) {
  table.allow_only({"header", "field", "steady", "sign", "exponents", "line_breaks", "leading_zeros",
                    "no_value", "date_formats", "decimals", "only_when_listing", "live_prefixes"});
  return {.header = table.text("header"),
          .field = table.text("field", ""),
          .steady = table.flag("steady", false),
          .sign = table.text("sign", ""),
          .exponents = table.flag("exponents", false),
          .line_breaks = table.flag("line_breaks", false),
          .leading_zeros = table.flag("leading_zeros", false),
          .no_value = table.texts("no_value"),
          .date_formats = table.texts("date_formats"),
          .decimals = static_cast<std::size_t>(table.integer("decimals", 0, kMaxScale, 0)),
          .only_when_listing = table.has("only_when_listing")
                                   ? std::optional(table.flag("only_when_listing", false))
                                   : std::nullopt,
          .live_prefixes = table.texts("live_prefixes")};
}

void parse_terms(const SettingsTable& table, Source& source) {
  source.name = table.text("name");
  source.role = static_cast<Role>(choice_of(table, "role", role_words()));
  source.foreign_prefixes = table.texts("foreign_prefixes");
  source.expires = table.text("expires", "");
  if (table.has("deletes")) {
    const SettingsTable deletes = table.table("deletes");
    deletes.allow_only({"column", "cell"});
    source.deletes = {deletes.text("column"), deletes.text("cell")};
  }
  const SettingsTable key = table.table("key");
  key.allow_only({"columns", "joiner", "pattern"});
  source.key = {key.texts("columns"), key.text("joiner", SourceKey().joiner), key.text("pattern", "")};
  source.repeated_keys = static_cast<RepeatedKeys>(choice_of(table, "repeated_keys", repeat_words()));
}

void parse_layout(const SettingsTable& table, Source& source) {
  const std::string separator = table.text("separator", ",");
  if (separator.size() != 1 || separator.find_first_of("\"\r\n") == 0)
    table.refuse("separator", "wanted one character, and neither a quote nor a line break");
  source.separator = separator.front();
  source.encoding = table.text("encoding", "");
  source.trim = table.flag("trim", false);
  if (table.has("decimal_mark"))
    source.decimal_mark = choice_of(table, "decimal_mark", {".", ","}) == 0 ? '.' : ',';
  source.apostrophe_thousands = table.flag("apostrophe_thousands", false);
  source.utc_offset = table.text("utc_offset", "");
  source.no_final_break = table.flag("no_final_break", false);
  source.has_header = table.flag("has_header", true);
  source.nothing_steady = table.flag("nothing_steady", false);
  source.above = table.texts("above");
  source.between = table.texts("between");
  source.below = table.texts("below");
  for (const SettingsTable& column : table.tables("columns")) source.columns.push_back(parse_column(column));
}

/// JSON's strings are TOML's too, but for the delete character.
std::string toml_value(std::string_view text) {
  if (!is_utf8(text)) throw InputError(in_quotes(text) + " is not UTF-8: name the file's --encoding");
  std::string quoted = nlohmann::json(text).dump();
  RE2::GlobalReplace(&quoted, "\x7F", R"(\\u007f)");
  return quoted;
}

std::string toml_value(const std::vector<std::string>& texts) {
  std::vector<std::string> items;
  for (const std::string& text : texts) items.push_back(toml_value(text));
  return fmt::format("[{}]", fmt::join(items, ", "));
}

/// The members of one table, less those that say nothing.
struct TomlMembers {
  std::vector<std::string> lines;

  void always(std::string_view key, const auto& spelled) {
    lines.push_back(fmt::format("{} = {}", key, spelled));
  }
  void text(std::string_view key, const auto& value) {
    if (!value.empty()) always(key, toml_value(value));
  }
  void flag(std::string_view key, bool value) {
    if (value) always(key, value);
  }
  /// One item to a line.
  void list(std::string_view key, const std::vector<std::string>& spelled) {
    always(key, spelled.empty() ? "[]" : fmt::format("[\n  {},\n]", fmt::join(spelled, ",\n  ")));
  }
  [[nodiscard]] std::string in_braces() const { return fmt::format("{{ {} }}", fmt::join(lines, ", ")); }
};

std::string column_to_toml(const SourceColumn& column) {
  TomlMembers out;
  out.always("header", toml_value(column.header));
  out.text("field", column.field);
  out.flag("steady", column.steady);
  out.text("sign", column.sign);
  out.flag("exponents", column.exponents);
  out.flag("line_breaks", column.line_breaks);
  out.flag("leading_zeros", column.leading_zeros);
  out.text("no_value", column.no_value);
  out.text("date_formats", column.date_formats);
  if (column.decimals > 0) out.always("decimals", column.decimals);
  if (column.only_when_listing) out.always("only_when_listing", *column.only_when_listing);
  out.text("live_prefixes", column.live_prefixes);
  return out.in_braces();
}

void print_terms(const Source& source, TomlMembers& out) {
  out.always("name", toml_value(source.name));
  out.always("role", toml_value(role_words()[static_cast<std::size_t>(source.role)]));
  out.text("foreign_prefixes", source.foreign_prefixes);
  out.text("expires", source.expires);
  if (source.deletes) {
    out.always("deletes", fmt::format("{{ column = {}, cell = {} }}", toml_value(source.deletes->column),
                                      toml_value(source.deletes->cell)));
  }
  TomlMembers key;
  key.text("columns", source.key.columns);
  if (source.key.joiner != SourceKey().joiner) key.always("joiner", toml_value(source.key.joiner));
  key.text("pattern", source.key.pattern);
  out.always("key", key.in_braces());
  if (source.repeated_keys != RepeatedKeys::kRefuse)
    out.text("repeated_keys", repeat_words()[static_cast<std::size_t>(source.repeated_keys)]);
}

void print_layout(const Source& source, TomlMembers& out) {
  const auto print_lines = [&out](std::string_view key, std::vector<std::string> lines) {
    for (std::string& line : lines) line = toml_value(line);
    out.list(key, lines);
  };
  out.text("separator", std::string(1, source.separator));
  out.text("encoding", source.encoding);
  out.flag("trim", source.trim);
  if (source.decimal_mark) out.text("decimal_mark", std::string(1, *source.decimal_mark));
  out.flag("apostrophe_thousands", source.apostrophe_thousands);
  out.text("utc_offset", source.utc_offset);
  out.flag("no_final_break", source.no_final_break);
  if (!source.has_header) out.always("has_header", false);
  out.flag("nothing_steady", source.nothing_steady);
  print_lines("above", source.above);
  if (!source.between.empty()) print_lines("between", source.between);
  print_lines("below", source.below);
  std::vector<std::string> columns;
  std::ranges::transform(source.columns, std::back_inserter(columns), column_to_toml);
  out.list("columns", columns);
}

}  // namespace

Source parse_source(std::string_view toml, const std::string& origin) {
  const SettingsTable table = SettingsTable::parse(toml, origin);
  // Sources of 0.6.0 and earlier may have grace_days, which now means nothing.
  table.allow_only({"name",
                    "role",
                    "grace_days",
                    "foreign_prefixes",
                    "expires",
                    "deletes",
                    "key",
                    "repeated_keys",
                    "separator",
                    "encoding",
                    "trim",
                    "decimal_mark",
                    "apostrophe_thousands",
                    "utc_offset",
                    "no_final_break",
                    "has_header",
                    "nothing_steady",
                    "above",
                    "between",
                    "below",
                    "columns"});
  Source source;
  parse_terms(table, source);
  parse_layout(table, source);
  try {
    check_source_name(source.name);
    check_source(source);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", origin, error.what()));
  }
  return source;
}

std::string source_to_toml(const Source& source) {
  TomlMembers out;
  print_terms(source, out);
  print_layout(source, out);
  return fmt::format("{}\n", fmt::join(out.lines, "\n"));
}

}  // namespace kestrel::importer
