#include "tools/importer/source.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <set>

#include "base/csv/column_name.h"
#include "base/csv/text_source.h"
#include "base/record/text.h"
#include "base/record/time_spelling.h"
#include "tools/importer/number_cell.h"

namespace kestrel::importer {
namespace {

constexpr std::size_t kLongestSourceName = 64;

void check_source_key(const Source& source) {
  if (source.key.columns.empty()) throw InputError("the key has no columns");
  for (const std::string& label : source.key.columns) std::ignore = source.column(label);
  const RE2 pattern(source.key.pattern, RE2::Quiet);
  if (!pattern.ok()) throw InputError("the key's pattern is no regular expression: " + pattern.error());
}

void check_source_columns(const Source& source) {
  std::set<std::string> fields;
  for (const SourceColumn& column : source.columns) {
    const auto refuse = [&](std::string_view problem) {
      throw InputError(fmt::format("the column {} {}", in_quotes(column.header), problem));
    };
    if (!column.field.empty() && !fields.insert(column.field).second)
      refuse("fills the same field as another");
    if (column.steady && column.field.empty()) refuse("is steady, and so must fill a field");
    if (column.only_when_listing && !column.live_prefixes.empty())
      refuse("has both only_when_listing and live_prefixes");
    if ((column.only_when_listing.value_or(false) || !column.live_prefixes.empty()) &&
        source.role == Role::kUpdates)
      refuse("is set only when listing, but its source lists no keys");
    if (currency_sign(column.sign) != column.sign) refuse("has a sign that is not one of $ € £ ¥ ₹ ₩");
    std::ignore = TimeSpelling(column.date_formats, source.utc_offset.empty() ? "Z" : source.utc_offset);
  }
  if (!source.has_header && source.key.pattern.empty())
    throw InputError("a source with no header must have a pattern for its key");
}

/// As `LastPrice` and `last_price` are.
bool same_but_for_spaces(std::string_view one, std::string_view other) {
  const auto joined = [](std::string_view name) {
    std::string folded = csv::folded_name(name);
    std::erase(folded, ' ');
    return folded;
  };
  return joined(one) == joined(other) && !csv::differ_in_unit(one, other);
}

}  // namespace

std::vector<std::string> Source::labels() const {
  std::vector<std::string> headers;
  for (const SourceColumn& it : columns)
    headers.push_back(it.header.empty() ? fmt::format("column_{}", headers.size() + 1) : it.header);
  return csv::distinct_names(headers);
}

std::optional<std::size_t> Source::find_column(std::string_view label) const {
  std::vector<std::string> names = labels();
  for (const SourceColumn& it : columns) names.push_back(it.field);
  auto found = std::ranges::find(names, label);
  if (found == names.end())
    found = std::ranges::find_if(names, [&](const std::string& it) { return csv::same_header(it, label); });
  if (found == names.end() || found->empty()) return std::nullopt;
  return static_cast<std::size_t>(found - names.begin()) % columns.size();
}

std::size_t Source::column(std::string_view label) const {
  if (const std::optional<std::size_t> found = find_column(label)) return *found;
  std::vector<std::string> names = labels();
  std::ranges::transform(names, names.begin(), in_quotes);
  throw InputError(
      fmt::format("there is no column {}. The columns are {}", in_quotes(label), fmt::join(names, ", ")));
}

std::optional<FieldIndex> field_called(const Schema& schema, std::string_view header) {
  if (const std::optional<FieldIndex> exact = schema.find(header)) return exact;
  for (const auto& are_alike : {&csv::same_header, &same_but_for_spaces}) {
    const auto is_alike = [&](const Field& field) { return are_alike(field.name, header); };
    if (std::ranges::count_if(schema.fields, is_alike) == 1)
      return schema.find(std::ranges::find_if(schema.fields, is_alike)->name);
  }
  return std::nullopt;
}

void check_source_name(std::string_view name) {
  static const RE2 kName(R"([\pL\pN_][\pL\pM\pN_.-]*)");
  if (name.size() <= kLongestSourceName && RE2::FullMatch(std::string(name), kName)) return;
  throw InputError(fmt::format(
      "{} cannot name a source: use up to {} bytes of letters, digits and _, with . or - after the first",
      in_quotes(name), kLongestSourceName));
}

void check_source(const Source& source) {
  if (source.columns.empty()) throw InputError("it has no columns");
  check_source_key(source);
  check_source_columns(source);
  if (source.is_foreign("")) throw InputError("a foreign prefix cannot be empty");
  if (!source.encoding.empty()) csv::decoded(csv::whole_text(""), source.encoding);
  if (!source.expires.empty()) std::ignore = source.column(source.expires);
  if (!source.deletes) return;
  std::ignore = source.column(source.deletes->column);
  if (source.deletes->cell.empty()) throw InputError("an empty cell cannot name a delete");
  if (source.role == Role::kUpdates) throw InputError("a source that only updates cannot have deletes");
}

void check_source(const Source& source, const Schema& schema) {
  check_source(source);
  for (const SourceColumn& column : source.columns) {
    if (column.field.empty() || schema.find(column.field).value_or(kKeyField) != kKeyField) continue;
    throw InputError(
        fmt::format("the column {} fills {}, which is {}", in_quotes(column.header), in_quotes(column.field),
                    schema.find(column.field) ? "the key: name the column under `key` instead"
                                              : "no field of the feed: `kestrel add-field` adds one"));
  }
  const std::optional<FieldIndex> expiry = expiry_field(source, schema);
  if (!source.expires.empty() && (!expiry || schema.fields[*expiry].type != FieldType::kTimestamp))
    throw InputError(fmt::format("the expiry {} must fill a timestamp field", in_quotes(source.expires)));
}

std::optional<FieldIndex> expiry_field(const Source& source, const Schema& schema) {
  if (source.expires.empty()) return std::nullopt;
  return schema.find(source.columns[source.column(source.expires)].field);
}

bool Source::is_foreign(std::string_view record_key) const {
  return std::ranges::any_of(foreign_prefixes,
                             [&](const std::string& prefix) { return record_key.starts_with(prefix); });
}

bool Source::lacks_steady_column() const {
  const auto fills = [](const SourceColumn& each) { return !each.field.empty(); };
  return !has_header && !nothing_steady && std::ranges::count_if(columns, fills) > 1 &&
         std::ranges::none_of(columns, &SourceColumn::steady);
}

std::vector<FieldIndex> steady_fields(const Source& source, const Schema& schema) {
  const bool all = source.lacks_steady_column();
  std::vector<FieldIndex> fields;
  for (const SourceColumn& column : source.columns) {
    if (const auto field = schema.find(column.field); field && (all || column.steady))
      fields.push_back(*field);
  }
  return fields;
}

}  // namespace kestrel::importer
