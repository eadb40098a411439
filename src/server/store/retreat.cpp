#include "server/store/retreat.h"

#include "base/record/assert.h"

namespace kestrel::store {

Retreat::Retreat(const Store& store, const FlatChanges& changes) {
  using enum RangeChange::Kind;
  for (const RangeChange& change : changes.keys.range_changes) {
    const Page* const page = store.peek(change.page);
    ranges_.push_back(
        page == nullptr ? RangeChange{change.page, kClosed, {}}
                        : RangeChange{change.page, change.kind == kClosed ? kOpened : kResized, page->range});
  }
}

void Retreat::take_back(ChannelStores& stores, ChannelIndex channel, const FlatChanges& changes,
                        const ForEach& for_each, PastVersion* past) const {
  KESTREL_ASSERT(changes.removed.size() == changes.keys.removals.size());
  FlatChanges inverse;
  inverse.keys.range_changes = ranges_;
  for (const Listing& listing : changes.keys.listings) inverse.keys.removals.push_back(listing.id);
  for (std::size_t at = 0; at < changes.removed.size(); ++at)
    inverse.keys.listings.push_back({changes.keys.removals[at], changes.removed[at]});
  inverse.runs = changes.runs;
  for (CellList& run : inverse.runs) {
    for (EditCell& cell : run.cells) cell = {cell.id, cell.field, cell.old_kind, {}, cell.old};
  }
  stores.turn_back(channel);
  stores.apply(channel, inverse, for_each, past);
}

}  // namespace kestrel::store
