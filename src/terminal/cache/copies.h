// Values taken from a page or a row at that one's version, and how the ring brings them to a later one.
#pragma once

#include "format/page_codec/flat_values.h"
#include "terminal/cache/report_ring.h"

namespace kestrel::core {

/// One slot's fields in one group, whatever record is there.
struct ItemCopy {
  RecordId id = 0;
  GroupIndex group = 0;
  Version version = 0;
  std::vector<Value> values;  ///< In the group's order.
};

/// The same, with its values in flat arrays until an edit changes one.
struct FlatItem {
  RecordId id = 0;
  GroupIndex group = 0;
  Version version = 0;
  const page_codec::FlatValues* values = nullptr;
  std::uint32_t first = 0;    ///< The cell of its group's first field.
  std::vector<Value> edited;  ///< All its values, from then on.
};

/// Where a key is, if it is listed.
struct KeyCopy {
  std::string key;
  Version version = 0;
  std::optional<RecordId> id;
};

struct FoundKey;

// Each copy must be of the ring's section, from its tail up to `target`, which it must have reached. A
// key's, or one that has just been taken from a cached page, may be from its start. All throw FormatError.

/// These two sort the copies.
void roll_forward(const Layout& layout, const ReportRing& ring, std::span<ItemCopy> copies, Version target);
void roll_forward(const ReportRing& ring, std::span<KeyCopy> copies, Version target);

/// The items are in the order of their ids.
void roll_forward(const Layout& layout, const ReportRing& ring, std::span<FlatItem> items, Version target);

/// The same in two stages. The search's tasks need only the copies' ids, groups and versions, so their values
/// can be decoded meanwhile.
template <typename Copy>
class ItemRoll {
 public:
  ItemRoll(const Layout& layout, const ReportRing& ring, std::span<Copy> copies, Version target);
  ItemRoll(const ItemRoll&) = delete;
  ItemRoll& operator=(const ItemRoll&) = delete;

  [[nodiscard]] EditSearch& search() { return search_; }
  /// Call once the search's tasks have been run.
  void finish();

 private:
  [[nodiscard]] EditQuery make_query(Version target);
  [[nodiscard]] std::span<Copy> copies_of(RecordId id) const;

  const Layout& layout_;
  std::span<Copy> copies_;
  std::vector<RecordId> ids_;  ///< The copies', which are quicker to search.
  IdFilter filter_;
  EditQuery query_;
  EditSearch search_;
};

/// The keys are in order, each with its place. If `page_at_target` can say in which page's range a key then
/// lies, listings in other pages are not decoded.
void roll_forward(const ReportRing& ring, std::span<const std::string_view> keys, std::span<FoundKey> places,
                  Version target,
                  const std::function<PageNumber(std::string_view)>& page_at_target = nullptr);

}  // namespace kestrel::core
