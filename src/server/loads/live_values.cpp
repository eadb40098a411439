#include "server/loads/live_values.h"

#include <set>

#include "base/record/text.h"
#include "server/loads/turns.h"

namespace kestrel::loads {

LiveValues::LiveValues(const Batch& batch, const Schema& schema, const Streams& streams,
                       const WrittenFields& new_fields, const OriginDraft& origins)
    : batch_(batch), keys_(streams.keys), origins_(origins) {
  const std::size_t fields = schema.fields.size();
  for (const SourceClaim& claim : batch.claims) {
    if (claim.kind != SourceClaim::Kind::kKeep) continue;
    keeps_.resize(fields);
    if (!claim.keys.empty()) {
      FieldSet taken;
      for (const SeriesId field : claim.adopted) {
        if (field >= fields) throw InputError("TAKE names a field that the feed lacks");
        taken.set(field);
      }
      for (const std::string& key : claim.keys) taken_[key] |= taken;
      continue;
    }
    for (std::size_t at = 0; at + 1 < claim.adopted.size(); at += 2) {
      if (std::max(claim.adopted[at], claim.adopted[at + 1]) >= fields)
        throw InputError("KEEP names a field that the feed lacks");
      std::vector<Keep>& keeps = keeps_[claim.adopted[at]];
      keeps.push_back(
          {claim.text, {static_cast<FieldIndex>(claim.adopted[at + 1]), claim.source == kAnyWriter}});
      streams_.try_emplace(keeps.back().writers);
      if (keeps.size() > kMostKeepsOfField)
        throw InputError("a batch may keep one field in at most " + std::to_string(kMostKeepsOfField) +
                         " ways");
    }
  }
  if (keeps_.empty()) return;
  Streams present = streams;
  present.add(new_fields);
  for (Stream& stream : present.beside(batch.publisher_id)) {
    for (auto& [writers, places] : streams_) {
      const auto [field, counts_any] = writers;
      const std::string& name = schema.fields[field].name;
      if (stream.streams(field, name) ||
          (counts_any && stream.written.any() && stream.may_have_written(field, name)))
        places.push_back(scopes_.size());
    }
    scopes_.push_back({std::move(stream.terms.prefixes)});
  }
  // A stream may have been removed since the loader looked.
  const FieldSet gone = present.others(batch.publisher_id).gone;
  for (auto& [writers, places] : streams_) {
    if (gone[writers.first]) places.push_back(scopes_.size());
  }
  scopes_.emplace_back();
}

LiveValues::Liveness LiveValues::liveness_of(std::string_view key, const KeyOrigins& origins,
                                             FieldIndex field) const {
  Liveness liveness = Liveness::kNone;
  if (field == kKeyField || field >= keeps_.size()) return liveness;
  if (const auto taken = taken_.find(key); taken != taken_.end() && taken->second[field]) return liveness;
  const auto has_key = [&](std::size_t stream) { return scopes_[stream].has_key(key); };
  for (const auto& [prefix, writers] : keeps_[field]) {
    const FieldIndex streamed = writers.first;
    if (!key.starts_with(prefix)) continue;
    if (streamed == kKeyField) return Liveness::kLive;
    if (origins.of(streamed).may_be_written() && std::ranges::any_of(streams_.at(writers), has_key))
      liveness = keys_.is_full() ? Liveness::kUnknown : Liveness::kLive;
  }
  return liveness;
}

bool LiveValues::may_keep(const CommandView& command) const {
  if (keeps_.empty() || command.kind != Command::Kind::kSet) return false;
  const KeyOrigins origins = origins_.of(command.key);
  bool keeps = false;
  command.for_each_field([&](FieldIndex field, ValueView /*value*/) {
    keeps = keeps || liveness_of(command.key, origins, field) != Liveness::kNone;
  });
  return keeps;
}

Batch LiveValues::lessened(const std::vector<CommandResult>& records) const {
  std::map<std::string_view, const Row*> rows;
  for (const CommandResult& record : records) {
    if (!record.row.empty()) rows.emplace(std::get<std::string>(record.row[kKeyField]), &record.row);
  }
  std::set<std::string_view> joining;
  for (const SourceClaim& claim : batch_.claims) {
    if (claim.lists()) joining.insert(claim.keys.begin(), claim.keys.end());
  }
  const Value none;
  Batch rest = batch_;
  rest.commands.rewrite([&](Command& command) {
    const auto row = rows.find(command.key);
    if (row == rows.end() || command.kind != Command::Kind::kSet) return;
    const KeyOrigins origins = origins_.of(command.key);
    std::erase_if(command.fields, [&](const std::pair<FieldIndex, Value>& given) {
      const Value& held = given.first < row->second->size() ? (*row->second)[given.first] : none;
      // A key that joins a source takes the values that it lacks.
      if (!has_value(held) && joining.contains(command.key)) return false;
      const Liveness liveness = liveness_of(command.key, origins, given.first);
      if (liveness == Liveness::kUnknown && held != given.second)
        throw InputError(std::string(kOutdatedCode) + " a stream may have written " + in_quotes(command.key) +
                         " since this load looked");
      return liveness == Liveness::kLive;
    });
  });
  return rest;
}

}  // namespace kestrel::loads
