#include "terminal/cache/copies.h"

#include <algorithm>
#include <map>

#include "terminal/cache/page_table.h"

namespace kestrel::core {

void roll_forward(const Layout& layout, const ReportRing& ring, std::span<ItemCopy> copies, Version target) {
  if (!std::ranges::is_sorted(copies, {}, &ItemCopy::id)) std::ranges::sort(copies, {}, &ItemCopy::id);
  IdFilter filter(copies.size());
  EditQuery query{.after = std::vector(layout.group_count(), kNever), .through = target, .ids = &filter};
  for (const ItemCopy& copy : copies) {
    filter.add(copy.id);
    query.after[copy.group] = std::min(query.after[copy.group], copy.version);
  }
  const auto copies_of = [&](RecordId id) { return std::ranges::equal_range(copies, id, {}, &ItemCopy::id); };
  query.wants = [&](RecordId id, Version version, GroupSet groups) {
    return std::ranges::any_of(copies_of(id), [&](const ItemCopy& copy) {
      return copy.version < version && (groups & only(copy.group)) != 0;
    });
  };
  ring.each_edit(query, [&](Version version, const Edit& edit) {
    for (ItemCopy& copy : copies_of(edit.id)) {
      if (copy.version >= version) continue;
      if (edit.field == kEveryField) {
        std::ranges::fill(copy.values, Value{});
      } else if (layout.group_of(edit.field) == copy.group) {
        edit.apply_to(copy.values[layout.place_of(edit.field)]);
      }
    }
  });
  for (ItemCopy& copy : copies) copy.version = target;
}

void roll_forward(const ReportRing& ring, std::span<KeyCopy> copies, Version target) {
  if (copies.empty()) return;
  if (!std::ranges::is_sorted(copies, {}, &KeyCopy::key)) std::ranges::sort(copies, {}, &KeyCopy::key);
  // The last version that emptied each slot. A copy that was taken from there before then is gone.
  std::map<RecordId, Version> emptied;
  ring.each_key_change(std::ranges::min_element(copies, {}, &KeyCopy::version)->version, target,
                       [&](Version version, const Changes& changes) {
                         for (const RecordId id : changes.removals) emptied[id] = version;
                         for (const auto& [id, row] : changes.listings) {
                           const auto& key = std::get<std::string>(row[kKeyField]);
                           for (KeyCopy& copy : std::ranges::equal_range(copies, key, {}, &KeyCopy::key)) {
                             if (copy.version < version)
                               std::tie(copy.id, copy.version) = std::pair(id, version);
                           }
                         }
                       });
  for (KeyCopy& copy : copies) {
    const auto removal = copy.id ? emptied.find(*copy.id) : emptied.end();
    if (removal != emptied.end() && removal->second > copy.version) copy.id.reset();
    copy.version = target;
  }
}

}  // namespace kestrel::core
