#include "server/store/past_version.h"

#include <algorithm>
#include <ranges>

#include "base/record/assert.h"
#include "server/store/page_writes.h"

namespace kestrel::store {
namespace {

/// Once the replaced values take this much for each record, copying the columns that change is about as
/// cheap.
constexpr std::int64_t kMostUndoBytesForRecord = 64;

}  // namespace

PastVersion::PastVersion(const Store& store)
    : schema_(store.schema()),
      version_(store.version()),
      page_count_(store.page_count()),
      store_(&store),
      shared_(page_count_),
      room_for_undo_(kMostUndoBytesForRecord * static_cast<std::int64_t>(store.record_count())) {}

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

Replaced PastVersion::apply(Store& store, const Changes& changes, const ForEach& for_each) {
  std::unique_lock lock(mutex_);
  if (room_for_undo_ < 0) share_all();
  if (store_ == nullptr) {
    lock.unlock();
    return store.apply(changes, for_each);
  }
  KESTREL_ASSERT(&store == store_ && store.version() == version_ + undo_.size());
  for (const RangeChange& change : changes.range_changes) share(change.page);
  for (const RecordId id : changes.removals) share(page_of(id));
  for (const Listing& listing : changes.listings) share(page_of(listing.id));
  ruined_ = true;
  Replaced replaced = store.apply(changes, for_each);
  keep_replaced(changes.edits, replaced.edited);
  ruined_ = false;
  return replaced;
}

void PastVersion::keep_replaced(std::span<const Edit> edits, std::span<const Value> replaced) {
  const auto is_needed = [this](const Edit& edit) { return follows(page_of(edit.id)); };
  std::vector<Edit>& undo = undo_.emplace_back();
  undo.reserve(std::ranges::count_if(edits, is_needed));
  for (std::size_t at = 0; at < edits.size(); ++at) {
    if (!is_needed(edits[at])) continue;
    undo.push_back({.id = edits[at].id, .field = edits[at].field, .value = replaced[at]});
    if (const auto* text = std::get_if<std::string>(&replaced[at])) room_for_undo_ -= std::ssize(*text);
  }
  room_for_undo_ -= static_cast<std::int64_t>((undo.size() + 1) * sizeof(Edit));
}

PagePointer PastVersion::take_page() {
  std::unique_lock lock(mutex_);
  if (ruined_) throw FormatError("a later version did not fit the store");
  KESTREL_ASSERT(next_ < page_count_);
  share(next_);
  const PageNumber number = next_++;
  PagePointer later = std::exchange(shared_[number], std::nullopt).value();
  // A version's edits stay where they are, however many versions follow.
  const std::vector<std::span<const Edit>> versions(undo_.begin(), undo_.end());
  lock.unlock();
  if (!later) return nullptr;

  auto page = std::make_shared<Page>(*later);
  for (const std::span<const Edit> undo : versions | std::views::reverse) {
    for (const Edit& edit :
         std::ranges::equal_range(undo, number, {}, [](const Edit& each) { return page_of(each.id); }))
      set_value(*page, slot_of(edit.id), edit.field, edit.value);
  }
  // A group that was edited since may have last changed earlier than this, but is stamped again on replay.
  for (Version& changed_at : page->changed_at) changed_at = std::min(changed_at, version_);
  return page;
}

}  // namespace kestrel::store
