#include "tools/loader/twin_columns.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/csv/column_name.h"
#include "base/record/text.h"

namespace kestrel::loader {
namespace {

/// A file with no header has a pair for any two columns, so about this many of its records are compared.
constexpr std::size_t kRecordsPaired = 1024;
/// Among fewer records, chance may reverse an order that held in all, or in most.
constexpr std::size_t kLeastAllReversed = 6;
constexpr std::size_t kLeastMostReversed = 20;
constexpr std::size_t kReversedPercent = 90;

}  // namespace

TwinColumns::TwinColumns(const Schema& schema, const importer::Source& source,
                         const importer::FileRecords& file)
    : schema_(schema), file_(file), has_header_(source.has_header) {
  const auto header_of = [&](std::size_t at) -> const std::string& {
    return std::ranges::find(source.columns, schema.fields[file.fields[at]].name,
                             &importer::SourceColumn::field)
        ->header;
  };
  for (std::size_t right = 0; right < file.fields.size(); ++right) {
    for (std::size_t left = 0; left < right; ++left) {
      const Field& one = schema.fields[file.fields[left]];
      const Field& other = schema.fields[file.fields[right]];
      if (!is_textual(one.type) && one.type == other.type && one.scale == other.scale &&
          (!source.has_header || csv::same_header(header_of(left), header_of(right))))
        pairs_.push_back({left, right});
    }
  }
}

void TwinColumns::add(std::size_t index, const Row& live) {
  if (pairs_.empty() || index % (file_.records.size() / kRecordsPaired + 1) != 0) return;
  const Row row = file_.records.row(index);
  const auto differ = [](const Value& one, const Value& other) {
    return has_value(one) && has_value(other) && one != other;
  };
  for (Pair& pair : pairs_) {
    const Value& left = row[file_.fields[pair.left]];
    const Value& right = row[file_.fields[pair.right]];
    if (!differ(left, right) || !differ(live[pair.left], live[pair.right])) continue;
    ++pair.compared;
    for (const Value* value : {&left, &right, &live[pair.left], &live[pair.right]})
      pair.has_negatives = pair.has_negatives || std::get<std::int64_t>(*value) < 0;
    if (left == live[pair.right] && right == live[pair.left]) ++pair.exchanged;
    const bool was_less = live[pair.left] < live[pair.right];
    if (was_less != (left < right)) ++pair.reversed[was_less ? 1 : 0];
  }
}

void TwinColumns::check(const Checks& overruled) const {
  for (const Pair& pair : pairs_) {
    const auto is_most = [&](std::size_t count) { return 100 * count >= kReversedPercent * pair.compared; };
    const bool is_reversed =
        (pair.compared >= kLeastAllReversed && std::ranges::max(pair.reversed) == pair.compared) ||
        (pair.compared >= kLeastMostReversed && is_most(pair.reversed[0] + pair.reversed[1]));
    // With no header, they may be an open and a close, which a market does reverse.
    if (!(is_reversed && has_header_ && !pair.has_negatives) &&
        (pair.exchanged < 2 || !is_most(pair.exchanged)))
      continue;
    object_unless(
        overruled, Check::kSwapped, Objection::kUnsteady,
        fmt::format(
            "in {} of {} records, whichever of {} and {} is the greater in the feed is the less in the "
            "file, so those columns may have changed places. If they are right",
            pair.reversed[0] + pair.reversed[1], pair.compared,
            in_quotes(schema_.fields[file_.fields[pair.left]].name),
            in_quotes(schema_.fields[file_.fields[pair.right]].name)));
  }
}

}  // namespace kestrel::loader
