#include "base/record/drop_mark.h"

#include <fmt/format.h>

#include <algorithm>

namespace kestrel {
inline namespace record {
namespace {

FieldIndex append_drop_mark(Schema& schema) {
  if (schema.find(kDropMarkName)) {
    throw InputError(fmt::format(
        "the field name '{}' is kept for the mark of a dropped key, which is an {}. Rename that field",
        kDropMarkName, type_name(kDropMarkType)));
  }
  schema.fields.push_back({.name = std::string(kDropMarkName), .type = kDropMarkType});
  return static_cast<FieldIndex>(schema.fields.size() - 1);
}

}  // namespace

std::optional<FieldIndex> drop_mark_of(const Schema& schema) {
  const std::optional<FieldIndex> field = schema.find(kDropMarkName);
  return field && schema.fields[*field].type == kDropMarkType ? field : std::nullopt;
}

Schema with_drop_mark(Schema schema) {
  const std::optional<FieldIndex> known = drop_mark_of(schema);
  const FieldIndex mark = known ? *known : append_drop_mark(schema);
  for (std::vector<FieldIndex>& group : schema.groups) std::erase(group, mark);
  std::erase(schema.groups, std::vector<FieldIndex>());
  if (schema.groups.size() == kFirstGroup) schema.groups.emplace_back();
  std::vector<FieldIndex>& first = schema.groups[kFirstGroup];
  first.insert(std::ranges::upper_bound(first, mark), mark);
  check_schema(schema);
  return schema;
}

Schema extended_by_drop_mark(Schema schema) {
  schema.groups.push_back({append_drop_mark(schema)});
  ++schema.version;
  check_schema(schema);
  return schema;
}

std::int64_t mark_of_day(std::chrono::sys_days day) {
  const std::chrono::year_month_day date(day);
  return std::int64_t{static_cast<int>(date.year())} * 10'000 +
         std::int64_t{static_cast<unsigned>(date.month())} * 100 + static_cast<unsigned>(date.day());
}

std::optional<std::chrono::sys_days> day_of_mark(std::int64_t mark) {
  if (mark < 1970'01'01 || mark > 9999'12'31) return std::nullopt;
  const auto digits = static_cast<int>(mark);
  const std::chrono::year_month_day date =
      std::chrono::year(digits / 10'000) / (digits / 100 % 100) / (digits % 100);
  return date.ok() ? std::optional<std::chrono::sys_days>(date) : std::nullopt;
}

std::string spell_mark(std::int64_t mark) {
  if (!day_of_mark(mark)) return std::to_string(mark);
  return fmt::format("{}-{:02}-{:02}", mark / 10'000, mark / 100 % 100, mark % 100);
}

}  // namespace record
}  // namespace kestrel
