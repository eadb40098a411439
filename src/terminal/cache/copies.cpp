#include "terminal/cache/copies.h"

#include <algorithm>
#include <map>

#include "terminal/cache/page_lookup.h"

namespace kestrel::core {
namespace {

/// A roll's filter meets a million ids, and each that passes it in vain costs a search of the copies.
constexpr std::size_t kFilterSpareness = 4;

void apply_edit(const Layout& /*layout*/, ItemCopy& copy, const Edit& edit, std::size_t place) {
  edit.apply_to(copy.values[place]);
}

void apply_edit(const Layout& layout, FlatItem& item, const Edit& edit, std::size_t place) {
  if (item.edited.empty()) item.edited = item.values->get(item.first, layout.fields(item.group).size());
  edit.apply_to(item.edited[place]);
}

/// Every value that leaves the cache is given its version by a roll. Reports only lead forward, and only as
/// far as the ring has them.
void require_reach(const ReportRing& ring, Version from, Version target) {
  if (from > target || (from < target && (from < ring.start() || target > ring.head())))
    throw FormatError("a cached value cannot be brought to the version that is asked for");
}

template <typename Copy>
void roll_items(const Layout& layout, const ReportRing& ring, std::span<Copy> copies, Version target) {
  ItemRoll<Copy> roll(layout, ring, copies, target);
  ring.for_each()(roll.search().task_count(), [&](std::size_t task) { roll.search().run(task); });
  roll.finish();
}

/// The last version that emptied each slot. A key that was found there before then has gone.
class EmptiedSlots {
 public:
  void note(Version version, const Changes& changes) {
    for (const RecordId id : changes.removals) versions_[id] = std::max(versions_[id], version);
  }
  [[nodiscard]] bool has_left(const FoundKey& place) const {
    const auto removal = place.id ? versions_.find(*place.id) : versions_.end();
    return removal != versions_.end() && removal->second > place.version;
  }

 private:
  std::map<RecordId, Version> versions_;
};

}  // namespace

template <typename Copy>
ItemRoll<Copy>::ItemRoll(const Layout& layout, const ReportRing& ring, std::span<Copy> copies, Version target)
    : layout_(layout),
      copies_(copies),
      filter_(kFilterSpareness * copies.size()),
      query_(make_query(target)),
      search_(ring, query_) {
  for (const Copy& copy : copies_) require_reach(ring, copy.version, target);
}

template <typename Copy>
EditQuery ItemRoll<Copy>::make_query(Version target) {
  EditQuery query{.after = std::vector(layout_.group_count(), kNever), .through = target, .ids = &filter_};
  ids_.reserve(copies_.size());
  for (const Copy& copy : copies_) {
    ids_.push_back(copy.id);
    filter_.add(copy.id);
    query.after[copy.group] = std::min(query.after[copy.group], copy.version);
  }
  query.listed = ids_;
  query.wants = [this](RecordId id, Version version, GroupSet groups) {
    return std::ranges::any_of(copies_of(id), [&](const Copy& copy) {
      return copy.version < version && (groups & only(copy.group)) != 0;
    });
  };
  return query;
}

template <typename Copy>
std::span<Copy> ItemRoll<Copy>::copies_of(RecordId id) const {
  const auto found = std::ranges::equal_range(ids_, id);
  return copies_.subspan(found.begin() - ids_.begin(), found.size());
}

template <typename Copy>
void ItemRoll<Copy>::finish() {
  std::span<Copy> copies;
  search_.finish([&](Version version, const Edit& edit) {
    if (copies.empty() || copies.front().id != edit.id) copies = copies_of(edit.id);
    for (Copy& copy : copies) {
      if (copy.version >= version) continue;
      if (edit.field == kEveryField) {
        for (std::size_t place = 0; place < layout_.fields(copy.group).size(); ++place)
          apply_edit(layout_, copy, edit, place);
      } else if (layout_.group_of(edit.field) == copy.group) {
        apply_edit(layout_, copy, edit, layout_.place_of(edit.field));
      }
    }
  });
  for (Copy& copy : copies_) copy.version = query_.through;
}

template class ItemRoll<FlatItem>;

void roll_forward(const Layout& layout, const ReportRing& ring, std::span<ItemCopy> copies, Version target) {
  if (!std::ranges::is_sorted(copies, {}, &ItemCopy::id)) std::ranges::sort(copies, {}, &ItemCopy::id);
  roll_items(layout, ring, copies, target);
}

void roll_forward(const Layout& layout, const ReportRing& ring, std::span<FlatItem> items, Version target) {
  roll_items(layout, ring, items, target);
}

// A key stays in its slot until that is emptied. So listings, which cost far more to decode than removals,
// matter only to the few keys that are absent or have left.
void roll_forward(const ReportRing& ring, std::span<const std::string_view> keys, std::span<FoundKey> places,
                  Version target, const std::function<PageNumber(std::string_view)>& page_at_target) {
  IdFilter slots(places.size());
  Version oldest = target;
  for (const FoundKey& place : places) {
    require_reach(ring, place.version, target);
    if (place.id) slots.add(*place.id);
    oldest = std::min(oldest, place.version);
  }
  EmptiedSlots emptied;
  ring.each_key_change(
      oldest, target, [&](Version version, const Changes& changes) { emptied.note(version, changes); },
      &slots);

  std::vector<std::size_t> unsettled;
  oldest = target;
  for (std::size_t at = 0; at < places.size(); ++at) {
    if (places[at].id && !emptied.has_left(places[at])) continue;
    unsettled.push_back(at);
    oldest = std::min(oldest, places[at].version);
  }
  IdFilter pages(page_at_target ? unsettled.size() * kSlotsPerPage : 0);
  std::vector<PageNumber> wanted_pages;
  for (std::size_t at = 0; page_at_target && at < unsettled.size(); ++at) {
    const PageNumber page = page_at_target(keys[unsettled[at]]);
    pages.add(record_id(page, 0), record_id(page, kSlotsPerPage - 1));
    wanted_pages.push_back(page);
  }
  std::ranges::sort(wanted_pages);
  const auto follow = [&](Version version, const Changes& changes) {
    emptied.note(version, changes);
    for (const auto& [id, row] : changes.listings) {
      const std::string_view key = std::get<std::string>(row[kKeyField]);
      // The filter passes some ids of other pages, whose removals it may not pass.
      if (page_at_target && !std::ranges::binary_search(wanted_pages, page_of(id))) continue;
      for (const std::size_t at :
           std::ranges::equal_range(unsettled, key, {}, [&](std::size_t each) { return keys[each]; })) {
        if (places[at].version < version) places[at] = {version, id};
      }
    }
  };
  ring.each_key_change(oldest, target, follow, page_at_target ? &pages : nullptr);
  for (const std::size_t at : unsettled) {
    if (emptied.has_left(places[at])) places[at].id.reset();
  }
  for (FoundKey& place : places) place.version = target;
}

void roll_forward(const ReportRing& ring, std::span<KeyCopy> copies, Version target) {
  if (copies.empty()) return;
  if (!std::ranges::is_sorted(copies, {}, &KeyCopy::key)) std::ranges::sort(copies, {}, &KeyCopy::key);
  std::vector<std::string_view> keys;
  std::vector<FoundKey> places;
  for (const KeyCopy& copy : copies) {
    keys.emplace_back(copy.key);
    places.push_back({copy.version, copy.id});
  }
  roll_forward(ring, keys, places, target);
  for (std::size_t at = 0; at < copies.size(); ++at)
    std::tie(copies[at].version, copies[at].id) = std::pair(target, places[at].id);
}

}  // namespace kestrel::core
