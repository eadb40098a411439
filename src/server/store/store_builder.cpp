#include "server/store/store_builder.h"

#include "base/record/limits.h"
#include "base/record/text.h"
#include "server/store/record_checks.h"

namespace kestrel::store {

void StoreBuilder::add(const Row& row) {
  if (row.empty() || !has_value(row[kKeyField])) throw InputError("a record has no key");
  for (std::size_t field = 0; field < row.size(); ++field) check_value_type(schema_, field, row[field]);
  const auto& key = std::get<std::string>(row[kKeyField]);
  check_key(key);
  check_record_size(row);
  if (key <= last_key_) throw InputError("the key " + in_quotes(key) + " is repeated or out of order");

  if (pages_.empty()) start_page("");
  if (columns_[kKeyField].size() == kLoadedSlotsPerPage) {
    const std::string bound = bound_between(last_key_, key);
    end_page(bound);
    start_page(bound);
  }
  const std::size_t slot = columns_[kKeyField].size();
  for (std::size_t field = 0; field < row.size(); ++field) columns_[field].set(slot, row[field]);
  last_key_ = key;
}

Store StoreBuilder::finish() {
  if (pages_.empty()) return Store(schema_);
  end_page(std::nullopt);
  return {schema_, 0, std::move(pages_)};
}

void StoreBuilder::start_page(std::string lower) {
  if (pages_.size() == kMaxPages) throw InputError("the feed has no room for more keys");
  Page& page = *pages_.emplace_back(std::make_shared<Page>());
  page.range.lower = std::move(lower);
  page.changed_at.resize(schema_.groups.size());
  columns_.clear();
  for (std::size_t field = 0; field < schema_.fields.size(); ++field) {
    Column& column = columns_.emplace_back(holds_text(schema_, field));
    column.present.reserve(kLoadedSlotsPerPage);
    column.numbers.reserve(kLoadedSlotsPerPage);
  }
}

void StoreBuilder::end_page(std::optional<std::string> upper) {
  Page& page = *pages_.back();
  page.range.upper = std::move(upper);
  const std::size_t rows = columns_[kKeyField].size();
  for (Column& column : columns_) {
    column.grow(rows);
    page.columns.push_back(share_column(std::move(column)));
  }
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

}  // namespace kestrel::store
