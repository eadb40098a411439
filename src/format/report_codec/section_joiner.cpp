#include "format/report_codec/section_joiner.h"

#include <iterator>

namespace kestrel::report_codec {
namespace {

template <typename Item>
std::vector<Item> gather(std::vector<Changes>& pieces, std::vector<Item> Changes::*member) {
  if (pieces.size() == 1) return std::move(pieces.front().*member);
  std::vector<Item> all;
  for (Changes& piece : pieces) std::ranges::move(piece.*member, std::back_inserter(all));
  return all;
}

template <typename Items, typename Order>
void require_ascending(const Items& items, Order order) {
  if (std::ranges::adjacent_find(items, std::ranges::greater_equal(), order) != items.end())
    throw FormatError("a report's pieces are out of order");
}

std::pair<RecordId, FieldIndex> place_of(const Edit& edit) { return {edit.id, edit.field}; }

/// Moves the edits that stand for the rest of a listing into its row.
void complete_listings(std::vector<Listing>& listings, std::vector<Edit>& edits) {
  if (listings.empty()) return;
  auto listing = listings.begin();
  std::vector<Edit> others;
  for (Edit& edit : edits) {
    while (listing != listings.end() && listing->id < edit.id) ++listing;
    if (listing == listings.end() || listing->id != edit.id) {
      others.push_back(std::move(edit));
      continue;
    }
    if (edit.relative) throw FormatError("a listing has a difference");
    if (listing->row.size() <= edit.field) listing->row.resize(edit.field + 1U);
    listing->row[edit.field] = std::move(edit.value);
  }
  edits = std::move(others);
}

}  // namespace

void join_sections(BySection<std::vector<Changes>> pieces, Changes& changes) {
  // The other section only repeats the range changes and the removals.
  changes.range_changes = gather(pieces[kFirstSection], &Changes::range_changes);
  changes.removals = gather(pieces[kFirstSection], &Changes::removals);
  changes.listings = gather(pieces[kFirstSection], &Changes::listings);
  std::vector<Edit> first = gather(pieces[kFirstSection], &Changes::edits);
  std::vector<Edit> other = gather(pieces[kOtherSection], &Changes::edits);
  complete_listings(changes.listings, other);

  changes.edits.clear();
  changes.edits.reserve(first.size() + other.size());
  std::merge(std::move_iterator(first.begin()), std::move_iterator(first.end()),
             std::move_iterator(other.begin()), std::move_iterator(other.end()),
             std::back_inserter(changes.edits),
             [](const Edit& left, const Edit& right) { return place_of(left) < place_of(right); });

  require_ascending(changes.range_changes, &RangeChange::page);
  require_ascending(changes.removals, std::identity());
  require_ascending(changes.listings, &Listing::id);
  require_ascending(changes.edits, place_of);
}

}  // namespace kestrel::report_codec
