#include "server/store/store_builder.h"

#include <utility>

#include "base/record/limits.h"
#include "base/record/text.h"
#include "server/store/record_checks.h"

namespace kestrel::store {

void StoreBuilder::add(const Row& row) {
  if (row.empty() || !has_value(row[kKeyField])) throw InputError("a record has no key");
  for (std::size_t field = 0; field < row.size(); ++field)
    check_value_type(schema_, field, ValueView::of(row[field]));
  const auto& key = std::get<std::string>(row[kKeyField]);
  check_key(key);
  check_record_size(row);
  check_order(key);

  if (columns_.empty()) start_page("");
  if (columns_[kKeyField].size() == kLoadedSlotsPerPage) {
    const std::string bound = bound_between(last_key_, key);
    end_page(bound);
    start_page(bound);
  }
  const std::size_t slot = columns_[kKeyField].size();
  for (std::size_t field = 0; field < row.size(); ++field) columns_[field].set(slot, row[field]);
  last_key_ = key;
}

void StoreBuilder::append(StoreBuilder later) {
  if (!columns_.empty()) {
    const bool has_whole_page = !later.pages_.empty();
    const std::string_view key =
        has_whole_page ? later.pages_.front()->key(0) : later.columns_[kKeyField].text(0);
    check_order(key);
    end_page((has_whole_page ? later.pages_.front()->range.lower : later.lower_) =
                 bound_between(last_key_, key));
  }
  pages_.insert(pages_.end(), later.pages_.begin(), later.pages_.end());
  columns_ = std::move(later.columns_);
  lower_ = std::move(later.lower_);
  last_key_ = std::move(later.last_key_);
}

void StoreBuilder::check_order(std::string_view key) const {
  if (key <= last_key_) throw InputError("the key " + in_quotes(key) + " is repeated or out of order");
}

Store StoreBuilder::finish() {
  if (columns_.empty()) return Store(schema_);
  end_page(std::nullopt);
  return {schema_, 0, std::move(pages_)};
}

void StoreBuilder::start_page(std::string lower) {
  if (pages_.size() == kMaxPages) throw InputError("the feed has no room for more keys");
  lower_ = std::move(lower);
  columns_.clear();
  for (std::size_t field = 0; field < schema_.fields.size(); ++field) {
    Column& column = columns_.emplace_back(holds_text(schema_, field));
    column.present.reserve(kLoadedSlotsPerPage);
    column.numbers.reserve(kLoadedSlotsPerPage);
  }
}

void StoreBuilder::end_page(std::optional<std::string> upper) {
  for (Column& column : columns_) column.grow(columns_[kKeyField].size());
  Page& page = *pages_.emplace_back(std::make_shared<Page>(std::exchange(columns_, {})));
  page.range = {lower_, std::move(upper)};
  page.changed_at.resize(schema_.groups.size());
}

void ChannelsBuilder::add(const Row& row) {
  const std::string* key = row.empty() ? nullptr : std::get_if<std::string>(&row[kKeyField]);
  builders_[key != nullptr ? router_.channel_of(*key) : kRestChannel].add(row);
}

ChannelStores ChannelsBuilder::finish() {
  std::deque<Store> stores;
  for (StoreBuilder& builder : builders_) stores.push_back(builder.finish());
  return ChannelStores(std::move(stores));
}

ChannelStores build_stores(const Schema& schema, std::size_t count,
                           const std::function<std::string_view(std::size_t)>& key_at,
                           const std::function<Row(std::size_t)>& row_at, const ForEach& for_each) {
  constexpr std::size_t kRowsInShare = 64 * kLoadedSlotsPerPage;
  const KeyRouter router(schema.channels);
  std::vector<std::vector<std::size_t>> places(schema.channels.count());
  std::vector<ChannelIndex> channels(count);
  share_out(for_each, count, count / kRowsInShare + 1, [&](std::size_t share) {
    for (std::size_t at = share * kRowsInShare; at < std::min((share + 1) * kRowsInShare, count); ++at)
      channels[at] = router.channel_of(key_at(at));
  });
  for (std::size_t at = 0; at < count; ++at) places[channels[at]].push_back(at);
  std::deque<Store> stores(places.size(), Store(schema));
  share_out(for_each, count, places.size(), [&](std::size_t channel) {
    const std::vector<std::size_t>& own = places[channel];
    StoreBuilder whole(schema);
    std::vector<StoreBuilder> shares((own.size() + kRowsInShare - 1) / kRowsInShare, whole);
    share_out(for_each, own.size(), shares.size(), [&](std::size_t share) {
      for (std::size_t at = share * kRowsInShare; at < std::min((share + 1) * kRowsInShare, own.size()); ++at)
        shares[share].add(row_at(own[at]));
    });
    for (StoreBuilder& share : shares) whole.append(std::move(share));
    stores[channel] = whole.finish();
  });
  return ChannelStores(std::move(stores));
}

}  // namespace kestrel::store
