#include "server/store/channel_stores.h"

#include "base/record/assert.h"

namespace kestrel::store {
namespace {

std::size_t records_within(const Store& store, const KeyRange& range) {
  std::size_t count = 0;
  for (std::optional from = range.lower; from && range.contains(*from);) {
    const Page& page = *store.peek(store.page_for(*from));
    from = page.range.upper;
    if (range.contains(page.range.lower) && from && range.contains(*from)) {
      count += page.record_count();
      continue;
    }
    for (std::size_t slot = 0; slot < page.slot_count(); ++slot)
      count += page.holds(slot) && range.contains(page.key(slot)) ? 1 : 0;
  }
  return count;
}

}  // namespace

ChannelStores::ChannelStores(std::deque<Store> stores) : stores_(std::move(stores)) { follow_routes(); }

ChannelStores::ChannelStores(Store only) {
  stores_.push_back(std::move(only));
  follow_routes();
}

void ChannelStores::follow_routes() {
  const ChannelTable& table = schema().channels;
  KESTREL_ASSERT(stores_.size() == table.count());
  router_ = KeyRouter(table);
  coming_router_ = KeyRouter(table, KeyRoute::kFilling);
  filling_ = router_ != coming_router_;
  spare_copies_ = {};
  for (const KeyRun& run : router_.runs()) {
    for (const ChannelIndex other : channels() - ChannelSet::only(run.channel))
      spare_copies_[other] += records_within(stores_[other], run.range);
  }
}

std::size_t ChannelStores::record_count() const {
  std::size_t count = 0;
  for (const ChannelIndex channel : channels())
    count += stores_[channel].record_count() - spare_copies_[channel];
  return count;
}

ChannelStores::Stretch ChannelStores::stretch_from(const std::string& from) const {
  const auto& [run, channel] = router_.run_of(from);
  const PageNumber number = stores_[channel].page_for(from);
  const KeyRange& held = stores_[channel].peek(number)->range;
  return {channel, number, {from, run.upper && held.contains(*run.upper) ? run.upper : held.upper}};
}

Row ChannelStores::row_of(std::string_view key) const {
  const Store& home = home_of(key);
  const std::optional<RecordId> id = home.find(key);
  return id ? home.row(*id) : Row();
}

std::optional<ChannelIndex> ChannelStores::mirror_of(std::string_view key) const {
  if (!filling_) return std::nullopt;
  const ChannelIndex coming = coming_router_.channel_of(key);
  if (coming == router_.channel_of(key) || (has(key) && !stores_[coming].find(key))) return std::nullopt;
  return coming;
}

void ChannelStores::apply(ChannelIndex channel, FlatChanges& changes, const ForEach& for_each,
                          PastVersion* past) {
  Store& store = stores_[channel];
  past != nullptr ? past->apply(store, changes, for_each) : store.apply(changes, for_each);
  const auto is_spare = [&](const Row& row) {
    return router_.channel_of(std::get<std::string>(row[kKeyField])) != channel;
  };
  spare_copies_[channel] += std::ranges::count_if(changes.keys.listings, is_spare, &Listing::row);
  spare_copies_[channel] -= std::ranges::count_if(changes.removed, is_spare);
}

Replaced ChannelStores::apply(ChannelIndex channel, const Changes& changes) {
  FlatChanges flat(changes);
  apply(channel, flat);
  return flat.replaced();
}

void ChannelStores::extend_schema(const Schema& schema) {
  if (schema.channels.count() < stores_.size()) throw FormatError("a later schema has fewer channels");
  for (Store& store : stores_) store.extend_schema(schema);
  while (stores_.size() < schema.channels.count()) stores_.emplace_back(schema, version());
  follow_routes();
}

}  // namespace kestrel::store
