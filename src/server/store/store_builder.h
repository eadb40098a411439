// Builds a store in one go, without planning a version.
#pragma once

#include "server/store/channel_stores.h"

namespace kestrel::store {

class StoreBuilder {
 public:
  explicit StoreBuilder(Schema schema) : schema_(std::move(schema)) {}

  /// Takes rows in rising order of key, as the importer gives them. Throws InputError for one that is out of
  /// order, or beyond the limits or the schema.
  void add(const Row& row);
  /// Goes on with the rows of `later`, which has some. The last page here must be full, if there is one.
  void append(StoreBuilder later);
  /// Version 0, with kLoadedSlotsPerPage records a page.
  Store finish();

 private:
  void check_order(std::string_view key) const;
  void start_page(std::string lower);
  void end_page(std::optional<std::string> upper);

  Schema schema_;
  std::vector<std::shared_ptr<Page>> pages_;  ///< All but the last.
  std::vector<Column> columns_;               ///< Those of the last page, if there is one.
  std::string lower_;                         ///< Its bound.
  std::string last_key_;
};

/// The same for all of a schema's channels.
class ChannelsBuilder {
 public:
  explicit ChannelsBuilder(const Schema& schema)
      : router_(schema.channels), builders_(schema.channels.count(), StoreBuilder(schema)) {}

  void add(const Row& row);
  ChannelStores finish();

 private:
  KeyRouter router_;
  std::vector<StoreBuilder> builders_;
};

/// The same as a ChannelsBuilder gives for `count` rows, which several threads may ask for at once.
ChannelStores build_stores(const Schema& schema, std::size_t count,
                           const std::function<std::string_view(std::size_t)>& key_at,
                           const std::function<Row(std::size_t)>& row_at, const ForEach& for_each);

}  // namespace kestrel::store
