#include "terminal/cache/followed_pages.h"

namespace kestrel::core {

void FollowedPages::apply_keys(const Changes& changes, Pages& pages) {
  const auto set = [&](RecordId id, const Value& key) {
    const auto page = pages.find(page_of(id));
    if (page == pages.end()) return;
    page->second.keys.set(slot_of(id), key);
    page->second.changed.set(slot_of(id));
  };
  for (const RecordId id : changes.removals) set(id, {});
  for (const auto& [id, row] : changes.listings) set(id, row[kKeyField]);
}

void FollowedPages::apply_range(const RangeChange& change, Pages& pages) {
  if (change.kind == RangeChange::Kind::kClosed) pages.erase(change.page);
  const auto page = pages.find(change.page);
  if (page == pages.end()) return;
  page->second.range = change.range;
  page->second.range_changed = true;
}

void FollowedPages::apply(const Changes& changes) {
  if (pages_.empty()) return;
  for (const RangeChange& change : changes.range_changes) apply_range(change, pages_);
  apply_keys(changes, pages_);
}

void FollowedPages::take(const wire::PageFrame& frame, const Column& keys) {
  if (!pages_.contains(frame.page)) {
    const Version since = std::clamp(frame.version, ring_.tail(), ring_.head());
    Pages added{{frame.page, {.order = ++followed_, .since = since, .range = frame.range}}};
    if (const RangeChange* change = ring_.range_change_after(since, frame.page)) apply_range(*change, added);
    ring_.each_key_change(since, ring_.head(),
                          [&](Version, const Changes& changes) { apply_keys(changes, added); });
    pages_.merge(added);
  }
  const auto found = pages_.find(frame.page);
  if (found == pages_.end() || found->second.aired != kNever || frame.version < found->second.since) return;
  // A slot's last change holds, whether it came before the airing or after.
  Page& page = found->second;
  for (std::size_t slot = 0; slot < std::min(keys.size(), kSlotsPerPage); ++slot) {
    if (!page.changed[slot]) page.keys.set(slot, keys.get(slot));
  }
  if (!page.range_changed) page.range = frame.range;
  page.aired = frame.version;
}

void FollowedPages::keep_only(const std::function<bool(PageNumber, const KeyRange&)>& wanted) {
  std::erase_if(pages_, [&](const auto& page) { return !wanted(page.first, page.second.range); });
}

bool FollowedPages::drop_newest(const std::set<PageNumber>& spared) {
  const auto newest = std::ranges::max_element(
      pages_, {}, [&](const auto& page) { return spared.contains(page.first) ? 0 : page.second.order; });
  if (newest == pages_.end() || spared.contains(newest->first)) return false;
  pages_.erase(newest);
  return true;
}

std::set<PageNumber> FollowedPages::covering(std::string_view key) const {
  std::set<PageNumber> numbers;
  for (const auto& [number, page] : pages_) {
    if (page.range.contains(key)) numbers.insert(number);
  }
  return numbers;
}

FollowedPages::Pages::const_iterator FollowedPages::page_for(std::string_view key) const {
  return std::ranges::find_if(pages_, [&](const auto& page) {
    return page.second.aired <= ring_.head() && page.second.range.contains(key);
  });
}

std::vector<KeyCopy> FollowedPages::copy_keys(std::span<const std::string_view> keys) const {
  std::vector<KeyCopy> copies;
  for (const std::string_view key : keys) {
    const auto page = page_for(key);
    if (page == pages_.end()) continue;
    KeyCopy& copy = copies.emplace_back(KeyCopy{std::string(key), ring_.head()});
    const Column& column = page->second.keys;
    for (std::size_t slot = 0; slot < column.size(); ++slot) {
      if (column.present[slot] != 0 && column.text(slot) == key) copy.id = record_id(page->first, slot);
    }
  }
  return copies;
}

KeyScan FollowedPages::scan(const PageLookup& cached, KeyRange range, std::size_t count,
                            Version version) const {
  KeyScan scan = cached.scan(range, count, version);
  while (version == ring_.head() && scan.resume && scan.keys.size() < count) {
    const auto page = page_for(*scan.resume);
    if (page == pages_.end()) break;
    scan.add(page->first, page->second.keys, range);
    scan.resume = page->second.range.upper;
    if (scan.resume && !range.contains(*scan.resume)) scan.resume.reset();
    if (!scan.resume || scan.keys.size() >= count) break;
    range.lower = *scan.resume;
    KeyScan rest = cached.scan(range, count - scan.keys.size(), version);
    std::ranges::move(rest.keys, std::back_inserter(scan.keys));
    scan.pages.merge(rest.pages);
    scan.resume = std::move(rest.resume);
  }
  return scan;
}

std::size_t FollowedPages::Page::memory_bytes() const {
  return sizeof(Page) + keys.characters.size() + keys.size() * (sizeof(std::int64_t) + 1);
}

std::size_t FollowedPages::memory_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [number, page] : pages_) bytes += page.memory_bytes();
  return bytes;
}

std::size_t FollowedPages::memory_bytes(const std::set<PageNumber>& pages) const {
  std::size_t bytes = 0;
  for (const auto& [number, page] : pages_) bytes += pages.contains(number) ? page.memory_bytes() : 0;
  return bytes;
}

}  // namespace kestrel::core
