#include "terminal/reads/copied_records.h"

namespace kestrel::core {
namespace {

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
  places_ = cache.lookup().find_keys(keys_, version);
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

  // Nothing is decoded until every page is known to be there.
  BySection<std::vector<ItemPlace>> wanted;
  for (GroupSet groups = groups_ & ~only(kKeyGroup); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    for (const RecordId id : ids) {
      const CachedPage* page = cache.pages().usable(group, id);
      if (page == nullptr || cache.pages().version_of(group, *page) > versions[section_of(group)])
        return false;
      wanted[section_of(group)].push_back({group, id});
    }
  }
  for (const Section section : kSections) {
    if (wanted[section].empty()) continue;
    FoundItems found = cache.lookup().read_items(wanted[section]);
    values_[section] = std::move(found.values);
    bytes_ += bytes_of(values_[section]) + found.items.size() * sizeof(FlatItem);
    items_[section].reserve(found.items.size());
    for (std::size_t record = 0; record < ids.size(); ++record) {
      for (std::size_t at = record; at < found.items.size(); at += ids.size())
        items_[section].push_back(
            {ids[record], wanted[section][at].group, found.items[at].version, found.items[at].first});
    }
    roll_forward(cache.layout(), cache.ring(section), items_[section], values_[section], versions[section]);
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
    roll_forward(cache.layout(), ring, items_[section], values_[section], versions[section]);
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
    const page_codec::FlatValues& cells = values_[section_of(group)];
    const FlatItem& item = *by_group[group];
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
