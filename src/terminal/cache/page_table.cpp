#include "terminal/cache/page_table.h"

#include <numeric>
#include <ranges>

namespace kestrel::core {
namespace {

constexpr std::size_t kHeapHeaderBytes = 16;
constexpr std::size_t kLeastOutgrownLog = 32 * 1024;

/// Visits each run in a shelf's log: the place and first slot of its page, its edits, and all its bytes.
template <typename Visit>
void each_run(ByteView log, const Visit& visit) {
  for (Reader in(log); !in.done();) {
    const std::size_t start = log.size() - in.remaining();
    const auto place = in.fixed<std::uint8_t>();
    const auto first_slot = in.fixed<std::uint8_t>();
    const ByteView edits = in.sized();
    visit(place, first_slot, edits, log.subspan(start, log.size() - in.remaining() - start));
  }
}

std::size_t heap_bytes(std::size_t capacity) { return capacity == 0 ? 0 : capacity + kHeapHeaderBytes; }

}  // namespace

std::span<const CachedPage> PageTable::overlapping(PageNumber page, std::size_t first_slot,
                                                   std::size_t end_slot) const {
  if (shelf_of(page) >= shelves_.size()) return {};
  const std::vector<CachedPage>& pages = shelves_[shelf_of(page)].pages;
  const std::size_t place = page % kPagesOnShelf;
  const auto first = std::ranges::partition_point(pages, [&](const CachedPage& cached) {
    return cached.place < place || (cached.place == place && cached.last_slot < first_slot);
  });
  return {first, std::find_if(first, pages.end(), [&](const CachedPage& cached) {
            return cached.place != place || cached.first_slot >= end_slot;
          })};
}

const CachedPage* PageTable::find(RecordId id) const {
  const std::span found = overlapping(page_of(id), slot_of(id), slot_of(id) + 1);
  return found.empty() ? nullptr : found.data();
}

void PageTable::count_out(const Shelf& shelf) {
  for (const CachedPage& cached : shelf.pages) {
    if (cached.first_slot == 0) --(cached.suspect ? suspect_pages_ : pages_);
  }
  entry_bytes_ -= heap_bytes(shelf.pages.capacity() * sizeof(CachedPage));
  log_bytes_ -= heap_bytes(shelf.log.capacity());
}

void PageTable::count_in(std::size_t index) {
  Shelf& shelf = shelves_[index];
  oldest_[index] = kNever;
  for (const CachedPage& cached : shelf.pages) {
    if (cached.first_slot == 0) ++(cached.suspect ? suspect_pages_ : pages_);
    if (!cached.suspect) oldest_[index] = std::min<Version>(oldest_[index], cached.version);
  }
  if (shelf.pages.empty()) shelf = {};
  entry_bytes_ += heap_bytes(shelf.pages.capacity() * sizeof(CachedPage));
  log_bytes_ += heap_bytes(shelf.log.capacity());
}

void PageTable::remove_overlapping(PageNumber page, std::size_t first_slot, std::size_t end_slot,
                                   PageArena& arena) {
  Shelf& shelf = shelves_[shelf_of(page)];
  const std::span gone = overlapping(page, first_slot, end_slot);
  if (gone.empty()) return;
  if (std::ranges::any_of(gone, [](const CachedPage& cached) { return cached.logged; })) {
    Bytes kept;
    each_run(shelf.log, [&](std::size_t place, std::size_t slot, ByteView, ByteView run) {
      if (place != gone.front().place || slot < gone.front().first_slot || slot > gone.back().first_slot)
        Writer(kept).raw(run);
    });
    shelf.log = Bytes(kept.begin(), kept.end());
  }
  for (const CachedPage& cached : gone) arena.remove(cached.location, cached.size);
  const auto first = shelf.pages.begin() + (gone.data() - shelf.pages.data());
  shelf.pages.erase(first, first + std::ssize(gone));
}

void PageTable::put(PageNumber page, CachedPage cached, PageArena& arena) {
  if (shelf_of(page) >= shelves_.size()) {
    shelves_.reserve(shelf_of(page) / 64 * 64 + 64);
    shelves_.resize(shelf_of(page) + 1);
    oldest_.resize(shelves_.size(), kNever);
  }
  Shelf& shelf = shelves_[shelf_of(page)];
  count_out(shelf);
  remove_overlapping(page, cached.first_slot, cached.end_slot(), arena);
  cached.place = page % kPagesOnShelf;
  shelf.pages.reserve((shelf.pages.size() / kPagesOnShelf + 1) * kPagesOnShelf);
  shelf.pages.insert(std::ranges::partition_point(shelf.pages,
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

bool PageTable::log(std::span<const Edit> record) {
  CachedPage& cached = *find(record.front().id);
  Shelf& shelf = shelves_[shelf_of(page_of(record.front().id))];
  if (shelf.log.empty()) shelf.anchor = anchor_for(record);
  thread_local Bytes edits;
  edits.clear();
  append_edits(record, shelf.anchor, edits);

  log_bytes_ -= heap_bytes(shelf.log.capacity());
  const std::size_t needed = shelf.log.size() + edits.size() + 8;
  if (needed > shelf.log.capacity()) shelf.log.reserve(needed + needed / 8 + 32);
  Writer out(shelf.log);
  out.fixed(static_cast<std::uint8_t>(cached.place));
  out.fixed(static_cast<std::uint8_t>(cached.first_slot));
  out.sized(edits);
  log_bytes_ += heap_bytes(shelf.log.capacity());
  cached.logged = true;
  return shelf.log.size() > kLeastOutgrownLog &&
         shelf.log.size() > std::transform_reduce(shelf.pages.begin(), shelf.pages.end(), std::size_t{0},
                                                  std::plus(),
                                                  [](const CachedPage& page) { return page.size; });
}

EditLog PageTable::log_of(PageNumber page, const CachedPage& cached) const {
  if (!cached.logged) return {};
  const Shelf& shelf = shelves_[shelf_of(page)];
  EditLog log{.anchor = shelf.anchor};
  each_run(shelf.log, [&](std::size_t place, std::size_t slot, ByteView edits, ByteView) {
    if (place == cached.place && slot == cached.first_slot) Writer(log.bytes).raw(edits);
  });
  return log;
}

Version PageTable::oldest() const { return oldest_.empty() ? kNever : std::ranges::min(oldest_); }

void PageTable::each(const std::function<void(PageNumber, CachedPage&)>& visit, PageNumber first,
                     PageNumber end) {
  for (std::size_t index = shelf_of(first); index < shelves_.size() && index * kPagesOnShelf < end; ++index) {
    count_out(shelves_[index]);
    for (CachedPage& cached : shelves_[index].pages) {
      const auto page = static_cast<PageNumber>(index * kPagesOnShelf + cached.place);
      if (page >= first && page < end) visit(page, cached);
    }
    count_in(index);
  }
}

void PageTable::each(const std::function<void(PageNumber, const CachedPage&)>& visit) const {
  for (std::size_t index = 0; index < shelves_.size(); ++index) {
    for (const CachedPage& cached : shelves_[index].pages)
      visit(static_cast<PageNumber>(index * kPagesOnShelf + cached.place), cached);
  }
}

std::optional<PageNumber> PageTable::last_before(PageNumber end) const {
  for (std::size_t index = std::min(shelves_.size(), shelf_of(end) + 1); index-- > 0;) {
    for (const CachedPage& cached : std::views::reverse(shelves_[index].pages)) {
      const auto page = static_cast<PageNumber>(index * kPagesOnShelf + cached.place);
      if (page < end) return page;
    }
  }
  return std::nullopt;
}

std::size_t PageTable::memory_bytes() const {
  return shelves_.capacity() * sizeof(Shelf) + oldest_.capacity() * sizeof(Version) + entry_bytes_ +
         log_bytes_;
}

}  // namespace kestrel::core
