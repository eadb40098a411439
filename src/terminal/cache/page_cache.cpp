#include "terminal/cache/page_cache.h"

#include <climits>

#include "base/record/assert.h"
#include "terminal/cache/suspicion.h"

namespace kestrel::core {
namespace {

// A page of keys is stored after its range and its own size. Those are as on the air, so that it can stay in
// its rows.
constexpr std::size_t kMostRangeBytes = 2 * (2 + kMaxKeyBytes) + 4;
static_assert(kMaxCodedPageBytes + kMostRangeBytes <= UINT16_MAX);

Bytes write_range(const KeyRange& range, std::size_t coded_bytes) {
  Bytes bytes;
  bytes.reserve(kMostRangeBytes);
  Writer out(bytes);
  out.text(range.lower);
  out.varint(range.upper ? 1 : 0);
  if (range.upper) out.text(*range.upper);
  out.varint(coded_bytes);
  return bytes;
}

ByteView after_range(ByteView stored) {
  Reader in(stored);
  in.sized();
  if (in.varint() != 0) in.sized();
  return in.sized();
}

/// Each lane has a chunk that is partly empty, so the later groups of a wide schema share one.
constexpr GroupIndex kLastGroupWithLanes = 5;

/// A group's pages are replaced, recoded or evicted in the order in which they came.
PageArena::Lane lane_of(GroupIndex group, bool aired) {
  return std::min(group, kLastGroupWithLanes) * 2U + (aired ? 1 : 0);
}

}  // namespace

const CachedPage* PageCache::usable(GroupIndex group, RecordId id) const {
  const CachedPage* cached = tables_[group].find(id);
  if (cached == nullptr || cached->suspect) return nullptr;
  if (reader_.knows(cached->model) || cached->size == 0) return cached;
  Bytes scratch;
  return group == kKeyGroup && image(group, *cached, scratch).coded.empty() ? cached : nullptr;
}

PageImage PageCache::image(GroupIndex group, const CachedPage& cached, Bytes& scratch) const {
  const ByteView stored = arena_.read(cached.location, cached.size, scratch);
  return {group, cached.model, cached.first_slot, group == kKeyGroup ? after_range(stored) : stored};
}

std::optional<wire::PageFrame> PageCache::as_frame(GroupIndex group, RecordId id, Bytes& scratch) const {
  const CachedPage* cached = tables_[group].find(id);
  if (cached == nullptr) return std::nullopt;
  return wire::PageFrame{cached->version,
                         page_of(id),
                         group,
                         static_cast<std::uint16_t>(cached->first_slot),
                         static_cast<std::uint16_t>(cached->end_slot()),
                         reader_.id_of(cached->model),
                         group == kKeyGroup ? range_of(page_of(id)) : KeyRange{},
                         image(group, *cached, scratch).coded};
}

KeyRange PageCache::range_of(PageNumber page) const {
  const CachedPage& cached = *tables_[kKeyGroup].find(record_id(page, 0));
  Bytes scratch;
  Reader in(arena_.read(cached.location, std::min<std::size_t>(cached.size, kMostRangeBytes), scratch));
  KeyRange range{std::string(as_text(in.sized()))};
  if (in.varint() != 0) range.upper = as_text(in.sized());
  return range;
}

KeyIndex::LowerOf PageCache::lower_of() const {
  return [this](PageNumber page) { return range_of(page).lower; };
}

std::optional<PageNumber> PageCache::page_for(std::string_view key) const {
  const std::optional<PageNumber> page = key_index_.last_up_to(key, lower_of());
  return page && usable(kKeyGroup, record_id(*page, 0)) != nullptr && range_of(*page).contains(key)
             ? page
             : std::nullopt;
}

void PageCache::prefetch(GroupIndex group, std::span<const RecordId> ids) const {
  for (const RecordId id : ids) tables_[group].prefetch(page_of(id));
  for (const CachedPage* last = nullptr; const RecordId id : ids) {
    const CachedPage* cached = tables_[group].find(id);
    if (cached != nullptr && std::exchange(last, cached) != cached)
      arena_.prefetch(cached->location, cached->size);
  }
}

void PageCache::prefetch(std::span<const std::string_view> keys) const {
  std::vector<RecordId> ids = key_index_.guess_pages(keys);
  for (RecordId& id : ids) id = record_id(id, 0);
  prefetch(kKeyGroup, ids);
}

void PageCache::set_indexed(PageNumber page, bool indexed) {
  CachedPage* cached = tables_[kKeyGroup].find(record_id(page, 0));
  if (cached == nullptr || cached->indexed == indexed) return;
  cached->indexed = indexed;
  indexed ? key_index_.insert(page, lower_of()) : key_index_.erase(page, lower_of());
}

void PageCache::store(GroupIndex group, PageNumber page, CachedPage cached, const KeyRange* range,
                      ByteView coded, bool aired) {
  const Bytes bounds = range != nullptr ? write_range(*range, coded.size()) : Bytes();
  const bool to_be_indexed = cached.indexed;
  if (range != nullptr) {
    const CachedPage* old = tables_[group].find(record_id(page, 0));
    cached.indexed = old != nullptr && old->indexed && range_of(page).lower == range->lower;
    if (!cached.indexed) set_indexed(page, false);
  }

  cached.size = static_cast<std::uint16_t>(bounds.size() + coded.size());
  cached.location = arena_.add(lane_of(group, aired), bounds, coded);
  tables_[group].put(page, cached, arena_);
  if (range != nullptr) set_indexed(page, to_be_indexed);
}

void PageCache::store(const wire::PageFrame& frame, const KeyRange& range, bool suspect) {
  if (frame.version > CachedPage::kMostVersion) throw FormatError("a page's version is out of range");
  const bool keys = frame.group == kKeyGroup;
  store(frame.group, frame.page,
        {.version = frame.version,
         .first_slot = frame.first_slot,
         .last_slot = frame.end_slot - 1U,
         .suspect = suspect,
         .indexed = keys && !suspect,
         .model = reader_.number_of(frame.group, frame.model)},
        keys ? &range : nullptr, frame.coded, true);
}

void PageCache::put(const wire::PageFrame& frame) {
  const ReportRing& ring = rings_[section_of(frame.group)];
  if (frame.version < ring.resumed()) return store(frame, frame.range, true);
  const RangeChange* change = ring.range_change_after(frame.version, frame.page);
  if (frame.version < ring.tail() || (change != nullptr && change->kind == RangeChange::Kind::kClosed))
    return;
  store(frame, change != nullptr ? change->range : frame.range, false);
}

void PageCache::replace(GroupIndex group, PageNumber page, CachedPage old, Version version, ModelNumber model,
                        ByteView coded) {
  if (coded.size() > kMaxCodedPageBytes) return erase(group, page);
  const KeyRange range = group == kKeyGroup ? range_of(page) : KeyRange{};
  old.version = version;
  old.model = model;
  store(group, page, old, group == kKeyGroup ? &range : nullptr, coded);
}

void PageCache::renew(GroupIndex group, PageNumber page, CachedPage old, Version version) {
  tables_[group].each(
      [&](PageNumber, CachedPage& cached) {
        if (cached.first_slot == old.first_slot) cached.version = version;
      },
      page, page + 1);
}

void PageCache::erase(GroupIndex group, PageNumber page) {
  if (group == kKeyGroup) set_indexed(page, false);
  tables_[group].erase(page, 0, kSlotsPerPage, arena_);
}

void PageCache::set_range(PageNumber page, const KeyRange& range) {
  set_indexed(page, false);
  CachedPage cached = *tables_[kKeyGroup].find(record_id(page, 0));
  cached.indexed = true;
  Bytes scratch;
  store(kKeyGroup, page, cached, &range, image(kKeyGroup, cached, scratch).coded);
}

void PageCache::apply(Section section, Version version, const RangeChange& change) {
  std::vector<bool>& closed = closed_[section];
  if (change.kind == RangeChange::Kind::kClosed && change.page >= closed.size())
    closed.resize(change.page + 1);
  if (change.page < closed.size()) closed[change.page] = change.kind == RangeChange::Kind::kClosed;
  for (GroupSet groups = groups_of(section) & layout_.all_groups(); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    const std::span cached = tables_[group].overlapping(change.page);
    if (std::ranges::any_of(cached, [&](const CachedPage& page) { return page.version >= version; }))
      continue;
    if (change.kind == RangeChange::Kind::kOpened) {
      store({.version = version - 1, .page = change.page, .group = group}, change.range, false);
    } else if (change.kind == RangeChange::Kind::kClosed) {
      erase(group, change.page);
    } else if (group == kKeyGroup && !cached.empty() && !cached.front().suspect) {
      set_range(change.page, change.range);
    }
  }
}

bool PageCache::is_closed(PageNumber page) const {
  // The first section may have skipped the report that said so.
  return std::ranges::any_of(kSections, [&](Section section) {
    return page < closed_[section].size() && closed_[section][page] &&
           rings_[section].head() == rings_[kFirstSection].head();
  });
}

bool PageCache::any_older(std::span<const RecordId> ids, GroupSet groups, Version version) const {
  for (groups &= layout_.all_groups(); groups != 0;) {
    if (tables_[take_lowest(groups)].any_older(ids, version)) return true;
  }
  return false;
}

void PageCache::drop_touched_by(Section section, const ReportRing::Entry& entry) {
  const Version version = entry.record.version;
  GroupSet late = 0;
  for (GroupSet groups = entry.groups & groups_of(section) & layout_.all_groups(); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    if (tables_[group].oldest() < version) late |= only(group);
  }
  const auto drop = [&](const Edit& edit) {
    for (GroupSet groups = layout_.touched_by({&edit, 1}) & late; groups != 0;) {
      const GroupIndex group = take_lowest(groups);
      const CachedPage* cached = tables_[group].find(edit.id);
      if (cached != nullptr && !cached->suspect && cached->version < version) erase(group, page_of(edit.id));
    }
  };
  rings_[section].each_piece(
      entry, late,
      [&](RecordId id, GroupSet groups) {
        return any_older({&id, 1}, groups & late, version);
      },
      [&](const Changes& changes) { report_codec::each_slot_edit(changes, drop); });
}

void PageCache::suspect_before(Section section, Version version) {
  closed_[section] = std::vector<bool>();
  std::vector<PageNumber> still_good;
  for (GroupSet groups = groups_of(section) & layout_.all_groups(); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    tables_[group].each([&](PageNumber page, CachedPage& cached) {
      cached.version = version_of(group, cached);
      cached.suspect = cached.suspect || cached.version < version;
      if (cached.indexed && !cached.suspect) still_good.push_back(page);
      cached.indexed = false;
    });
  }
  if (section != section_of(kKeyGroup)) return;
  key_index_.clear();
  for (const PageNumber page : still_good) set_indexed(page, true);
}

std::size_t PageCache::revalidate(const wire::WindowFrame& window) {
  const ReportRing& ring = rings_[section_of(window.group)];
  PageTable& table = tables_[window.group];
  if (table.suspect_pages() == 0 || window.version > CachedPage::kMostVersion) return 0;
  std::vector<PageNumber> cleared;
  table.each(
      [&](PageNumber page, CachedPage& cached) {
        if (!cached.suspect || !window_clears(window, ring, page, cached.version)) return;
        cached.suspect = false;
        cached.version = window.version;
        cleared.push_back(page);
      },
      window.first_page, window.first_page + static_cast<PageNumber>(window.spans.size()));
  for (const PageNumber page : window.group == kKeyGroup ? cleared : std::vector<PageNumber>()) {
    const RangeChange* change = ring.range_change_after(window.version, page);
    if (change == nullptr) set_indexed(page, true);
    if (change != nullptr && change->kind != RangeChange::Kind::kClosed) set_range(page, change->range);
  }
  return cleared.size();
}

void PageCache::compact() {
  Bytes scratch;
  for (std::size_t group = 0; group < layout_.group_count(); ++group) {
    // Chunks grow emptier as their pages move, so the choice is made first.
    std::vector<RecordId> stranded;
    std::as_const(tables_[group]).each([&](PageNumber page, const CachedPage& cached) {
      if (arena_.is_stranded(cached.location, cached.size))
        stranded.push_back(record_id(page, cached.first_slot));
    });
    for (const RecordId id : stranded) move_to_lane(static_cast<GroupIndex>(group), id, scratch);
  }
}

void PageCache::compact(GroupSet groups, PageNumber page) {
  Bytes scratch;
  for (groups &= layout_.all_groups(); groups != 0;) {
    const GroupIndex group = take_lowest(groups);
    for (const CachedPage& cached : tables_[group].overlapping(page)) {
      if (arena_.is_stranded(cached.location, cached.size))
        move_to_lane(group, record_id(page, cached.first_slot), scratch);
    }
  }
}

void PageCache::move_to_lane(GroupIndex group, RecordId id, Bytes& scratch) {
  CachedPage* cached = tables_[group].find(id);
  const PageArena::Location moved =
      arena_.add(lane_of(group, false), {}, arena_.read(cached->location, cached->size, scratch));
  arena_.remove(std::exchange(cached->location, moved), cached->size);
}

void PageCache::forget_unused_models() {
  if (!reader_.has_old_models()) return;
  std::vector<bool> used(reader_.model_count());
  for (const PageTable& table : tables_)
    table.each([&](PageNumber, const CachedPage& cached) { used[cached.model] = true; });
  reader_.forget_models(used);
}

std::size_t PageCache::memory_bytes() const {
  std::size_t bytes = arena_.memory_bytes() + key_index_.memory_bytes();
  for (const std::vector<bool>& closed : closed_) bytes += closed.capacity() / CHAR_BIT;
  for (std::size_t group = 0; group < layout_.group_count(); ++group) bytes += tables_[group].memory_bytes();
  return bytes;
}

void PageCache::check_invariants() const {
  arena_.check_invariants();
  std::size_t bytes = 0;
  std::size_t counted = 0;
  std::size_t indexed = 0;
  for (std::size_t index = 0; index < layout_.group_count(); ++index) {
    const auto group = static_cast<GroupIndex>(index);
    const PageTable& table = tables_[group];
    RecordId next_slot = 0;
    Version oldest = kNever;
    std::size_t pages = 0;
    table.each([&](PageNumber page, const CachedPage& cached) {
      KESTREL_ASSERT(record_id(page, cached.first_slot) >= next_slot &&
                     cached.first_slot <= cached.last_slot);
      KESTREL_ASSERT(!cached.indexed || (group == kKeyGroup && !cached.suspect));
      KESTREL_ASSERT(cached.suspect || cached.version >= rings_[section_of(group)].resumed());
      next_slot = record_id(page, cached.last_slot) + 1;
      if (!cached.suspect) oldest = std::min<Version>(oldest, cached.version);
      pages += cached.first_slot == 0 ? 1 : 0;
      indexed += cached.indexed ? 1 : 0;
      bytes += cached.size;
    });
    counted += table.page_bytes();
    KESTREL_ASSERT(oldest == table.oldest() && pages == table.pages() + table.suspect_pages());
  }
  KESTREL_ASSERT(bytes == counted && bytes == arena_.live_bytes() && indexed == key_index_.size());
}

}  // namespace kestrel::core
