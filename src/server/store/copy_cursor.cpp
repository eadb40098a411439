#include "server/store/copy_cursor.h"

#include "server/store/record_checks.h"

namespace kestrel::store {
namespace {

/// Looking through these takes about a millisecond.
constexpr std::size_t kMostPagesSearched = 32;
/// This leaves most of a version's effort to its batches.
constexpr std::size_t kMostValuesTaken = 20'000;
/// A removed record airs as an old value, and those have a smaller share of the air.
constexpr std::size_t kWeightOfRemoval = 4;

}  // namespace

void CopyCursor::start(const ChannelStores& stores) {
  table_ = stores.schema().channels;
  stretches_.clear();
  for (const KeyRun& run : stores.router().runs()) {
    for (const KeyRun& coming : stores.coming_router().runs(run.range)) {
      if (coming.channel != run.channel) stretches_.push_front({coming.range, run.channel, coming.channel});
    }
    for (const ChannelIndex other : stores.channels() - table_->filling() - ChannelSet::only(run.channel)) {
      if (stores.spare_copies(other) > 0) stretches_.push_back({run.range, other});
    }
  }
}

CopyWork CopyCursor::next(const ChannelStores& stores, std::size_t bytes) {
  if (table_ != stores.schema().channels) start(stores);
  if (stretches_.empty()) return {};
  Stretch& stretch = stretches_.front();
  const Store& holder = stores[stretch.holder];
  CopyWork work{stretch.copied_to.value_or(stretch.holder), !stretch.copied_to};
  std::size_t taken = 0;
  std::optional from = stretch.left.lower;
  for (std::size_t pages = 0; from && stretch.left.contains(*from); ++pages) {
    if (work.keys.empty()) stretch.left.lower = *from;
    if (pages == kMostPagesSearched) return work;
    const Page& page = *holder.peek(holder.page_for(*from));
    for (std::size_t slot = 0; slot < page.slot_count(); ++slot) {
      if (!page.holds(slot) || !stretch.left.contains(page.key(slot))) continue;
      if (!work.removes && stores[work.channel].find(page.key(slot))) continue;
      work.keys.emplace_back(page.key(slot));
      for (const Value& value : page.row(slot))
        taken += plain_bytes(value) * (work.removes ? kWeightOfRemoval : 1);
      if (taken >= bytes || work.keys.size() * page.field_count() >= kMostValuesTaken) return work;
    }
    from = page.range.upper;
  }
  if (work.keys.empty()) stretches_.pop_front();
  return work;
}

bool CopyCursor::has_filled(const Schema& schema) const {
  return !schema.channels.filling().empty() && table_ == schema.channels &&
         (stretches_.empty() || !stretches_.front().copied_to);
}

}  // namespace kestrel::store
