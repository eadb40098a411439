// Giving reads their records, from kept pages and from pages and rows as they pass.
#include "terminal/core/local_cache.h"

namespace kestrel::core {
namespace {

// Bounds the decoded values that wait to be stored.
constexpr std::size_t kRecordsAtOnce = 512;

}  // namespace

bool LocalCache::reads_need(GroupIndex group, PageNumber number, const KeyRange& range) {
  if (group != kKeyGroup) return tracked_.any_lacking(group, number);
  tracked_.unresolved(range, found_);
  return !found_.empty();
}

LoggedPage LocalCache::logged(const Source& source) const {
  const page_logs::PageLogs& logs = pages_.logs();
  return {*source.page, source.passing ? logs.after(source.group, source.number, *source.passing)
                                       : logs.of(source.group, source.number)};
}

void LocalCache::supply(const Source& source) {
  if (source.group == kKeyGroup) {
    complete_items(supply_keys({source}));
  } else {
    supply_items({source});
  }
}

std::vector<LocalCache::Entry*> LocalCache::supply_keys(const std::vector<Source>& sources) {
  std::vector<std::vector<Entry*>> entries(sources.size());
  std::vector<std::vector<std::optional<std::size_t>>> slots(sources.size());
  for_each_(sources.size(), [&](std::size_t at) {
    tracked_.unresolved(sources[at].page->range(), entries[at]);
    std::vector<std::string_view> keys;
    for (const Entry* entry : entries[at]) keys.emplace_back(entry->first);
    slots[at] = reader_.slots_of(logged(sources[at]), keys);
  });
  std::vector<Entry*> resolved;
  for (std::size_t at = 0; at < sources.size(); ++at) {
    for (std::size_t key = 0; key < entries[at].size(); ++key) {
      const std::optional<std::size_t> slot = slots[at][key];
      tracked_.resolve(*entries[at][key],
                       slot ? std::optional(record_id(sources[at].number, *slot)) : std::nullopt);
      resolved.push_back(entries[at][key]);
    }
  }
  return resolved;
}

void LocalCache::supply_items(const std::vector<Source>& sources) {
  std::vector<std::vector<Entry*>> entries(sources.size());
  std::vector<std::vector<Value>> items(sources.size());
  for_each_(sources.size(), [&](std::size_t at) {
    tracked_.lacking(sources[at].group, sources[at].number, entries[at]);
    std::vector<std::size_t> slots;
    for (const Entry* entry : entries[at]) slots.push_back(slot_of(entry->second.id));
    if (!slots.empty()) items[at] = reader_.items_at(sources[at].group, logged(sources[at]), slots);
  });
  row_.resize(layout_.field_count());
  for (std::size_t at = 0; at < sources.size(); ++at) {
    auto value = items[at].begin();
    for (Entry* entry : entries[at]) {
      for (const FieldIndex field : layout_.fields(sources[at].group)) row_[field] = std::move(*value++);
      tracked_.fill(*entry, only(sources[at].group), row_);
    }
  }
}

void LocalCache::add_source(GroupIndex group, PageNumber number,
                            std::set<std::pair<GroupIndex, PageNumber>>& seen,
                            std::vector<Source>& sources) const {
  if (!seen.emplace(group, number).second) return;
  if (const HeldPage* page = pages_.readable(group, number)) sources.push_back({group, number, page});
}

void LocalCache::complete_items(std::span<Entry* const> entries) {
  std::set<std::pair<GroupIndex, PageNumber>> seen;
  std::vector<Source> sources;
  for (const Entry* entry : entries) {
    for (GroupSet missing = entry->second.missing() & layout_.all_groups(); missing != 0;) {
      add_source(take_lowest(missing), page_of(entry->second.id), seen, sources);
    }
  }
  supply_items(sources);
}

void LocalCache::complete(std::span<Entry* const> entries) {
  for (std::size_t first = 0; first < entries.size(); first += kRecordsAtOnce) {
    const std::span<Entry* const> some =
        entries.subspan(first, std::min(kRecordsAtOnce, entries.size() - first));
    std::vector<std::optional<PageNumber>> numbers(some.size());
    for_each_(some.size(), [&](std::size_t at) {
      if (some[at]->second.state == Tracked::State::kUnknown) numbers[at] = pages_.page_for(some[at]->first);
    });
    std::set<std::pair<GroupIndex, PageNumber>> seen;
    std::vector<Source> sources;
    for (const std::optional<PageNumber> number : numbers) {
      if (number) add_source(kKeyGroup, *number, seen, sources);
    }
    // A page resolves every key that waits for it, so other reads' records may be among these.
    std::vector<Entry*> located = supply_keys(sources);
    located.insert(located.end(), some.begin(), some.end());
    complete_items(located);
  }
}

void LocalCache::complete_all() {
  std::vector<Entry*> entries;
  for (Entry& entry : tracked_) {
    if (!entry.second.has(entry.second.wanted)) entries.push_back(&entry);
  }
  complete(entries);
}

LocalCache::Entry* LocalCache::owner_of(RecordId id, const Value* key) {
  if (key == nullptr) return tracked_.find(id);
  const auto* text = std::get_if<std::string>(key);
  return text != nullptr ? tracked_.find(*text) : nullptr;
}

std::vector<std::size_t> LocalCache::rows_needed(const wire::RowsFrame& frame, GroupSet& groups) {
  const auto part = std::ranges::find(frame.parts, kKeyGroup, &wire::RowsFrame::Part::group);
  const Column* keys =
      part != frame.parts.end() ? &reader_.decode(kKeyGroup, part->model, part->coded).front() : nullptr;
  std::vector<std::size_t> places;
  for (std::size_t at = 0; at < frame.ids.size(); ++at) {
    const Value key = keys != nullptr ? keys->get(at) : Value();
    const Entry* entry = owner_of(frame.ids[at], keys != nullptr ? &key : nullptr);
    if (entry == nullptr || entry->second.has(entry->second.wanted)) continue;
    places.push_back(at);
    groups |= entry->second.wanted;
  }
  return places;
}

void LocalCache::take_row(RecordId id, Version version, GroupSet groups, Row& row) {
  for (GroupSet left = groups; left != 0;) {
    const GroupIndex group = take_lowest(left);
    pages_.logs().after(group, page_of(id), version).each_edit([&](const Edit& edit) {
      if (edit.id != slot_of(id)) return;
      if (edit.field != report_codec::kEveryField) return report_codec::apply_edit(edit, row);
      for (const FieldIndex field : layout_.fields(group)) row[field] = Value();
    });
  }
  Entry* entry = owner_of(id, (groups & only(kKeyGroup)) != 0 ? &row[kKeyField] : nullptr);
  if (entry == nullptr) return;
  if (entry->second.state == Tracked::State::kUnknown) tracked_.resolve(*entry, id);
  if (entry->second.state != Tracked::State::kListed || entry->second.id != id) {
    throw FormatError("a row contradicts what is known of its key");
  }
  tracked_.fill(*entry, groups & entry->second.wanted, row);
  complete_items({&entry, 1});
}

bool LocalCache::take(const wire::RowsFrame& frame) {
  recent_.expect(frame.version);
  GroupSet groups = 0;
  for (const wire::RowsFrame::Part& part : frame.parts) {
    if (part.group >= layout_.group_count()) return true;
    groups |= only(part.group);
  }
  const bool may_name_keys = (groups & only(kKeyGroup)) != 0 && tracked_.any_unresolved();
  const bool needed = may_name_keys || std::ranges::any_of(frame.ids, [&](RecordId id) {
                        const Entry* entry = tracked_.find(id);
                        return entry != nullptr && (entry->second.missing() & groups) != 0;
                      });
  if (!needed) return true;
  const auto decodable = [&](const wire::RowsFrame::Part& part) { return reader_.knows(part.model); };
  if (frame.version > head_.version || !std::ranges::all_of(frame.parts, decodable)) return false;
  if (!recent_.reaches(frame.version)) return true;

  GroupSet wanted = 0;
  const std::vector<std::size_t> places = rows_needed(frame, wanted);
  if (places.empty()) return true;
  std::vector<Row> rows(places.size(), Row(layout_.field_count()));
  for (const wire::RowsFrame::Part& part : frame.parts) {
    if ((wanted & only(part.group)) == 0) continue;
    const std::vector<Column>& columns =
        reader_.decode(part.group, part.model, part.coded, places.back() + 1, places.front());
    for (std::size_t at = 0; at < rows.size(); ++at)
      reader_.take_row(part.group, columns, places[at], rows[at]);
  }
  for (std::size_t at = 0; at < rows.size(); ++at)
    take_row(frame.ids[places[at]], frame.version, groups & wanted, rows[at]);
  return true;
}

std::optional<std::vector<std::string>> LocalCache::scan(const std::string& prefix, const std::string& after,
                                                         std::size_t limit, std::string& needed,
                                                         std::set<PageNumber>& pages) {
  std::vector<std::string> keys;
  for (std::optional<std::string> from = std::max(prefix, after);
       from && from->starts_with(prefix) && keys.size() < limit;) {
    const std::optional<PageNumber> number = pages_.page_for(*from);
    if (!number) {
      needed = *from;
      return std::nullopt;
    }
    pages.insert(*number);
    const HeldPage& page = *pages_.readable(kKeyGroup, *number);
    const Column& column = reader_.columns(kKeyGroup, logged({kKeyGroup, *number, &page})).front();
    for (std::size_t slot = 0; slot < column.size(); ++slot) {
      if (column.present[slot] != 0 && column.text(slot).starts_with(prefix) && column.text(slot) > after)
        keys.emplace_back(column.text(slot));
    }
    from = page.range().upper;
  }
  std::ranges::sort(keys);
  keys.resize(std::min(keys.size(), limit));
  return keys;
}

void LocalCache::protect(std::set<PageNumber> pages, std::vector<std::string> needed) {
  scanned_pages_ = std::move(pages);
  scan_needs_ = std::move(needed);
  // A page that has come since a scan asked for it must stay until the scan looks again.
  for (const std::string& key : scan_needs_) {
    if (const std::optional<PageNumber> page = pages_.page_for(key)) scanned_pages_.insert(*page);
  }
  pages_.protect(scanned_pages_);
}

bool LocalCache::scan_needs(const wire::PageFrame& frame) const {
  return frame.group == kKeyGroup &&
         std::ranges::any_of(scan_needs_, [&](const std::string& key) { return frame.range.contains(key); });
}

}  // namespace kestrel::core
