#include "tools/loader/steadiness.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include "base/csv/column_name.h"
#include "base/record/text.h"

namespace kestrel::loader {
namespace {

/// Whether a text has become a spreadsheet's error, has lost its leading zeros, or is a unit in another case.
bool is_spoilt(const Value& live, const Value& given) {
  static const RE2 kError(R"(#(N/A.*|NV|[A-Z/0]+[!?]|##+))");
  static const RE2 kMinorUnit("[A-Z]{2}[a-z]");
  const auto* before = std::get_if<std::string>(&live);
  const auto* after = std::get_if<std::string>(&given);
  if (before == nullptr || after == nullptr || *before == *after) return false;
  return (after->starts_with('#') && RE2::FullMatch(*after, kError)) ||
         (before->ends_with(*after) && before->find_first_not_of('0') == before->size() - after->size()) ||
         (before->size() == 3 && csv::folded_name(*before) == csv::folded_name(*after) &&
          RE2::FullMatch(*before, kMinorUnit));
}

}  // namespace

Steadiness::Steadiness(const Schema& schema, const importer::Source& source,
                       const importer::FileRecords& file)
    : schema_(schema), file_(file), all_steady_(source.lacks_steady_column()) {
  for (const FieldIndex field : importer::steady_fields(source, schema)) columns_.try_emplace(field);
}

void Steadiness::add(std::size_t index, FieldIndex field, const Value& live, const Value& given) {
  if (!spoilt_ && is_spoilt(live, given)) spoilt_ = {field, {.example = index, .example_was = live}};
  const auto found = columns_.find(field);
  if (found == columns_.end() || !has_value(live)) return;
  Column& column = found->second;
  ++column.compared;
  if (live == given || column.changed++ > 0) return;
  column.example = index;
  column.example_was = live;
}

std::string Steadiness::example_of(FieldIndex index, const Column& column) const {
  const Field& field = schema_.fields[index];
  return fmt::format("Line {} has {} for {}, and the feed {}", file_.records.line(column.example),
                     in_quotes(format_value(field, file_.records.row(column.example)[index])),
                     in_quotes(file_.records.key(column.example)),
                     in_quotes(format_value(field, column.example_was)));
}

void Steadiness::check(std::size_t keys, const Checks& overruled) const {
  if (spoilt_) {
    object_unless(overruled, Check::kSpoilt, Objection::kUnsteady,
                  fmt::format("a spreadsheet may have spoilt {}. {}. If it is right",
                              in_quotes(schema_.fields[spoilt_->first].name),
                              example_of(spoilt_->first, spoilt_->second)));
  }
  for (const auto& [index, column] : columns_) {
    if (100 * column.changed <= kMostPercent * std::max(column.compared, keys)) continue;
    const Field& field = schema_.fields[index];
    object_unless(
        overruled, Check::kSteady, Objection::kUnsteady,
        fmt::format("{} is a steady column, but {} of its {} values differ from the feed's, so columns may "
                    "have changed places. "
                    "{}{}. If they are right",
                    in_quotes(field.name), column.changed, column.compared, example_of(index, column),
                    all_steady_
                        ? ". A source with no header has only steady columns until it marks one as steady, "
                          "or says nothing_steady = true"
                        : ""));
  }
}

}  // namespace kestrel::loader
