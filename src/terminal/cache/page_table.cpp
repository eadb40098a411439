#include "terminal/cache/page_table.h"

#include <numeric>
#include <ranges>

namespace kestrel::core {
namespace {

constexpr std::size_t kHeapHeaderBytes = 16;

std::size_t heap_bytes(std::size_t capacity) { return capacity == 0 ? 0 : capacity + kHeapHeaderBytes; }

}  // namespace

std::span<const CachedPage> PageTable::overlapping(PageNumber page, std::size_t first_slot,
                                                   std::size_t end_slot) const {
  if (shelf_of(page) >= shelves_.size()) return {};
  const std::vector<CachedPage>& pages = shelves_[shelf_of(page)];
  const std::size_t place = page % kPagesOnShelf;
  // Most shelves have every page, and have it whole.
  if (place < pages.size() && pages[place].place == place && pages[place].is_whole() && first_slot < end_slot)
    return {&pages[place], 1};
  const auto first = std::ranges::partition_point(pages, [&](const CachedPage& cached) {
    return cached.place < place || (cached.place == place && cached.last_slot < first_slot);
  });
  return {first, std::find_if(first, pages.end(), [&](const CachedPage& cached) {
            return cached.place != place || cached.first_slot >= end_slot;
          })};
}

void PageTable::prefetch(PageNumber page) const {
  if (shelf_of(page) >= shelves_.size()) return;
  const Shelf& shelf = shelves_[shelf_of(page)];
  if (page % kPagesOnShelf < shelf.size()) __builtin_prefetch(&shelf[page % kPagesOnShelf]);
}

const CachedPage* PageTable::find(RecordId id) const {
  const std::span found = overlapping(page_of(id), slot_of(id), slot_of(id) + 1);
  return found.empty() ? nullptr : found.data();
}

void PageTable::count_out(const Shelf& shelf) {
  for (const CachedPage& cached : shelf) {
    if (cached.first_slot == 0) --(cached.suspect ? suspect_pages_ : pages_);
    page_bytes_ -= cached.size;
  }
  entry_bytes_ -= heap_bytes(shelf.capacity() * sizeof(CachedPage));
}

void PageTable::count_in(std::size_t index) {
  Shelf& shelf = shelves_[index];
  oldest_[index] = kNever;
  for (const CachedPage& cached : shelf) {
    if (cached.first_slot == 0) ++(cached.suspect ? suspect_pages_ : pages_);
    page_bytes_ += cached.size;
    if (!cached.suspect) oldest_[index] = std::min<Version>(oldest_[index], cached.version);
  }
  if (shelf.empty()) shelf = Shelf();
  entry_bytes_ += heap_bytes(shelf.capacity() * sizeof(CachedPage));
}

void PageTable::remove_overlapping(PageNumber page, std::size_t first_slot, std::size_t end_slot,
                                   PageArena& arena) {
  Shelf& shelf = shelves_[shelf_of(page)];
  const std::span gone = overlapping(page, first_slot, end_slot);
  if (gone.empty()) return;
  for (const CachedPage& cached : gone) arena.remove(cached.location, cached.size);
  const auto first = shelf.begin() + (gone.data() - shelf.data());
  shelf.erase(first, first + std::ssize(gone));
}

bool PageTable::put_in_place(PageNumber page, const CachedPage& cached, PageArena& arena) {
  CachedPage* old = find(record_id(page, cached.first_slot));
  if (old == nullptr || old->first_slot != cached.first_slot || old->last_slot != cached.last_slot ||
      old->suspect || cached.suspect)
    return false;
  arena.remove(old->location, old->size);
  page_bytes_ = page_bytes_ + cached.size - old->size;
  *old = cached;
  set_version(page, *old, cached.version);
  return true;
}

void PageTable::set_version(PageNumber page, CachedPage& cached, Version version) {
  const Shelf& shelf = shelves_[shelf_of(page)];
  Version& oldest = oldest_[shelf_of(page)];
  // Neighbours usually aired at one version.
  const CachedPage* next = std::next(&cached);
  const bool stays = &cached != &shelf.back() && !next->suspect && next->version == oldest;
  cached.version = version;
  if (stays && version >= oldest) return;
  oldest = kNever;
  for (const CachedPage& each : shelf)
    oldest = std::min<Version>(oldest, each.suspect ? kNever : each.version);
}

void PageTable::put(PageNumber page, CachedPage cached, PageArena& arena) {
  cached.place = page % kPagesOnShelf;
  if (put_in_place(page, cached, arena)) return;
  if (shelf_of(page) >= shelves_.size()) {
    shelves_.reserve(shelf_of(page) / 64 * 64 + 64);
    shelves_.resize(shelf_of(page) + 1);
    oldest_.resize(shelves_.size(), kNever);
  }
  Shelf& shelf = shelves_[shelf_of(page)];
  count_out(shelf);
  remove_overlapping(page, cached.first_slot, cached.end_slot(), arena);
  shelf.reserve((shelf.size() / kPagesOnShelf + 1) * kPagesOnShelf);
  shelf.insert(std::ranges::partition_point(shelf,
                                            [&](const CachedPage& other) {
                                              return other.place < cached.place ||
                                                     (other.place == cached.place &&
                                                      other.first_slot < cached.first_slot);
                                            }),
               cached);
  count_in(shelf_of(page));
}

void PageTable::erase(PageNumber page, std::size_t first_slot, std::size_t end_slot, PageArena& arena) {
  if (shelf_of(page) >= shelves_.size()) return;
  count_out(shelves_[shelf_of(page)]);
  remove_overlapping(page, first_slot, end_slot, arena);
  count_in(shelf_of(page));
}

Version PageTable::oldest() const { return oldest_.empty() ? kNever : std::ranges::min(oldest_); }

bool PageTable::any_older(std::span<const RecordId> ids, Version version) const {
  return std::ranges::any_of(ids, [&](RecordId id) {
    const std::size_t shelf = shelf_of(page_of(id));
    const CachedPage* cached = shelf < oldest_.size() && oldest_[shelf] < version ? find(id) : nullptr;
    return cached != nullptr && !cached->suspect && cached->version < version;
  });
}

void PageTable::each(const std::function<void(PageNumber, CachedPage&)>& visit, PageNumber first,
                     PageNumber end) {
  for (std::size_t index = shelf_of(first); index < shelves_.size() && index * kPagesOnShelf < end; ++index) {
    count_out(shelves_[index]);
    for (CachedPage& cached : shelves_[index]) {
      const auto page = static_cast<PageNumber>(index * kPagesOnShelf + cached.place);
      if (page >= first && page < end) visit(page, cached);
    }
    count_in(index);
  }
}

void PageTable::each(const std::function<void(PageNumber, const CachedPage&)>& visit) const {
  for (std::size_t index = 0; index < shelves_.size(); ++index) {
    for (const CachedPage& cached : shelves_[index])
      visit(static_cast<PageNumber>(index * kPagesOnShelf + cached.place), cached);
  }
}

void PageTable::each_before(Version version,
                            const std::function<void(PageNumber, const CachedPage&)>& visit) const {
  for (std::size_t index = 0; index < shelves_.size(); ++index) {
    if (oldest_[index] >= version) continue;
    for (const CachedPage& cached : shelves_[index]) {
      if (!cached.suspect && cached.version < version)
        visit(static_cast<PageNumber>(index * kPagesOnShelf + cached.place), cached);
    }
  }
}

PageNumber PageTable::first_between(PageNumber first, PageNumber end) const {
  for (std::size_t index = shelf_of(first); index < shelves_.size() && index * kPagesOnShelf < end; ++index) {
    for (const CachedPage& cached : shelves_[index]) {
      const auto page = static_cast<PageNumber>(index * kPagesOnShelf + cached.place);
      if (page >= first) return std::min(page, end);
    }
  }
  return end;
}

std::size_t PageTable::memory_bytes() const {
  return shelves_.capacity() * sizeof(Shelf) + oldest_.capacity() * sizeof(Version) + entry_bytes_;
}

}  // namespace kestrel::core
