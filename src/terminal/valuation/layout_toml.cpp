#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "base/record/basics.h"
#include "base/record/text.h"
#include "terminal/valuation/cells.h"
#include "terminal/valuation/layout.h"
#include "terminal/valuation/own_choices.h"

namespace kestrel::valuation {
namespace {

constexpr std::int64_t kLayoutFormat = 2;
/// It does not say whose its choices are.
constexpr std::int64_t kOwnerlessFormat = 1;

std::string toml_string(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string toml_list(const std::set<std::string>& texts) {
  std::vector<std::string> items;
  std::ranges::transform(texts, std::back_inserter(items), toml_string);
  return fmt::format("[{}]", fmt::join(items, ", "));
}

std::string toml_rule(const Rule& rule) { return toml_string(rule.open ? "?" : rule.text()); }

std::string toml_column(const Column& column) {
  std::string text = "  { header = " + toml_string(column.header);
  if (column.role != Role::kListed || column.open || !column.means.empty())
    text += ", is = " + toml_string(column.open ? "?" : column.role_text());
  if (!column.currency.empty()) text += ", currency = " + toml_string(column.currency);
  if (column.per_dollar > 0) text += fmt::format(", per_dollar = {:.3g}", column.per_dollar);
  std::vector<std::string> values;
  for (const auto& [value, rule] : column.values)
    values.push_back(toml_string(value) + " = " + toml_rule(rule));
  if (!values.empty()) text += fmt::format(", values = {{ {} }}", fmt::join(values, ", "));
  std::vector<std::string> rows;
  for (const auto& [value, wordings] : column.only_on)
    rows.push_back(toml_string(value) + " = " + toml_list(wordings));
  if (!rows.empty()) text += fmt::format(", only_on = {{ {} }}", fmt::join(rows, ", "));
  return text + " },\n";
}

std::string toml_row(const RowIdentity& row) {
  return fmt::format(
      "\n[[rows]]\nsymbol = {}\nwording = {}\nquantity = {}\nearlier = {}\nportfolio = {}\ntitle = {}\n",
      toml_string(row.symbol), toml_string(row.wording), toml_string(row.quantity), row.earlier,
      toml_string(row.portfolio), toml_string(row.title));
}

/// An empty one stands for a setting that is left out.
template <class Type>
const Type& node_as(const toml::node* node, std::string_view kind) {
  static const Type kEmpty;
  if (node == nullptr) return kEmpty;
  if (const auto* found = node->as<Type>()) return *found;
  throw InputError(fmt::format("line {}: this must be {}", node->source().begin.line, kind));
}
const toml::table& table_at(const toml::node* node) { return node_as<toml::table>(node, "a table"); }
const toml::array& list_at(const toml::node* node) { return node_as<toml::array>(node, "a list"); }

std::string text_at(const toml::node* node) {
  const std::string text = node_as<toml::value<std::string>>(node, "text in quotes").get();
  return text;
}

/// A misspelt setting, if passed over, could give a wrong total.
const toml::table& with_only(const toml::node* node, std::initializer_list<std::string_view> names) {
  for (const auto& [key, value] : table_at(node)) {
    if (std::ranges::count(names, key.str()) > 0) continue;
    throw InputError(fmt::format("line {}: {} is not one of: {}", key.source().begin.line,
                                 in_quotes(key.str()), fmt::join(names, ", ")));
  }
  return table_at(node);
}

auto choice_at(const toml::node* node, const auto& parse) {
  const std::string text = text_at(node);
  try {
    return parse(text);
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("line {}: {}", node == nullptr ? 0 : node->source().begin.line, error.what()));
  }
}

Rules rules_at(const toml::node* node) {
  Rules rules;
  for (const auto& [key, value] : table_at(node)) {
    const Rule rule = choice_at(&value, parse_rule);
    if (rules.emplace(folded(key.str()), rule).first->second != rule)
      throw InputError(
          fmt::format("line {}: {} has two meanings", key.source().begin.line, in_quotes(key.str())));
  }
  return rules;
}

std::set<std::string> folded_texts_at(const toml::node* node) {
  std::set<std::string> texts;
  for (const toml::node& item : list_at(node)) texts.insert(folded(text_at(&item)));
  return texts;
}

TextSets text_sets_at(const toml::node* node) {
  TextSets sets;
  for (const auto& [key, texts] : table_at(node)) {
    std::set<std::string>& set = sets[std::string(key.str())];
    for (const toml::node& item : list_at(&texts)) set.insert(text_at(&item));
  }
  return sets;
}

void add_row(Layout& layout, const toml::node& node) {
  // The first format has `others`. Its rows name no portfolio's id, so they only raise questions.
  const toml::table& row = with_only(
      &node, {"symbol", "wording", "quantity", "earlier", "portfolio", "title", "others", "is", "alias"});
  const RowIdentity key{text_at(row.get("symbol")),    text_at(row.get("wording")),
                        text_at(row.get("quantity")),  row["earlier"].value_or(0),
                        text_at(row.get("portfolio")), text_at(row.get("title"))};
  if (row.contains("alias")) layout.row_aliases[key] = text_at(row.get("alias"));
  if (row.contains("is") || !row.contains("alias")) layout.rows[key] = choice_at(row.get("is"), parse_rule);
}

Table table_from(const toml::node& node) {
  Table table;
  for (const toml::node& item : list_at(with_only(&node, {"columns"}).get("columns"))) {
    const toml::table& column =
        with_only(&item, {"header", "is", "values", "currency", "per_dollar", "only_on"});
    const Column is = column.contains("is") ? choice_at(column.get("is"), parse_role) : Column();
    table.columns.push_back({text_at(column.get("header")), is.role, rules_at(column.get("values")),
                             text_at(column.get("currency")), column["per_dollar"].value_or(0.0), false,
                             text_sets_at(column.get("only_on")), is.means});
  }
  return table;
}

char character_at(const toml::node* node, std::string_view allowed, char otherwise) {
  if (node == nullptr) return otherwise;
  const std::string text = text_at(node);
  if (text.size() == 1 && allowed.find(text) != std::string::npos) return text.front();
  throw InputError(
      fmt::format("line {}: this must be one of {}", node->source().begin.line, in_quotes(allowed)));
}

}  // namespace

std::string to_toml(const Layout& layout) {
  std::string text = fmt::format("format = {}\n", kLayoutFormat);
  if (!layout.portfolio.empty()) text += "portfolio = " + toml_string(layout.portfolio) + "\n";
  if (layout.decimal_mark != 0) {
    text += fmt::format("decimal_mark = \"{}\"\nseparator = {}\n", layout.decimal_mark,
                        toml_string({&layout.separator, 1}));
  }
  if (layout.mark_is_firm) text += "mark_is_firm = true\n";
  if (!layout.encoding.empty()) text += "encoding = " + toml_string(layout.encoding) + "\n";
  if (layout.repeats) text += layout.repeats->open ? "repeats = \"?\"\n" : "repeats = true\n";
  if (layout.repeated_tables)
    text += fmt::format("repeated_tables = {}\n", layout.repeated_tables->open ? "\"?\"" : "true");
  if (!layout.required.empty()) text += "required = " + toml_list(layout.required) + "\n";
  if (!layout.signs.empty()) text += "signs = " + toml_list(layout.signs) + "\n";
  if (!layout.untried.empty()) text += "untried = " + toml_list(layout.untried) + "\n";
  if (!layout.overrules.empty()) text += "overrules = " + toml_list(layout.overrules) + "\n";
  for (const Table& table : layout.tables) {
    text += "\n[[tables]]\ncolumns = [\n";
    for (const Column& column : table.columns) text += toml_column(column);
    text += "]\n";
  }
  for (const auto& [row, rule] : layout.rows) text += toml_row(row) + "is = " + toml_rule(rule) + "\n";
  for (const auto& [row, key] : layout.row_aliases)
    text += toml_row(row) + "alias = " + toml_string(key) + "\n";
  const auto add_section = [&](std::string_view name, const auto& entries, const auto& spell) {
    if (!entries.empty()) text += fmt::format("\n[{}]\n", name);
    for (const auto& [key, value] : entries) text += toml_string(key) + " = " + spell(value) + "\n";
  };
  add_section("lines", layout.lines, toml_rule);
  add_section("aliases", layout.aliases, toml_string);
  add_section("sums", layout.sums, toml_list);
  add_section("asks", layout.asks, toml_list);
  add_section("known", layout.known, toml_list);
  return text;
}

Layout parse_layout(std::string_view toml) try {
  const toml::table file = toml::parse(toml);
  const std::int64_t format = file["format"].value_or(std::int64_t{0});
  if (format != kLayoutFormat && format != kOwnerlessFormat)
    throw InputError(
        fmt::format("this release reads layouts with format = {} or {}", kOwnerlessFormat, kLayoutFormat));
  with_only(&file, {"format", "portfolio", "decimal_mark", "separator", "mark_is_firm", "encoding", "repeats",
                    "repeated_tables", "required", "signs", "untried", "overrules", "tables", "rows", "lines",
                    "aliases", "sums", "asks", "known"});
  Layout layout{.portfolio = text_at(file.get("portfolio")),
                .lines = rules_at(file.get("lines")),
                .asks = text_sets_at(file.get("asks")),
                .decimal_mark = character_at(file.get("decimal_mark"), ".,", 0),
                .separator = character_at(file.get("separator"), ",;\t|", ','),
                .mark_is_firm = node_as<toml::value<bool>>(file.get("mark_is_firm"), "true or false").get(),
                .encoding = text_at(file.get("encoding")),
                .required = folded_texts_at(file.get("required")),
                .signs = folded_texts_at(file.get("signs")),
                .untried = folded_texts_at(file.get("untried")),
                .sums = text_sets_at(file.get("sums")),
                .overrules = folded_texts_at(file.get("overrules"))};
  if (node_as<toml::value<bool>>(file.get("repeats"), "true or false").get()) layout.repeats.emplace();
  if (node_as<toml::value<bool>>(file.get("repeated_tables"), "true or false").get())
    layout.repeated_tables.emplace();
  for (const toml::node& table : list_at(file.get("tables"))) layout.tables.push_back(table_from(table));
  for (const toml::node& row : list_at(file.get("rows"))) add_row(layout, row);
  for (const auto& [spelling, key] : table_at(file.get("aliases")))
    layout.aliases.emplace(spelling.str(), text_at(&key));
  for (const auto& [symbol, names] : table_at(file.get("known")))
    layout.known.emplace(symbol.str(), folded_texts_at(&names));
  if (format == kOwnerlessFormat) disown_choices(layout);
  return layout;
} catch (const toml::parse_error& error) {
  throw InputError(fmt::format("line {}: {}", error.source().begin.line, error.description()));
}

}  // namespace kestrel::valuation
