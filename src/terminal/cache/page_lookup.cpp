#include "terminal/cache/page_lookup.h"

#include <map>

namespace kestrel::core {
namespace {

/// Cuts the numbers below `count` into runs for which `key` stays the same, and visits each run's first and
/// size through `for_each`. Then it joins what the visits gave.
template <typename Copy, typename Key, typename Visit>
std::vector<Copy> by_runs(std::size_t count, const ForEach& for_each, const Key& key, const Visit& visit) {
  std::vector<std::size_t> starts;
  for (std::size_t at = 0; at < count; ++at) {
    if (at == 0 || key(at) != key(at - 1)) starts.push_back(at);
  }
  starts.push_back(count);
  std::vector<std::vector<Copy>> found(starts.size() - 1);
  for_each(found.size(),
           [&](std::size_t run) { found[run] = visit(starts[run], starts[run + 1] - starts[run]); });
  std::vector<Copy> copies;
  copies.reserve(count);
  for (std::vector<Copy>& some : found) std::ranges::move(some, std::back_inserter(copies));
  return copies;
}

}  // namespace

std::vector<KeyCopy> copy_keys(const PageReader& reader, const PageImage& image, PageNumber page,
                               Version version, std::span<const std::string_view> keys) {
  std::vector<KeyCopy> copies;
  copies.reserve(keys.size());
  for (const std::optional<std::size_t> slot : reader.slots_of(image, keys))
    copies.push_back({std::string(keys[copies.size()]), version,
                      slot ? std::optional(record_id(page, *slot)) : std::nullopt});
  return copies;
}

std::vector<ItemCopy> copy_items(const PageReader& reader, const PageImage& image, Version version,
                                 std::span<const ItemPlace> places) {
  std::vector<std::size_t> slots;
  slots.reserve(places.size());
  for (const ItemPlace& place : places) slots.push_back(slot_of(place.id));
  std::vector<ItemCopy> copies;
  copies.reserve(places.size());
  for (std::vector<Value>& values : reader.items_at(image, slots))
    copies.push_back({places[copies.size()].id, image.group, version, std::move(values)});
  return copies;
}

std::optional<PageNumber> PageLookup::page_at(std::string_view key, Version version) const {
  const std::optional<PageNumber> page = pages_.page_for(key);
  if (!page || version == kNever) return page;
  const bool old_enough =
      pages_.version_of(kKeyGroup, *pages_.usable(kKeyGroup, record_id(*page, 0))) <= version;
  return old_enough && rings_[kFirstSection].range_change_after(version, *page) == nullptr ? page
                                                                                           : std::nullopt;
}

std::vector<KeyCopy> PageLookup::copy_keys(std::span<const std::string_view> keys, Version latest) const {
  std::vector<std::optional<PageNumber>> numbers(keys.size());
  for_each_(keys.size(), [&](std::size_t at) { numbers[at] = page_at(keys[at], latest); });
  return by_runs<KeyCopy>(
      keys.size(), for_each_, [&](std::size_t at) { return numbers[at]; },
      [&](std::size_t first, std::size_t count) -> std::vector<KeyCopy> {
        if (!numbers[first]) return {};
        const PageNumber page = *numbers[first];
        const CachedPage& cached = *pages_.usable(kKeyGroup, record_id(page, 0));
        Bytes scratch;
        return core::copy_keys(reader_, pages_.image(kKeyGroup, cached, scratch), page,
                               pages_.version_of(kKeyGroup, cached), keys.subspan(first, count));
      });
}

std::vector<ItemCopy> PageLookup::copy_items(std::span<const ItemPlace> places, Version latest) const {
  return by_runs<ItemCopy>(
      places.size(), for_each_,
      [&](std::size_t at) { return std::pair(places[at].group, page_of(places[at].id)); },
      [&](std::size_t first, std::size_t count) {
        std::vector<ItemCopy> copies;
        Bytes scratch;
        for (std::span rest = places.subspan(first, count); !rest.empty();) {
          const auto [group, id] = rest.front();
          const CachedPage* cached = pages_.usable(group, id);
          const std::size_t end_slot = cached != nullptr ? cached->end_slot() : slot_of(id) + 1;
          const std::span some(rest.begin(), std::ranges::find_if(rest, [&](const ItemPlace& place) {
                                 return slot_of(place.id) >= end_slot;
                               }));
          rest = rest.subspan(some.size());
          if (cached == nullptr || pages_.version_of(group, *cached) > latest) continue;
          std::ranges::move(core::copy_items(reader_, pages_.image(group, *cached, scratch),
                                             pages_.version_of(group, *cached), some),
                            std::back_inserter(copies));
        }
        return copies;
      });
}

std::vector<Column> PageLookup::keys_at(std::span<const PageNumber> pages, Version version) const {
  std::vector<Column> keys(pages.size());
  std::map<PageNumber, std::pair<std::size_t, Version>> places;
  Version oldest = kNever;
  for (const PageNumber page : pages) {
    const Version since = pages_.version_of(kKeyGroup, *pages_.usable(kKeyGroup, record_id(page, 0)));
    places.try_emplace(page, places.size(), since);
    oldest = std::min(oldest, since);
  }
  for_each_(pages.size(), [&](std::size_t at) {
    Bytes scratch;
    keys[at] =
        reader_.columns(pages_.image(kKeyGroup, *pages_.usable(kKeyGroup, record_id(pages[at], 0)), scratch))
            .front();
  });
  rings_[kFirstSection].each_key_change(oldest, version, [&](Version at, const Changes& changes) {
    const auto set = [&](RecordId id, const Value& key) {
      const auto place = places.find(page_of(id));
      if (place != places.end() && place->second.second < at) keys[place->second.first].set(slot_of(id), key);
    };
    for (const RecordId id : changes.removals) set(id, {});
    for (const auto& [id, row] : changes.listings) set(id, row[kKeyField]);
  });
  return keys;
}

KeyScan PageLookup::scan(const KeyRange& range, std::size_t count, Version version) const {
  KeyScan scan{.resume = range.lower};
  for (bool going = true; going && scan.resume && scan.keys.size() < count;) {
    std::vector<PageNumber> pages;
    while (going && scan.resume && pages.size() <= (count - scan.keys.size()) / kLoadedSlotsPerPage) {
      const std::optional<PageNumber> page = page_at(*scan.resume, version);
      going = page.has_value();
      if (!page) break;
      pages.push_back(*page);
      scan.resume = pages_.range_of(*page).upper;
      if (scan.resume && !range.contains(*scan.resume)) scan.resume.reset();
    }
    const std::vector<Column> columns = keys_at(pages, version);
    for (std::size_t at = 0; at < pages.size(); ++at) {
      const auto before = std::ssize(scan.keys);
      for (std::size_t slot = 0; slot < columns[at].size(); ++slot) {
        const std::string_view key = columns[at].text(slot);
        if (columns[at].present[slot] != 0 && range.contains(key))
          scan.keys.emplace_back(key, record_id(pages[at], slot));
      }
      if (!std::is_sorted(scan.keys.begin() + before, scan.keys.end()))
        std::sort(scan.keys.begin() + before, scan.keys.end());
    }
    scan.pages.insert(pages.begin(), pages.end());
  }
  return scan;
}

}  // namespace kestrel::core
