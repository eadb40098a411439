// The committed records at one version, in pages that each own a range of keys.
#pragma once

#include "record/schema.h"
#include "store/page.h"

namespace kestrel {

/// Const calls may run together. A copy shares its pages with the original, so it is a cheap snapshot
/// that another thread may read.
class Store {
 public:
  /// Version 0: one empty page that owns every key.
  explicit Store(Schema schema);

  [[nodiscard]] const Schema& schema() const;
  [[nodiscard]] Version version() const;
  [[nodiscard]] std::size_t record_count() const;

  /// One more than the highest page number in use. Closed numbers are reused, lowest first.
  [[nodiscard]] PageNumber page_count() const;
  /// Null if the page is closed.
  [[nodiscard]] PagePointer page(PageNumber number) const;
  /// The live page whose range holds `key`.
  [[nodiscard]] PageNumber page_for(std::string_view key) const;

  [[nodiscard]] std::optional<RecordId> find(std::string_view key) const;
  /// Empty if the slot is.
  [[nodiscard]] Row row(RecordId id) const;

  /// Moves to the next version.
  Replaced apply(const Changes& changes);
  /// Takes a later version of the schema. Its new groups count as changed at the next version.
  void extend_schema(Schema schema);
};

}  // namespace kestrel
