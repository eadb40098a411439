#include "server/store/past_version.h"

#include <algorithm>
#include <ranges>

#include "base/record/assert.h"
#include "base/record/limits.h"
#include "server/store/page_writes.h"
#include "server/store/sharing.h"

namespace kestrel::store {
namespace {

/// Once the replaced values of a page take this much, copying its columns that change is about as cheap.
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

Replaced PastVersion::apply(Store& store, const Changes& changes, const ForEach& for_each, Replaced spent) {
  std::unique_lock lock(mutex_);
  if (store_ == nullptr) {
    lock.unlock();
    return store.apply(changes, for_each, std::move(spent));
  }
  KESTREL_ASSERT(&store == store_);
  for (const RangeChange& change : changes.range_changes) share(change.page);
  for (const RecordId id : changes.removals) share(page_of(id));
  for (const Listing& listing : changes.listings) share(page_of(listing.id));
  ruined_ = true;
  Replaced replaced = store.apply(changes, for_each, std::move(spent));
  keep_replaced(changes.edits, replaced.edited, for_each);
  ruined_ = false;
  return replaced;
}

void PastVersion::keep_replaced(std::span<const Edit> edits, std::span<const Value> replaced,
                                const ForEach& for_each) {
  static_assert(kSlotsPerPage <= 256 && kMaxFields <= 256);
  share_edits(for_each, edits, [&](std::size_t begin, std::size_t end) {
    for (std::size_t at = begin; at < end; ++at) {
      const PageNumber page = page_of(edits[at].id);
      if (!follows(page)) continue;
      Bytes& undo = undo_[page];
      undo.push_back(static_cast<std::uint8_t>(slot_of(edits[at].id)));
      undo.push_back(static_cast<std::uint8_t>(edits[at].field));
      Writer out(undo);
      write_value(out, replaced[at]);
      if (undo.size() > kMostUndoBytesOfPage && (at + 1 == end || page_of(edits[at + 1].id) != page))
        share(page);
    }
  });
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
  for (const Edit& edit : edits | std::views::reverse)
    set_value(*page, slot_of(edit.id), edit.field, edit.value);
  // A group that was edited since may have last changed earlier than this, but is stamped again on replay.
  for (Version& changed_at : page->changed_at) changed_at = std::min(changed_at, version_);
  return page;
}

}  // namespace kestrel::store
