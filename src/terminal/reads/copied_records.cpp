#include "terminal/reads/copied_records.h"

#include <atomic>
#include <list>

namespace kestrel::core {
namespace {

/// What one thread decodes at a time. It keeps the decoder's lanes busy, and is worth waking a thread for.
constexpr std::size_t kRecordsInShare = 128;

std::size_t shares_of(std::size_t count) { return (count + kRecordsInShare - 1) / kRecordsInShare; }

/// The `index`th of the shares of some records.
template <typename Item>
std::span<Item> share_of(std::span<Item> all, std::size_t index) {
  const std::size_t first = index * all.size() / shares_of(all.size());
  return all.subspan(first, (index + 1) * all.size() / shares_of(all.size()) - first);
}

std::size_t bytes_of(const page_codec::FlatValues& values) {
  constexpr std::size_t kCellBytes = 16;
  std::size_t bytes = values.size() * kCellBytes;
  for (std::size_t cell = 0; cell < values.size(); ++cell)
    bytes += values.is_text(cell) ? values.text(cell).size() : 0;
  return bytes;
}

/// If any key has no usable page, its version is kNever and the others' places mean nothing.
std::vector<FoundKey> find_in_pages(const LocalCache& cache, std::span<const std::string_view> keys,
                                    Version version) {
  std::vector<FoundKey> found(keys.size());
  cache.ring(kFirstSection).for_each()(shares_of(keys.size()), [&](std::size_t share) {
    std::ranges::copy(cache.lookup().find_keys(share_of(keys, share), version),
                      share_of(std::span(found), share).begin());
  });
  if (std::ranges::find(found, kNever, &FoundKey::version) != found.end()) return found;
  roll_forward(cache.ring(kFirstSection), keys, found, version,
               [&](std::string_view key) { return cache.pages().page_for(key).value(); });
  return found;
}

}  // namespace

std::optional<CopiedRecords> CopiedRecords::take(const LocalCache& cache,
                                                 std::span<const std::string_view> keys,
                                                 std::span<const KeyPlace> hints, GroupSet groups,
                                                 BySection<Version> versions) {
  CopiedRecords records(keys, groups);
  if (!records.find_keys(cache, hints, versions[kFirstSection]) || !records.read_items(cache, versions))
    return std::nullopt;
  records.versions_ = versions;
  return records;
}

bool CopiedRecords::settle_keys(const KeySource& source) {
  std::vector<std::string_view> sought;
  for (std::size_t at = 0; at < keys_.size(); ++at) {
    if (places_[at].version == kNever) sought.push_back(keys_[at]);
  }
  if (sought.empty()) return true;
  const std::vector<FoundKey> found = source(sought);
  for (auto next = found.begin(); FoundKey & place : places_) {
    if (place.version == kNever) place = *next++;
  }
  return std::ranges::find(found, kNever, &FoundKey::version) == found.end();
}

bool CopiedRecords::find_keys(const LocalCache& cache, std::span<const KeyPlace> hints, Version version) {
  places_.resize(keys_.size());
  for (std::size_t at = 0; at < hints.size(); ++at) {
    if (const auto id = cache.key_places().find(keys_[at], hints[at], version)) places_[at] = {version, id};
  }
  return settle_keys([&](auto keys) { return cache.plain().find_keys(keys, version); }) ||
         settle_keys([&](auto keys) { return find_in_pages(cache, keys, version); });
}

std::vector<RecordId> CopiedRecords::ids() const {
  std::vector<RecordId> ids;
  ids.reserve(places_.size());
  for (const FoundKey& place : places_) {
    if (place.id) ids.push_back(*place.id);
  }
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

void CopiedRecords::copy_plain_items(const LocalCache& cache, std::vector<RecordId>& ids, Version version) {
  std::vector<std::pair<RecordId, const PlainRows*>> plain;
  std::erase_if(ids, [&](RecordId id) {
    const PlainRows* rows = cache.plain().rows_of(id, version);
    if (rows != nullptr) plain.emplace_back(id, rows).second->prefetch(slot_of(id));
    return rows != nullptr;
  });
  if (plain.empty()) return;
  const std::size_t fields = cache.reader().field_count(kFirstGroup);
  page_codec::FlatValues& values = decoded_.emplace_back(std::make_unique<FoundItems>())->values;
  values.add(plain.size() * fields);
  items_[kFirstSection].reserve(plain.size() + ids.size());
  for (std::uint32_t first = 0; const auto& [id, rows] : plain) {
    rows->read(slot_of(id), values, first);
    items_[kFirstSection].push_back({id, kFirstGroup, version, &values, first});
    first += fields;
  }
  bytes_ += bytes_of(values) + plain.size() * sizeof(FlatItem);
}

bool CopiedRecords::list_items(const PageCache& pages, Section section, std::span<const RecordId> ids,
                               Version latest) {
  const GroupSet groups = groups_ & groups_of(section) & ~only(kKeyGroup);
  for (GroupSet rest = groups; rest != 0;) {
    const PageTable& table = pages.table(take_lowest(rest));
    for (const RecordId id : ids) table.prefetch(page_of(id));
  }
  std::vector<FlatItem>& items = items_[section];
  const auto before = std::ssize(items);
  items.reserve(items.size() + ids.size() * std::popcount(groups));
  for (const RecordId id : ids) {
    for (GroupSet rest = groups; rest != 0;) {
      const GroupIndex group = take_lowest(rest);
      const CachedPage* cached = pages.usable(group, id);
      if (cached == nullptr || pages.version_of(group, *cached) > latest) return false;
      items.push_back({id, group, pages.version_of(group, *cached)});
    }
  }
  std::ranges::inplace_merge(items, items.begin() + before, {}, &FlatItem::id);
  return true;
}

std::unique_ptr<FoundItems> CopiedRecords::decode(const LocalCache& cache, GroupIndex group,
                                                  std::span<const RecordId> ids) {
  cache.pages().prefetch(group, ids);
  std::vector<ItemPlace> places;
  places.reserve(ids.size());
  for (const RecordId id : ids) places.push_back({group, id});
  auto found = std::make_unique<FoundItems>(cache.lookup().read_items(places));
  auto item = std::ranges::lower_bound(items_[section_of(group)], ids.front(), {}, &FlatItem::id);
  for (std::size_t at = 0; at < ids.size(); ++at) {
    while (item->group != group || item->id != ids[at]) ++item;
    item->values = &found->values;
    item->first = found->items[at].first;
  }
  return found;
}

// Waking the threads and waiting for the last of them takes a good part of a read. So they decode the pages
// and search the rings in one go.
bool CopiedRecords::read_items(const LocalCache& cache, BySection<Version> versions) {
  BySection<std::vector<RecordId>> wanted;  // From the pages.
  std::list<ItemRoll<FlatItem>> rolls;
  for (const Section section : kSections) {
    if ((groups_ & groups_of(section) & ~only(kKeyGroup)) == 0) continue;
    wanted[section] = ids();
    if (section == kFirstSection) copy_plain_items(cache, wanted[section], versions[section]);
    if (!list_items(cache.pages(), section, wanted[section], versions[section])) return false;
    if (!wanted[section].empty())
      rolls.emplace_back(cache.layout(), cache.ring(section), std::span(items_[section]), versions[section]);
  }
  // The later groups come first, since they have the texts, which take longest.
  std::vector<std::pair<GroupIndex, std::span<const RecordId>>> shares;
  for (GroupSet rest = groups_ & ~only(kKeyGroup); rest != 0;) {
    const GroupIndex group = take_lowest(rest);
    const std::span<const RecordId> all = wanted[section_of(group)];
    for (std::size_t share = 0; share < shares_of(all.size()); ++share)
      shares.emplace(shares.begin(), group, share_of(all, share));
  }
  decoded_.resize(decoded_.size() + shares.size());
  const std::span decoded = std::span(decoded_).last(shares.size());
  std::vector<std::pair<EditSearch*, std::size_t>> searches;
  for (ItemRoll<FlatItem>& roll : rolls) {
    for (std::size_t task = 0; task < roll.search().task_count(); ++task)
      searches.emplace_back(&roll.search(), task);
  }
  std::atomic<std::size_t> bytes = 0;
  const auto run = [&](std::size_t task) {
    if (task >= shares.size())
      return searches[task - shares.size()].first->run(searches[task - shares.size()].second);
    decoded[task] = decode(cache, shares[task].first, shares[task].second);
    bytes += bytes_of(decoded[task]->values) + decoded[task]->items.size() * sizeof(FlatItem);
  };
  const std::size_t records = std::max(wanted[kFirstSection].size(), wanted[kOtherSection].size());
  const bool is_little = records < kRecordsInShare / 2 && searches.size() <= rolls.size();
  is_little ? one_by_one(shares.size() + searches.size(), run)
            : cache.ring(kFirstSection).for_each()(shares.size() + searches.size(), run);
  bytes_ += bytes;
  for (ItemRoll<FlatItem>& roll : rolls) roll.finish();
  return true;
}

bool CopiedRecords::is_at(BySection<Version> versions) const {
  return versions_[kFirstSection] == versions[kFirstSection] &&
         (items_[kOtherSection].empty() || versions_[kOtherSection] == versions[kOtherSection]);
}

bool CopiedRecords::move_to(const LocalCache& cache, BySection<Version> versions) {
  for (const Section section : kSections) {
    const ReportRing& ring = cache.ring(section);
    const Version from = std::exchange(versions_[section], versions[section]);
    if (from == versions[section] || (section == kOtherSection && items_[section].empty())) continue;
    if (from > versions[section] || from < ring.tail()) return false;
    if (section == kFirstSection) {
      const std::vector<FoundKey> before = places_;
      roll_forward(ring, keys_, places_, versions[section]);
      if (!std::ranges::equal(places_, before, {}, &FoundKey::id, &FoundKey::id)) return false;
    }
    roll_forward(cache.layout(), ring, items_[section], versions[section]);
  }
  return true;
}

void CopiedRecords::write(const Layout& layout, const FieldChoice& choice, std::size_t key,
                          RecordTable& table, std::size_t row) const {
  table.set_key(row, keys_[key]);
  const std::optional<RecordId> id = places_[key].id;
  if (!id) return;
  table.set_status(row, KeyStatus::kPresent);
  std::array<const FlatItem*, kMaxGroups> by_group;  // NOLINT(*-member-init): those of its groups are set
  for (const std::vector<FlatItem>& items : items_) {
    for (auto item = std::ranges::lower_bound(items, *id, {}, &FlatItem::id);
         item != items.end() && item->id == *id; ++item)
      by_group[item->group] = &*item;
  }
  for (std::size_t column = 0; column < choice.fields.size(); ++column) {
    const FieldIndex field = choice.fields[column];
    if (field == kKeyField) {
      table.set_text(row, column, keys_[key]);
      continue;
    }
    const GroupIndex group = layout.group_of(field);
    const FlatItem& item = *by_group[group];
    const page_codec::FlatValues& cells = *item.values;
    const std::size_t cell = item.first + layout.place_of(field);
    if (!item.edited.empty()) {
      set_value(table, row, column, item.edited[layout.place_of(field)]);
    } else if (cells.is_text(cell)) {
      table.set_text(row, column, cells.text(cell));
    } else if (cells.has_value(cell)) {
      table.set_number(row, column, cells.number(cell));
    }
  }
}

}  // namespace kestrel::core
