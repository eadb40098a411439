// Every version of every lineage, kept in the plainest way. It knows nothing of coding.
#pragma once

#include <functional>
#include <map>
#include <unordered_set>

#include "base/record/batch.h"
#include "base/record/bytes.h"
#include "base/record/schema.h"
#include "lab/simulate/world.h"

namespace kestrel::lab::simulate {

class Chronicle {
 public:
  Chronicle(Schema schema, const std::vector<Row>& rows);

  /// Takes sets and deletes, and passes over reads. `made` is the true time, if the feed's clock may be
  /// wrong.
  void commit(const Batch& batch, FeedTime time, std::optional<Time> made = std::nullopt);
  /// Notes what the feed clock read at the head. Stamps stall ahead of it after it has been set back.
  void note_reading(FeedTime reading) { readings_[head()] = reading; }
  /// Notes the id that a key has in its channel, from the head on. No check of an answer's values looks at
  /// it.
  void place(const std::string& key, RecordId id) {
    ids_[key][head()] = id;
    tenants_[{channel_of(key, head()), id}][head()] = key;
  }
  /// Notes a frame of the bulk streams as it really aired. Only the check of reloading looks at it.
  void note_aired(ByteView frame) { aired_.insert(hash_of(frame)); }
  /// Call before the commit that brings it.
  void extend_schema(Schema schema);
  /// Forgets all that came after `version`.
  void rewind(Version version, Schema schema);

  [[nodiscard]] const Schema& schema() const { return schema_; }
  [[nodiscard]] Version head() const { return times_.size() - 1; }
  [[nodiscard]] FeedTime time(Version version) const { return times_.at(version); }
  [[nodiscard]] Time made(Version version) const { return made_.at(version); }
  [[nodiscard]] bool has_aired(ByteView frame) const { return aired_.contains(hash_of(frame)); }
  [[nodiscard]] ChannelIndex channel_of(std::string_view key, Version version) const {
    return std::prev(routers_.upper_bound(version))->second.channel_of(key);
  }
  /// The first version that had a group.
  [[nodiscard]] Version added_at(GroupIndex group) const { return added_at_.at(group); }
  /// Whether the feed clock had reached a time at that version, or the time is exactly its stamp.
  [[nodiscard]] bool has_reached(Version version, FeedTime wanted) const;
  /// Empty if the key is absent.
  [[nodiscard]] const Row& row(const std::string& key, Version version) const;
  /// Null if no key is in that slot.
  [[nodiscard]] const Row* row_in(ChannelIndex channel, RecordId id, Version version) const;
  /// The id of a listed key, unless it was written or moved after `after`, up to `through`.
  [[nodiscard]] std::optional<RecordId> id_if_untouched(const std::string& key, Version after,
                                                        Version through) const;
  [[nodiscard]] std::vector<std::string> keys_with(const std::string& prefix,
                                                   const std::function<bool(const std::string&)>& wanted,
                                                   std::size_t limit, Version version) const;

 private:
  static std::size_t hash_of(ByteView bytes) { return std::hash<std::string_view>()(as_text(bytes)); }

  Schema schema_;
  std::vector<Version> added_at_;                                           ///< By group.
  std::map<Version, KeyRouter> routers_{{0, KeyRouter(schema_.channels)}};  ///< By the first version of each.
  std::vector<FeedTime> times_;
  std::map<Version, FeedTime> readings_;
  std::vector<Time> made_{Time()};
  std::map<std::string, std::map<Version, Row>> rows_;
  std::map<std::string, std::map<Version, RecordId>> ids_;
  std::map<std::pair<ChannelIndex, RecordId>, std::map<Version, std::string>> tenants_;
  std::unordered_set<std::size_t> aired_;
};

using Truth = std::map<Lineage, Chronicle>;

}  // namespace kestrel::lab::simulate
