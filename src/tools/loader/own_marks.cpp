#include "tools/loader/own_marks.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/drop_mark.h"
#include "base/record/text.h"
#include "tools/importer/exports.h"
#include "tools/loader/load_plan.h"

namespace kestrel::loader {

OwnMarks::OwnMarks(const FeedView& feed) : feed_(feed) {
  for (const loads::SourceNumber number : feed.state.sources.numbers()) {
    if (feed.state.sources[number].text.find(kDropMarkName) == std::string::npos) continue;
    const std::optional<importer::Source> source = feed.readable_source(number);
    if (source && !importer::ends_like_export(*source) &&
        std::ranges::count(source->columns, kDropMarkName, &importer::SourceColumn::field) > 0)
      filling_sources_.insert(number);
  }
}

void OwnMarks::check(std::string_view key, const Value& value) const {
  if (!has_value(value)) return;
  const std::optional<loads::Membership> drop = loads::Membership::drop_in(feed_.listers_of(key));
  if (drop && day_of_mark(std::get<std::int64_t>(value)) &&
      (drop->is_loaded || drop->is_spared || !filling_sources_.contains(drop->source)))
    return;
  throw LoadRefused(
      Objection::kForeignMark,
      fmt::format("{} has {} in '{}', which is not the feed's mark of a dropped key and would be "
                  "lost. Rebuild the feed with another name for that field. If such values may "
                  "go, clear them with HDEL",
                  in_quotes(key), std::get<std::int64_t>(value), kDropMarkName));
}

void OwnMarks::check_all_of(loads::SourceNumber source) const {
  const std::optional<FieldIndex> mark = drop_mark_of(feed_.schema);
  if (!mark || !filling_sources_.contains(source)) return;
  const std::vector<std::string> live = feed_.records.keys();
  std::vector<std::string_view> dropped;
  std::ranges::copy_if(live, std::back_inserter(dropped), [&](std::string_view key) {
    return feed_.membership(key, source).value_or(loads::Membership()).dropped.has_value();
  });
  feed_.records.read(dropped, {*mark}, [&](std::size_t index, const std::optional<Row>& values) {
    if (values) check(dropped[index], values->front());
  });
}

}  // namespace kestrel::loader
