// A feed's committed records: one store for each channel, behind the schema's routes.
#pragma once

#include <deque>

#include "base/record/by_channel.h"
#include "server/store/past_version.h"

namespace kestrel::store {

/// Each store owns the whole key space, and is given the keys that route to it. While a channel is being
/// split off, a key may also have a spare copy: first in the channel that is filling, and then in the one
/// that it has left. No read sees a spare copy.
///
/// Like a Store it is cheap to copy, and its const calls may run together. Its stores never move.
class ChannelStores {
 public:
  /// One for each channel of their schema, all of one version.
  explicit ChannelStores(std::deque<Store> stores);
  /// For a schema of one channel.
  ChannelStores(Store only);  // NOLINT(google-explicit-constructor): it is the same records

  [[nodiscard]] const Schema& schema() const { return stores_.front().schema(); }
  [[nodiscard]] Version version() const { return stores_.front().version(); }
  [[nodiscard]] ChannelSet channels() const { return ChannelSet::first(stores_.size()); }
  [[nodiscard]] const Store& operator[](ChannelIndex channel) const { return stores_[channel]; }
  [[nodiscard]] const KeyRouter& router() const { return router_; }
  /// The routes as they will be once the filling has ended.
  [[nodiscard]] const KeyRouter& coming_router() const { return coming_router_; }

  /// Spare copies do not count.
  [[nodiscard]] std::size_t record_count() const;
  [[nodiscard]] std::size_t spare_copies(ChannelIndex channel) const { return spare_copies_[channel]; }
  [[nodiscard]] bool has(std::string_view key) const { return home_of(key).find(key).has_value(); }
  /// Empty if the key is absent.
  [[nodiscard]] Row row_of(std::string_view key) const;
  /// Keys that one page of one channel holds.
  struct Stretch {
    ChannelIndex channel = 0;
    PageNumber page = 0;
    KeyRange range;
  };
  /// The longest that begins with `from`. The next begins at its upper bound.
  [[nodiscard]] Stretch stretch_from(const std::string& from) const;
  /// The filling channel that must also be given every write to this key, if one must. A listed key that has
  /// yet to be copied needs none.
  [[nodiscard]] std::optional<ChannelIndex> mirror_of(std::string_view key) const;

  /// Store::apply. Call it for every channel, on one thread or on several. `past` follows that store, if
  /// given.
  void apply(ChannelIndex channel, FlatChanges& changes, const ForEach& for_each = nullptr,
             PastVersion* past = nullptr);
  /// The same for those who hold the changes as edits.
  Replaced apply(ChannelIndex channel, const Changes& changes);
  void turn_back(ChannelIndex channel) { stores_[channel].turn_back(); }
  /// Takes a later version of the schema. A new channel starts empty. Throws FormatError if it has fewer.
  void extend_schema(const Schema& schema);

 private:
  [[nodiscard]] const Store& home_of(std::string_view key) const { return stores_[router_.channel_of(key)]; }
  void follow_routes();

  std::deque<Store> stores_;
  KeyRouter router_;
  KeyRouter coming_router_;
  bool filling_ = false;
  ByChannel<std::size_t> spare_copies_{};
};

}  // namespace kestrel::store
