#include "server/store/past_version.h"

#include <algorithm>
#include <ranges>

#include "base/record/assert.h"
#include "base/record/limits.h"
#include "server/store/sharing.h"

namespace kestrel::store {
namespace {

/// Once the replaced values of a page take this much, copying it is about as cheap.
constexpr std::size_t kMostUndoBytesOfPage = 8000;

}  // namespace

PastVersion::PastVersion(const Store& store)
    : schema_(store.schema()),
      version_(store.version()),
      page_count_(store.page_count()),
      store_(&store),
      shared_(page_count_),
      undo_(page_count_) {}

bool PastVersion::follows(PageNumber page) const {
  return page >= next_ && page < page_count_ && !shared_[page];
}

void PastVersion::share(PageNumber page) {
  if (follows(page)) shared_[page] = store_->page(page);
}

void PastVersion::share_all() {
  for (PageNumber page = next_; page < page_count_; ++page) share(page);
  store_ = nullptr;
}

void PastVersion::part() {
  const std::scoped_lock lock(mutex_);
  share_all();
}

void PastVersion::apply(Store& store, FlatChanges& changes, const ForEach& for_each) {
  std::unique_lock lock(mutex_);
  if (store_ == nullptr) {
    lock.unlock();
    return store.apply(changes, for_each);
  }
  KESTREL_ASSERT(&store == store_);
  for (const RangeChange& change : changes.keys.range_changes) share(change.page);
  for (const RecordId id : changes.keys.removals) share(page_of(id));
  for (const Listing& listing : changes.keys.listings) share(page_of(listing.id));
  ruined_ = true;
  store.apply(changes, for_each);
  share_runs(for_each, changes, [this](const CellList& run) { keep_replaced(run); });
  ruined_ = false;
}

void PastVersion::keep_replaced(const CellList& run) {
  static_assert(kSlotsPerPage <= 256 && kMaxFields <= 256);
  const std::vector<EditCell>& cells = run.cells;
  for (std::size_t at = 0; at < cells.size(); ++at) {
    const PageNumber page = page_of(cells[at].id);
    if (!follows(page)) continue;
    Bytes& undo = undo_[page];
    undo.push_back(static_cast<std::uint8_t>(slot_of(cells[at].id)));
    undo.push_back(static_cast<std::uint8_t>(cells[at].field));
    Value old;
    run.old_of(cells[at]).copy_to(old);
    Writer out(undo);
    write_value(out, old);
    if (undo.size() > kMostUndoBytesOfPage && (at + 1 == cells.size() || page_of(cells[at + 1].id) != page))
      share(page);
  }
}

PagePointer PastVersion::take_page() {
  std::unique_lock lock(mutex_);
  if (ruined_) throw FormatError("a later version did not fit the store");
  KESTREL_ASSERT(next_ < page_count_);
  share(next_);
  const PageNumber number = next_++;
  PagePointer later = std::exchange(shared_[number], std::nullopt).value();
  const Bytes undo = std::move(undo_[number]);
  lock.unlock();
  if (!later) return nullptr;

  auto page = std::make_shared<Page>(*later);
  std::vector<Edit> edits;
  for (Reader in(undo); !in.done();)
    edits.push_back({.id = record_id(number, in.fixed<std::uint8_t>()),
                     .field = in.fixed<std::uint8_t>(),
                     .value = read_value(in)});
  for (const Edit& edit : edits | std::views::reverse) page->set(slot_of(edit.id), edit.field, edit.value);
  // A group that was edited since may have last changed earlier than this, but is stamped again on replay.
  for (Version& changed_at : page->changed_at) changed_at = std::min(changed_at, version_);
  return page;
}

}  // namespace kestrel::store
