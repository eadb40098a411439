// What one version changed, in terms of pages and ids.
#pragma once

#include <algorithm>
#include <optional>

#include "base/record/value.h"

namespace kestrel {
inline namespace record {

/// Keys from `lower` up to but not including `upper`, in byte order. No `upper` means no end.
struct KeyRange {
  std::string lower;
  std::optional<std::string> upper;

  [[nodiscard]] bool contains(std::string_view key) const { return key >= lower && (!upper || key < *upper); }
  bool operator==(const KeyRange&) const = default;
};

/// The live pages' ranges always cover every key once. Splits and merges move their bounds.
struct RangeChange {
  enum class Kind : std::uint8_t {
    kOpened,   ///< The page starts afresh, empty in every group.
    kResized,  ///< It keeps its records. Any that its new range gains or loses are listed or removed.
    kClosed,   ///< It is no longer live, and its records are among the removals.
  };
  PageNumber page = 0;
  Kind kind = Kind::kResized;
  KeyRange range;

  bool operator==(const RangeChange&) const = default;
};

/// A whole record that arrives at an empty slot: a new key, or one that moved from another page.
struct Listing {
  RecordId id = 0;
  Row row;

  bool operator==(const Listing&) const = default;
};

/// A change to one field, never the key, of a record that this version neither lists nor removes.
struct Edit {
  RecordId id = 0;
  FieldIndex field = 0;
  /// `value` is a number to add, wrapping, to the field's number, or a mask for its text: see text_mask.h.
  /// Such an edit can be undone. It needs the value just before it, and must be applied exactly once.
  bool relative = false;
  Value value;

  /// Throws FormatError if a relative edit does not fit the value that it meets.
  void apply_to(Value& target) const;

  bool operator==(const Edit&) const = default;
};

/// The field of an edit that empties its whole slot. Such edits stand for removals, and are never coded.
inline constexpr FieldIndex kEveryField = UINT16_MAX;

/// Takes the leading edits that belong to one record.
inline std::span<const Edit> take_record(std::span<const Edit>& edits) {
  const auto end = std::ranges::find_if(edits, [&](const Edit& edit) { return edit.id != edits.front().id; });
  const std::span<const Edit> record(edits.begin(), end);
  edits = edits.subspan(record.size());
  return record;
}

/// The net effect of one version. The members apply in this order, and each is sorted without repeats.
struct Changes {
  std::vector<RangeChange> range_changes;  ///< By page.
  std::vector<RecordId> removals;
  std::vector<Listing> listings;  ///< By id.
  std::vector<Edit> edits;        ///< By id, then field.

  bool operator==(const Changes&) const = default;
};

/// What a version's changes replaced.
struct Replaced {
  std::vector<Row> removed;   ///< One for each removal.
  std::vector<Value> edited;  ///< One for each edit.
};

}  // namespace record
}  // namespace kestrel
