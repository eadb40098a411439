#include "server/store/placement.h"

#include <algorithm>
#include <utility>

#include "base/record/limits.h"
#include "server/store/split.h"

namespace kestrel::store {
namespace {

/// Moved records air whole. This bounds those of one split, and those of all the merges in one version,
/// on a link that has room for them.
constexpr std::size_t kMovedBytes = 32 * 1024;
/// A page with fewer records than this merges into a neighbour that has room.
constexpr std::size_t kSparseRecords = 64;
constexpr std::size_t kMostRecordsAfterMerge = 192;
/// So many keys in rising order, in the slots that a load leaves spare, show that more will follow.
constexpr std::size_t kRisingKeys = 8;
/// A page of more bytes is never sorted. Its records are so long that their order costs little beside them.
constexpr std::size_t kMostSortedBytes = 2 * kMovedBytes;
/// A page is worth sorting once it has a hole, or a key below the one before, for every so many records.
constexpr std::size_t kRecordsPerBreak = 16;
/// Every page has a turn to be sorted in this many versions, unless that makes turns too frequent. A link
/// airs every page in a few thousand versions at most, so sorting takes a few percent of it, whatever its
/// rate.
constexpr Version kVersionsPerSortingRound = 65'536;
constexpr Version kLeastVersionsPerSorting = 5;
/// For sorting the page's keys, which takes about as long as handling this many values.
constexpr std::size_t kEffortOfSplit = 64;
static_assert(kMovedBytes >= kMaxRecordBytes && kMostRecordsAfterMerge < kSlotsPerPage);

std::string_view key_of(const Row& row) { return std::get<std::string>(row[kKeyField]); }

std::size_t mean_record_bytes(const Page& page) {
  return 1 + page.plain_bytes() / std::max<std::size_t>(1, page.record_count());
}

bool is_out_of_order(const Page& page) {
  std::size_t breaks = 0;
  for (std::size_t slot = 1; slot < page.slot_count(); ++slot) {
    if (page.holds(slot) && (!page.holds(slot - 1) || page.key(slot) < page.key(slot - 1))) ++breaks;
  }
  return breaks * kRecordsPerBreak > page.record_count();
}

}  // namespace

// Sorting, merging and one split together leave an eighth of the largest report to the batch that caused
// them.
Placement::Placement(const Store& store, std::size_t largest_report, const Effort& effort,
                     std::function<Row(RecordId)> latest_row)
    : store_(store),
      effort_(effort),
      latest_row_(std::move(latest_row)),
      most_split_bytes_(std::min(kMovedBytes, largest_report / 4)),
      most_merged_bytes_(std::min(kMovedBytes, largest_report / 8)),
      most_sorted_bytes_(largest_report / 2) {}

Placement::PagePlan& Placement::plan_for(PageNumber number) {
  const auto [place, fresh] = pages_.try_emplace(number);
  PagePlan* page = &place->second;
  if (fresh) {
    const Page& stored = *store_.peek(number);
    *page = {&stored, number, stored.range, stored.used_slots()};
  }
  while (page->merged_into != nullptr) page = page->merged_into;
  return *page;
}

void Placement::evict(PagePlan& page, std::size_t slot) {
  page.staying.reset(slot);
  changes_.removals.push_back(record_id(page.number, slot));
}

Row Placement::lift(PagePlan& page, std::size_t slot) {
  Row row = latest_row_(record_id(page.number, slot));
  effort_.spend_on(row);  // Once as a removal, and once as a listing.
  effort_.spend_on(row);
  evict(page, slot);
  return row;
}

void Placement::move_all(PagePlan& from, PagePlan& to) {
  for (std::size_t slot = 0; slot < kSlotsPerPage; ++slot) {
    if (from.staying[slot]) to.arrivals.push_back(lift(from, slot));
  }
}

void Placement::delist(RecordId id) { evict(plan_for(page_of(id)), slot_of(id)); }

void Placement::list(Row row) {
  effort_.spend_on(row);
  PagePlan& page = plan_for(store_.page_for(key_of(row)));
  page.arrivals.push_back(std::move(row));
}

Changes Placement::finish() {
  merge_sparse_pages();
  sort_one_page();
  for (auto& [number, page] : pages_) {
    if (page.merged_into != nullptr) {
      changes_.range_changes.push_back({number, RangeChange::Kind::kClosed, {}});
      continue;
    }
    if (page.record_count() > kSlotsPerPage) sort_if_worthwhile(page);
    std::ranges::sort(page.arrivals, {}, key_of);
    const bool ascending = page.record_count() > kLoadedSlotsPerPage && is_filling_upwards(page);
    if (ascending || page.record_count() > kSlotsPerPage) split(page, ascending);
    settle(page);
  }
  std::ranges::sort(changes_.range_changes, {}, &RangeChange::page);
  std::ranges::sort(changes_.removals);
  std::ranges::sort(changes_.listings, {}, &Listing::id);
  return std::move(changes_);
}

void Placement::merge_sparse_pages() {
  std::vector<PageNumber> shrunk;
  for (const auto& [number, page] : pages_) {
    if (page.record_count() < page.stored->record_count()) shrunk.push_back(number);
  }
  for (const PageNumber number : shrunk) merge_with_neighbours(number, kMostRecordsAfterMerge);
  // One page a version takes its turn, which catches up on merges that had to wait.
  const auto turn = static_cast<PageNumber>(store_.version() % store_.page_count());
  if (store_.peek(turn) != nullptr) merge_with_neighbours(turn, kLoadedSlotsPerPage);
}

void Placement::sort_one_page() {
  const Version interval = std::max(kLeastVersionsPerSorting, kVersionsPerSortingRound / store_.page_count());
  const auto turn = static_cast<PageNumber>(store_.version() / interval % store_.page_count());
  if (store_.version() % interval == interval - 1 && store_.peek(turn) != nullptr)
    sort_if_worthwhile(plan_for(turn));
}

void Placement::sort_if_worthwhile(PagePlan& page) {
  const std::size_t bytes = page.staying.count() * mean_record_bytes(*page.stored);
  if (bytes > kMostSortedBytes || sorted_bytes_ + bytes > most_sorted_bytes_ ||
      !is_out_of_order(*page.stored))
    return;
  sorted_bytes_ += bytes;
  move_all(page, page);
}

void Placement::merge_with_neighbours(PageNumber number, std::size_t most_records) {
  for (bool merged = true; merged;) {
    PagePlan& page = plan_for(number);
    const KeyRange& range = page.range;
    merged =
        (!range.lower.empty() && try_merge(plan_for(store_.page_below(range.lower)), page, most_records)) ||
        (range.upper && try_merge(page, plan_for(store_.page_for(*range.upper)), most_records));
  }
}

bool Placement::try_merge(PagePlan& lower, PagePlan& upper, std::size_t most_records) {
  const bool keep_lower = lower.record_count() >= upper.record_count();
  PagePlan& kept = keep_lower ? lower : upper;
  PagePlan& closed = keep_lower ? upper : lower;
  if (const std::size_t count = closed.record_count(); count > 0) {
    if (count >= kSparseRecords || count + kept.record_count() > most_records) return false;
    const std::size_t bytes = closed.staying.count() * mean_record_bytes(*closed.stored);
    if (merged_bytes_ + bytes > most_merged_bytes_) return false;
    merged_bytes_ += bytes;
  }
  move_all(closed, kept);
  std::ranges::move(closed.arrivals, std::back_inserter(kept.arrivals));
  kept.range = KeyRange{lower.range.lower, upper.range.upper};
  closed.merged_into = &kept;
  return true;
}

bool Placement::is_filling_upwards(const PagePlan& page) {
  if (page.arrivals.empty()) return false;
  std::string_view highest;
  std::size_t rising = 0;
  for (std::size_t slot = 0; slot < kSlotsPerPage; ++slot) {
    if (!page.staying[slot]) continue;
    const std::string_view key = page.stored->key(slot);
    rising = key > highest && slot >= kLoadedSlotsPerPage ? rising + 1 : 0;
    highest = std::max(highest, key);
  }
  const bool at_the_end = !page.range.upper && !page.stored->range.upper;
  return key_of(page.arrivals.front()) > highest && (at_the_end || rising >= kRisingKeys);
}

void Placement::split(PagePlan& page, bool ascending) {
  effort_.spend(kEffortOfSplit);
  // Every key in order. A resident is a row with its key alone, until it turns out to move.
  std::vector<Row> rows = std::exchange(page.arrivals, {});
  for (std::size_t slot = 0; slot < kSlotsPerPage; ++slot) {
    if (page.staying[slot]) rows.push_back({std::string(page.stored->key(slot))});
  }
  std::ranges::sort(rows, {}, key_of);
  std::vector<bool> resident;
  for (const Row& row : rows) {
    const std::optional<RecordId> id = store_.find(key_of(row));
    resident.push_back(id && page_of(*id) == page.number && page.staying[slot_of(*id)]);
  }
  const Split cut = choose_split(resident, ascending, most_split_bytes_ / mean_record_bytes(*page.stored));

  const KeyRange whole = page.range;
  const auto range_of = [&](Piece piece) {
    const auto bound = [&](std::size_t index) {
      return bound_between(key_of(rows[index - 1]), key_of(rows[index]));
    };
    return KeyRange{piece.begin == 0 ? whole.lower : bound(piece.begin),
                    piece.end == rows.size() ? whole.upper : bound(piece.end)};
  };
  page.range = range_of(cut.kept);
  std::vector<KeyRange> ranges;
  std::ranges::transform(cut.opened, std::back_inserter(ranges), range_of);

  for (std::size_t index = 0; index < rows.size(); ++index) {
    const bool kept = index >= cut.kept.begin && index < cut.kept.end;
    if (kept && !resident[index]) page.arrivals.push_back(std::move(rows[index]));
    if (!kept && resident[index]) rows[index] = lift(page, slot_of(store_.find(key_of(rows[index])).value()));
  }
  for (std::size_t index = 0; const Piece piece : cut.opened) {
    open_page(std::move(ranges[index++]), std::span(rows).subspan(piece.begin, piece.end - piece.begin));
  }
}

void Placement::open_page(KeyRange range, std::span<Row> rows) {
  while (store_.peek(next_unused_) != nullptr) ++next_unused_;
  if (next_unused_ >= kMaxPages) throw InputError("the feed has no room for more keys");
  const PageNumber number = next_unused_++;
  changes_.range_changes.push_back({number, RangeChange::Kind::kOpened, std::move(range)});
  for (std::size_t slot = 0; slot < rows.size(); ++slot) {
    changes_.listings.push_back({record_id(number, slot), std::move(rows[slot])});
  }
}

void Placement::settle(PagePlan& page) {
  if (page.range != page.stored->range)
    changes_.range_changes.push_back({page.number, RangeChange::Kind::kResized, page.range});
  std::size_t slot = 0;
  for (Row& row : page.arrivals) {
    while (page.staying.test(slot)) ++slot;
    changes_.listings.push_back({record_id(page.number, slot++), std::move(row)});
  }
}

}  // namespace kestrel::store
