#include "terminal/reads/copied_records.h"

#include <atomic>

namespace kestrel::core {
namespace {

/// What one thread decodes at a time. It keeps the decoder's lanes busy, and is worth waking a thread for.
constexpr std::size_t kRecordsInShare = 128;

std::size_t shares_of(std::size_t count) { return (count + kRecordsInShare - 1) / kRecordsInShare; }

/// Visits each share of `count` records in each of `kinds` kinds, as its number, its kind, its first record
/// and its size.
template <typename Visit>
void each_share(const LocalCache& cache, std::size_t count, std::size_t kinds, const Visit& visit) {
  const std::size_t shares = shares_of(count);
  const auto task = [&](std::size_t number) {
    const std::size_t first = number % shares * count / shares;
    visit(number, number / shares, first, (number % shares + 1) * count / shares - first);
  };
  if (count < kRecordsInShare / 2) return one_by_one(kinds * shares, task);
  cache.ring(kFirstSection).for_each()(kinds * shares, task);
}

std::size_t bytes_of(const page_codec::FlatValues& values) {
  constexpr std::size_t kCellBytes = 16;
  std::size_t bytes = values.size() * kCellBytes;
  for (std::size_t cell = 0; cell < values.size(); ++cell)
    bytes += values.is_text(cell) ? values.text(cell).size() : 0;
  return bytes;
}

}  // namespace

std::optional<CopiedRecords> CopiedRecords::take(const LocalCache& cache,
                                                 std::span<const std::string_view> keys, GroupSet groups,
                                                 BySection<Version> versions) {
  CopiedRecords records(keys, groups);
  if (!records.find_keys(cache, versions[kFirstSection]) || !records.read_items(cache, versions))
    return std::nullopt;
  records.versions_ = versions;
  return records;
}

bool CopiedRecords::find_keys(const LocalCache& cache, Version version) {
  places_.resize(keys_.size());
  each_share(cache, keys_.size(), 1, [&](std::size_t, std::size_t, std::size_t first, std::size_t count) {
    std::ranges::copy(cache.lookup().find_keys(keys_.subspan(first, count), version), &places_[first]);
  });
  if (std::ranges::find(places_, kNever, &FoundKey::version) != places_.end()) return false;
  roll_forward(cache.ring(kFirstSection), keys_, places_, version,
               [&](std::string_view key) { return cache.pages().page_for(key).value(); });
  return true;
}

bool CopiedRecords::read_items(const LocalCache& cache, BySection<Version> versions) {
  std::vector<RecordId> ids;
  ids.reserve(places_.size());
  for (const FoundKey& place : places_) {
    if (place.id) ids.push_back(*place.id);
  }
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());

  // The later groups come first, since they have the texts, which take longest.
  std::vector<GroupIndex> groups;
  for (GroupSet rest = groups_ & ~only(kKeyGroup); rest != 0;)
    groups.insert(groups.begin(), take_lowest(rest));
  std::atomic<bool> lacking = false;
  decoded_.resize(groups.size() * shares_of(ids.size()));
  std::vector<FlatItem> items(groups.size() * ids.size());
  each_share(cache, ids.size(), groups.size(),
             [&](std::size_t share, std::size_t kind, std::size_t first, std::size_t count) {
               const GroupIndex group = groups[kind];
               const Version latest = versions[section_of(group)];
               std::vector<ItemPlace> places;
               // Decoding is wasted once a page is known to be missing.
               for (const RecordId id : std::span(ids).subspan(first, count)) {
                 if (cache.pages().usable(group, id) == nullptr) lacking = true;
                 places.push_back({group, id});
               }
               if (lacking) return;
               decoded_[share] = std::make_unique<FoundItems>(cache.lookup().read_items(places, latest));
               for (std::size_t record = first; const auto [version, cell] : decoded_[share]->items) {
                 if (version == kNever) lacking = true;
                 items[record * groups.size() + kind] = {ids[record], group, version,
                                                         &decoded_[share]->values, cell};
                 ++record;
               }
             });
  if (lacking) return false;
  for (const auto& decoded : decoded_)
    bytes_ += bytes_of(decoded->values) + decoded->items.size() * sizeof(FlatItem);
  for (FlatItem& item : items) items_[section_of(item.group)].push_back(std::move(item));
  for (const Section section : kSections) {
    if (!items_[section].empty())
      roll_forward(cache.layout(), cache.ring(section), items_[section], versions[section]);
  }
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

std::optional<std::vector<Value>> CopiedRecords::record(const Layout& layout, const FieldChoice& choice,
                                                        std::size_t key) const {
  const std::optional<RecordId> id = places_[key].id;
  if (!id) return std::nullopt;
  std::array<const FlatItem*, kMaxGroups> by_group;  // NOLINT(*-member-init): those of its groups are set
  for (const std::vector<FlatItem>& items : items_) {
    for (auto item = std::ranges::lower_bound(items, *id, {}, &FlatItem::id);
         item != items.end() && item->id == *id; ++item)
      by_group[item->group] = &*item;
  }
  std::vector<Value> values(choice.fields.size());
  for (std::size_t column = 0; const FieldIndex field : choice.fields) {
    Value& value = values[column++];
    if (field == kKeyField) {
      value.emplace<std::string>(keys_[key]);
      continue;
    }
    const GroupIndex group = layout.group_of(field);
    const FlatItem& item = *by_group[group];
    const page_codec::FlatValues& cells = *item.values;
    const std::size_t cell = item.first + layout.place_of(field);
    if (!item.edited.empty()) {
      value = item.edited[layout.place_of(field)];
    } else if (cells.is_text(cell)) {
      value.emplace<std::string>(cells.text(cell));
    } else if (cells.has_value(cell)) {
      value.emplace<std::int64_t>(cells.number(cell));
    }
  }
  return values;
}

}  // namespace kestrel::core
