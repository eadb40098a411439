#include "tools/loader/live_fields.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "tools/importer/record_maker.h"

namespace kestrel::loader {

LiveFields::LiveFields(const SourcedFile& file, const FeedView& feed, const Checks& overruled)
    : schema_(file.schema), holders_(schema_.fields.size()) {
  if (!file.lists() || overruled.contains(Check::kStreams)) return;
  const std::vector<bool> is_price = importer::price_flags(schema_);
  for (const importer::SourceColumn& column : file.source.columns) {
    const std::optional<FieldIndex> field = schema_.find(column.field);
    if (!field) continue;
    if (column.only_when_listing) {
      if (*column.only_when_listing) holders_[*field].push_back({.why = "its column says only_when_listing"});
      continue;
    }
    for (const loads::Stream& stream : feed.streams) add_stream(stream, *field, is_price[*field]);
    if (is_price[*field]) add_updaters(feed, *field);
    std::ranges::stable_partition(holders_[*field], &Holder::is_sure);
  }
}

void LiveFields::add_stream(const loads::Stream& stream, FieldIndex field, bool is_price) {
  const loads::StreamTerms& terms = stream.terms;
  const bool is_declared = std::ranges::count(terms.fields, schema_.fields[field].name) > 0;
  const bool is_recorded = stream.written.any();
  if ((!terms.fields.empty() && !is_declared) || (is_recorded && !stream.written[field])) return;
  const std::string name = terms.name.empty() ? "a publisher" : in_quotes(terms.name);
  if (is_declared || (is_recorded && !terms.is_occasional)) {
    holders_[field].push_back({{terms.prefixes}, name + " streams that field"});
  } else if (is_price) {
    const char* doubt = is_recorded ? " has written that price, but is occasional"
                                    : " may have streamed that price before the upgrade";
    holders_[field].push_back({{terms.prefixes}, name + doubt, false});
  }
}

/// Prices may also stream as files.
void LiveFields::add_updaters(const FeedView& feed, FieldIndex field) {
  for (const loads::SourceNumber number : feed.state.sources.numbers()) {
    const std::optional<importer::Source> source = feed.readable_source(number);
    if (source && source->role == importer::Role::kUpdates && !feed.state.sources[number].is_retired &&
        std::ranges::count(source->columns, schema_.fields[field].name, &importer::SourceColumn::field) > 0)
      holders_[field].push_back(
          {{}, "the source " + in_quotes(source->name) + " updates that price too", false});
  }
}

const std::string* LiveFields::why_left(std::string_view key, FieldIndex field, bool differs) const {
  const auto holder =
      std::ranges::find_if(holders_[field], [&](const Holder& it) { return it.keys.has_key(key); });
  if (holder == holders_[field].end()) return nullptr;
  if (holder->is_sure || !differs) return &holder->why;
  throw LoadRefused(
      Objection::kMayBeLive,
      fmt::format("the file would change {} of {}, which may be live: {}. In the source, give that column "
                  "`only_when_listing = true` to keep such values, or `false` to replace them. To replace "
                  "them this once, give {}",
                  in_quotes(schema_.fields[field].name), in_quotes(key), holder->why,
                  option_against(Check::kStreams)));
}

}  // namespace kestrel::loader
