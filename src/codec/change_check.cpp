#include "codec/change_check.h"

#include <algorithm>
#include <functional>

#include "record/limits.h"

namespace kestrel {
namespace {

void require(bool holds, const char* fault) {
  if (!holds) throw FormatError(fault);
}

template <typename Item, typename Projection>
void require_ascending(const std::vector<Item>& items, Projection projection) {
  require(std::ranges::adjacent_find(items, std::ranges::greater_equal(), projection) == items.end(),
          "changes are out of order");
}

void check_id(RecordId id) { require(page_of(id) < kMaxPages, "a record id is out of range"); }

/// Returns what the value adds to its record's size.
std::size_t check_value(const Schema& schema, std::size_t field, const Value& value) {
  require(field < schema.fields.size(), "a change names an unknown field");
  if (!has_value(value)) return 0;
  const auto* text = std::get_if<std::string>(&value);
  require((text != nullptr) == is_textual(schema.fields[field].type),
          "a value does not match its field's type");
  return text != nullptr ? text->size() : sizeof(std::int64_t);
}

void check_rebound(const Rebound& rebound) {
  require(rebound.page < kMaxPages, "a page number is out of range");
  require(
      rebound.range.lower.size() <= kMaxKeyBytes && rebound.range.upper.value_or("").size() <= kMaxKeyBytes,
      "a page's bound is too long");
}

void check_listing(const Schema& schema, const Listing& listing) {
  check_id(listing.id);
  const auto* key = listing.row.empty() ? nullptr : std::get_if<std::string>(&listing.row[kKeyField]);
  require(key != nullptr && key->size() <= kMaxKeyBytes, "a listing has no valid key");
  std::size_t size = 0;
  for (std::size_t field = 1; field < listing.row.size(); ++field) {
    size += check_value(schema, field, listing.row[field]);
  }
  require(size <= kMaxRecordBytes, "a record is too large");
}

void check_edit(const Schema& schema, const Edit& edit) {
  check_id(edit.id);
  require(edit.field != kKeyField, "an edit changes a key");
  require(check_value(schema, edit.field, edit.value) <= kMaxRecordBytes, "a value is too large");
}

}  // namespace

void check_changes(const Schema& schema, const Changes& changes) {
  require_ascending(changes.rebounds, &Rebound::page);
  require_ascending(changes.removals, std::identity());
  require_ascending(changes.listings, &Listing::id);
  require_ascending(changes.edits, [](const Edit& edit) { return std::pair(edit.id, edit.field); });
  for (const Rebound& rebound : changes.rebounds) check_rebound(rebound);
  for (const RecordId id : changes.removals) check_id(id);
  for (const Listing& listing : changes.listings) check_listing(schema, listing);
  for (const Edit& edit : changes.edits) check_edit(schema, edit);
}

}  // namespace kestrel
