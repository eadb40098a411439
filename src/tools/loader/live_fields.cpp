#include "tools/loader/live_fields.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/record/text.h"
#include "tools/importer/record_maker.h"

namespace kestrel::loader {

LiveFields::LiveFields(const SourcedFile& file, const FeedView& feed, const Checks& overruled)
    : schema_(file.schema), feed_(feed), holders_(schema_.fields.size()), keeps_(holders_.size()) {
  if (!file.lists() || overruled.contains(Check::kStreams)) return;
  const std::vector<bool> is_price = importer::rule_flags(schema_, "price");
  const std::vector<bool> is_status = importer::rule_flags(schema_, "status");
  std::vector<FieldIndex> undeclared;
  for (std::size_t at = 0; at < holders_.size(); ++at) {
    const auto field = static_cast<FieldIndex>(at);
    const auto column =
        std::ranges::find(file.source.columns, schema_.fields[field].name, &importer::SourceColumn::field);
    if (column != file.source.columns.end() && column->only_when_listing) {
      if (column->only_when_listing == true) add_declared(field, {""}, "its column says only_when_listing");
      continue;
    }
    if (column != file.source.columns.end() && !column->live_prefixes.empty()) {
      add_declared(field, column->live_prefixes, "their keys are under its column's live_prefixes");
      continue;
    }
    undeclared.push_back(field);
    const bool is_valued = is_price[field] || is_status[field];
    if (field != kKeyField) keeps_[field].push_back({.streamed = field, .by_anybody = is_valued});
    for (const loads::Stream& stream : feed.streams) add_stream(stream, field, is_valued);
    if (is_valued) add_updaters(field);
  }
  for (const FieldIndex field : undeclared) add_dated(field, is_price);
  for (std::vector<Holder>& holders : holders_) std::ranges::stable_partition(holders, &Holder::is_sure);
}

void LiveFields::add_declared(FieldIndex field, const std::vector<std::string>& prefixes,
                              const std::string& why) {
  holders_[field].push_back({{prefixes}, why});
  for (const std::string& prefix : prefixes) keeps_[field].push_back({prefix});
}

void LiveFields::add_stream(const loads::Stream& stream, FieldIndex field, bool is_valued) {
  const loads::StreamTerms& terms = stream.terms;
  const std::string& field_name = schema_.fields[field].name;
  if (!stream.may_have_written(field, field_name)) return;
  const bool is_declared = stream.declares(field_name);
  const std::string name = terms.name.empty() ? "a publisher" : in_quotes(terms.name);
  const WriteScope keys{terms.prefixes};
  std::vector<Holder>& holders = holders_[field];
  if (stream.streams(field, field_name)) {
    const bool knows_keys = !feed_.state.streams.keys.is_full();
    const char* const doubt = knows_keys ? "" : ", and the feed has too many streamed keys to remember which";
    holders.push_back({keys, name + " streams that field" + doubt, knows_keys, field});
  } else if (is_valued && stream.written.any()) {
    holders.push_back({keys, name + " has written that field, but is occasional", false, field});
  }
  if (feed_.state.streams.predate_record && (is_valued || is_declared))
    holders.push_back({keys, name + " may have streamed it before the upgrade", is_declared});
}

void LiveFields::add_dated(FieldIndex time, const std::vector<bool>& is_price) {
  if (schema_.fields[time].type != FieldType::kTimestamp) return;
  const bool dates_prices = importer::rule_flags(schema_, "price_time")[time];
  for (std::size_t field = 0; field < holders_.size(); ++field) {
    const bool is_followed = std::ranges::count(schema_.fields[time].follows, schema_.fields[field].name) > 0;
    if (field == time || !(is_followed || (dates_prices && is_price[field]))) continue;
    std::ranges::copy(holders_[field], std::back_inserter(holders_[time]));
    std::ranges::copy(keeps_[field], std::back_inserter(keeps_[time]));
  }
}

/// Prices may also stream as files.
void LiveFields::add_updaters(FieldIndex field) {
  for (const loads::SourceNumber number : feed_.state.sources.numbers()) {
    const std::optional<importer::Source> source = feed_.readable_source(number);
    if (source && source->role == importer::Role::kUpdates && !feed_.state.sources[number].is_retired &&
        std::ranges::count(source->columns, schema_.fields[field].name, &importer::SourceColumn::field) > 0)
      holders_[field].push_back(
          {{}, "the source " + in_quotes(source->name) + " updates that field too", false});
  }
}

std::set<Keep> LiveFields::keeps(const std::vector<FieldIndex>& fields) const {
  std::set<Keep> keeps;
  for (const FieldIndex field : fields) {
    for (const Keep& keep : keeps_[field]) keeps.insert({keep.prefix, keep.streamed, keep.by_anybody, field});
  }
  return keeps;
}

const std::string* LiveFields::why_left(std::string_view key, FieldIndex field, bool differs) const {
  const auto holder = std::ranges::find_if(holders_[field], [&](const Holder& it) {
    return it.keys.has_key(key) && (!it.written || (feed_.state.streams.keys.fields_of(loads::key_hash(key)) &
                                                    loads::write_bit_of(*it.written)) != 0);
  });
  if (holder == holders_[field].end()) return nullptr;
  if (holder->is_sure || !differs) return &holder->why;
  throw LoadRefused(
      Objection::kMayBeLive,
      fmt::format("the file would change {} of {}, which may be live: {}. In the source, give that column "
                  "`only_when_listing = true` to keep such values, `false` to replace them, or "
                  "`live_prefixes` to keep those of some keys. To replace them this once, give {}",
                  in_quotes(schema_.fields[field].name), in_quotes(key), holder->why,
                  option_against(Check::kStreams)));
}

}  // namespace kestrel::loader
