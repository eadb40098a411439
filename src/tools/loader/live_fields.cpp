#include "tools/loader/live_fields.h"

#include <algorithm>

#include "base/record/text.h"
#include "tools/importer/record_maker.h"

namespace kestrel::loader {
namespace {

using OriginKind = loads::Origin::Kind;

const std::string kMovedOn = "the feed's are later than the file's, which have not changed";
const std::string kLapsed = "nobody has written it since before an earlier file had another value";
const std::string kSharesBit = "the feed knows only that this field or another was written";

}  // namespace

loads::FieldSet fields_of_rules(const Schema& schema, std::initializer_list<const char*> rules) {
  loads::FieldSet fields;
  for (const char* rule : rules) {
    const std::vector<bool> flags = importer::rule_flags(schema, rule);
    for (std::size_t field = 0; field < flags.size(); ++field) fields[field] = fields[field] || flags[field];
  }
  return fields;
}

loads::FieldSet terms_of_price(const Schema& schema) {
  return fields_of_rules(schema, {"currency", "multiplier", "identifiers", "action_date"});
}

LiveFields::LiveFields(const SourcedFile& file, const FeedView& feed)
    : schema_(file.schema),
      feed_(feed),
      knows_keys_(!feed.state.streams.keys.is_full()),
      standing_(terms_of_price(schema_) | fields_of_rules(schema_, {"previous_close"})),
      valued_(standing_ | fields_of_rules(schema_, {"price", "status"})),
      name_(fields_of_rules(schema_, {"name"})),
      holders_(schema_.fields.size()),
      keeps_(holders_.size()),
      dated_(holders_.size()) {
  for (std::size_t at = 0; at < holders_.size(); ++at) {
    const auto field = static_cast<FieldIndex>(at);
    const auto column =
        std::ranges::find(file.source.columns, schema_.fields[field].name, &importer::SourceColumn::field);
    declared_[field] =
        column != file.source.columns.end() && (column->only_when_listing || !column->live_prefixes.empty());
    if (!declared_[field]) {
      add_undeclared(field);
    } else if (!column->only_when_listing) {
      add_declared(field, column->live_prefixes, "their keys are under its column's live_prefixes");
    } else if (column->only_when_listing == true) {
      add_declared(field, {""}, "its column says only_when_listing");
    }
  }
  for (std::size_t at = 0; at < holders_.size(); ++at) {
    if (!declared_[at]) add_dated(static_cast<FieldIndex>(at));
    std::ranges::stable_partition(holders_[at], &Holder::is_sure);
  }
}

void LiveFields::add_declared(FieldIndex field, const std::vector<std::string>& prefixes,
                              const std::string& why) {
  holders_[field].push_back({{prefixes}, why, Reach::kEvery, true});
  for (const std::string& prefix : prefixes) keeps_[field].push_back({prefix});
}

void LiveFields::add_undeclared(FieldIndex field) {
  if (field == kKeyField) return;
  keeps_[field].push_back({.streamed = field, .by_anybody = valued_[field]});
  for (const loads::Stream& stream : feed_.streams) add_stream(stream, field);
  add_other_writers(field);
  if (valued_[field] && !standing_[field]) add_updaters(field);
}

void LiveFields::add_stream(const loads::Stream& stream, FieldIndex field) {
  const loads::StreamTerms& terms = stream.terms;
  const std::string& field_name = schema_.fields[field].name;
  if (!stream.may_have_written(field, field_name)) return;
  const bool is_declared = stream.declares(field_name);
  const bool is_named = !terms.name.empty();
  const std::string name = is_named ? in_quotes(terms.name) : "a publisher";
  const WriteScope keys{terms.prefixes};
  std::vector<Holder>& holders = holders_[field];
  if (!stream.streams(field, field_name)) {
    if (valued_[field] && stream.written.any())
      holders.push_back({keys, name + " has written that field, but is occasional"});
  } else if (!knows_keys_) {
    holders.push_back(
        {keys, name + " streams that field, and the feed has too many streamed keys to remember which"});
  } else if (standing_[field] && !is_declared) {
    holders.push_back({keys, name + " has written it, and may not write it again"});
  } else {
    holders.push_back({keys, name + " streams that field", Reach::kWritten, true, !is_declared});
  }
  // Of a feed without publishers, nothing shows that anybody has ever streamed.
  if (feed_.state.streams.predate_record && (valued_[field] || is_declared || is_named)) {
    holders.push_back({keys, name + " may have streamed it before the upgrade or the rebuild",
                       Reach::kUnsettled, is_declared});
  }
}

void LiveFields::add_other_writers(FieldIndex field) {
  const loads::OtherWriters& others = feed_.other_writers;
  std::vector<Holder>& holders = holders_[field];
  if (others.gone[field]) {
    holders.push_back({{}, "a publisher that has since been removed wrote that field"});
  } else if (knows_keys_ && valued_[field] && !others.own[field]) {
    holders.push_back({{}, "a publisher wrote it that does not stream it now"});
  }
  if (feed_.state.streams.predate_record && valued_[field] && (others.gone[field] || others.has_unrecorded)) {
    holders.push_back(
        {{}, "a former publisher may have streamed it before the upgrade or the rebuild", Reach::kUnsettled});
  }
}

void LiveFields::add_dated(FieldIndex time) {
  if (schema_.fields[time].type != FieldType::kTimestamp) return;
  const loads::FieldSet prices = fields_of_rules(schema_, {"price_time"})[time]
                                     ? fields_of_rules(schema_, {"price"})
                                     : loads::FieldSet();
  for (std::size_t field = 0; field < holders_.size(); ++field) {
    const bool is_followed = std::ranges::count(schema_.fields[time].follows, schema_.fields[field].name) > 0;
    if (field == time || !(is_followed || prices[field])) continue;
    dated_[time].push_back(static_cast<FieldIndex>(field));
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
          {{}, "the source " + in_quotes(source->name) + " updates that field too", Reach::kEvery});
  }
}

std::set<Keep> LiveFields::keeps(const std::vector<FieldIndex>& fields) const {
  std::set<Keep> keeps;
  for (const FieldIndex field : fields) {
    for (const Keep& keep : keeps_[field]) keeps.insert({keep.prefix, keep.streamed, keep.by_anybody, field});
  }
  return keeps;
}

loads::KeyOrigins LiveFields::origins_of(std::string_view key) const {
  return {feed_.state.streams.keys.words_of(loads::key_hash(key)), schema_.fields.size()};
}

bool LiveFields::Holder::has(std::string_view key, const loads::KeyOrigins& origins, FieldIndex field) const {
  if (reach == Reach::kWritten && !origins.of(field).may_be_written()) return false;
  if (reach == Reach::kUnsettled && origins.is_settled(field)) return false;
  return keys.has_key(key);
}

Hold LiveFields::hold_on(std::string_view key, const loads::KeyOrigins& origins, FieldIndex field,
                         const Value* in_file) const {
  const auto holder =
      std::ranges::find_if(holders_[field], [&](const Holder& it) { return it.has(key, origins, field); });
  const bool is_held = holder != holders_[field].end();
  if (declared_[field]) return is_held ? Hold{Hold::Kind::kLive, &holder->why} : Hold();
  const loads::Origin origin = origins.of(field);
  const bool is_old = in_file != nullptr && origin.kind != OriginKind::kFile &&
                      origin.follows(schema_.fields[field], *in_file);
  if (is_old && (is_held || origin.kind == OriginKind::kCorrected))
    return {Hold::Kind::kLive, is_held && holder->is_sure ? &holder->why : &kMovedOn};
  if (!is_held) return {};
  if (!holder->is_sure) return {Hold::Kind::kDoubt, &holder->why};
  if (origin.kind == OriginKind::kShared) return {Hold::Kind::kDoubt, &kSharesBit};
  if (origin.kind == OriginKind::kPassed && holder->may_lapse) return {Hold::Kind::kDoubt, &kLapsed};
  return {Hold::Kind::kLive, &holder->why, holder->may_lapse && (valued_[field] || name_[field])};
}

bool LiveFields::may_be_streamed(std::string_view key, const loads::KeyOrigins& origins,
                                 FieldIndex field) const {
  return std::ranges::any_of(holders_[field], [&](const Holder& holder) {
    return holder.reach != Reach::kEvery && holder.has(key, origins, field);
  });
}

}  // namespace kestrel::loader
