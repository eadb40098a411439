#include "lab/simulate/truth.h"

namespace kestrel::lab::simulate {

Chronicle::Chronicle(Schema schema, const std::vector<Row>& rows)
    : schema_(std::move(schema)), added_at_(schema_.groups.size()), times_{kBeginning} {
  for (const Row& row : rows) rows_[std::get<std::string>(row[kKeyField])][0] = row;
}

void Chronicle::commit(const Batch& batch, FeedTime time, std::optional<Time> made) {
  times_.push_back(time);
  made_.push_back(made.value_or(time - kBeginning));
  for (const Command command : batch.commands) {
    if (command.kind == Command::Kind::kRead) continue;
    Row next;
    if (command.kind == Command::Kind::kSet) {
      next = row(command.key, head());
      next.resize(schema_.fields.size());
      next[kKeyField] = command.key;
      for (const auto& [field, value] : command.fields) next[field] = value;
    }
    rows_[command.key][head()] = std::move(next);
  }
}

void Chronicle::extend_schema(Schema schema) {
  schema_ = std::move(schema);
  added_at_.resize(schema_.groups.size(), head() + 1);
  routers_[head() + 1] = KeyRouter(schema_.channels);
}

bool Chronicle::has_reached(Version version, FeedTime wanted) const {
  const auto reading = readings_.find(version);
  return time(version) == wanted || (reading != readings_.end() ? reading->second : time(version)) >= wanted;
}

void Chronicle::rewind(Version version, Schema schema) {
  schema_ = std::move(schema);
  added_at_.resize(schema_.groups.size());
  routers_.erase(routers_.upper_bound(version), routers_.end());
  times_.resize(version + 1);
  made_.resize(version + 1);
  for (auto& [key, versions] : rows_) versions.erase(versions.upper_bound(version), versions.end());
  for (auto& [key, versions] : ids_) versions.erase(versions.upper_bound(version), versions.end());
  for (auto& [slot, versions] : tenants_) versions.erase(versions.upper_bound(version), versions.end());
}

std::optional<RecordId> Chronicle::id_if_untouched(const std::string& key, Version after,
                                                   Version through) const {
  const auto ids = ids_.find(key);
  if (ids == ids_.end()) return std::nullopt;
  const auto [placed, id] = *std::prev(ids->second.upper_bound(through));
  const Version written = std::prev(rows_.at(key).upper_bound(through))->first;
  return std::max(placed, written) <= after ? std::optional(id) : std::nullopt;
}

const Row* Chronicle::row_in(ChannelIndex channel, RecordId id, Version version) const {
  const auto slot = tenants_.find({channel, id});
  if (slot == tenants_.end() || slot->second.upper_bound(version) == slot->second.begin()) return nullptr;
  const std::string& key = std::prev(slot->second.upper_bound(version))->second;
  const Row& found = row(key, version);
  const bool has_left = found.empty() || channel_of(key, version) != channel ||
                        std::prev(ids_.at(key).upper_bound(version))->second != id;
  return has_left ? nullptr : &found;
}

const Row& Chronicle::row(const std::string& key, Version version) const {
  static const Row absent;
  const auto found = rows_.find(key);
  if (found == rows_.end()) return absent;
  const auto later = found->second.upper_bound(version);
  return later == found->second.begin() ? absent : std::prev(later)->second;
}

std::vector<std::string> Chronicle::keys_with(const std::string& prefix,
                                              const std::function<bool(const std::string&)>& wanted,
                                              std::size_t limit, Version version) const {
  std::vector<std::string> keys;
  for (auto entry = rows_.lower_bound(prefix); entry != rows_.end() && entry->first.starts_with(prefix);
       ++entry) {
    if (keys.size() < limit && wanted(entry->first) && !row(entry->first, version).empty())
      keys.push_back(entry->first);
  }
  return keys;
}

}  // namespace kestrel::lab::simulate
