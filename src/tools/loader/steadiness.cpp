#include "tools/loader/steadiness.h"

#include <fmt/format.h>

#include "base/record/text.h"
#include "tools/loader/load_plan.h"

namespace kestrel::loader {

Steadiness::Steadiness(const Schema& schema, const importer::Source& source,
                       const importer::FileRecords& file)
    : schema_(schema), file_(file), all_steady_(source.lacks_steady_column()) {
  for (const FieldIndex field : importer::steady_fields(source, schema)) columns_.try_emplace(field);
}

void Steadiness::add(std::size_t index, FieldIndex field, const Value& live, const Value& given) {
  const auto found = columns_.find(field);
  if (found == columns_.end() || !has_value(live)) return;
  Column& column = found->second;
  ++column.compared;
  if (live == given || column.changed++ > 0) return;
  column.example = index;
  column.example_was = live;
}

void Steadiness::check(std::size_t keys) const {
  for (const auto& [index, column] : columns_) {
    if (100 * column.changed <= kMostPercent * std::max(column.compared, keys)) continue;
    const Field& field = schema_.fields[index];
    throw LoadRefused(
        Objection::kUnsteady,
        fmt::format(
            "{} is a steady column, but {} of its {} values differ from the feed's, so columns may "
            "have changed places. "
            "Line {} has {} for {}, and the feed {}. If they are right, give --trust-file{}",
            in_quotes(field.name), column.changed, column.compared, file_.records.line(column.example),
            in_quotes(format_value(field, file_.records.row(column.example)[index])),
            in_quotes(file_.records.key(column.example)), in_quotes(format_value(field, column.example_was)),
            all_steady_ ? ". A source with no header has only steady columns until it marks one as steady, "
                          "or says nothing_steady = true"
                        : ""));
  }
}

}  // namespace kestrel::loader
