// The records of one key range, by column.
#pragma once

#include <array>
#include <memory>

#include "base/record/changes.h"
#include "base/record/column.h"
#include "base/record/schema.h"

namespace kestrel::store {

/// A page that has been handed out never changes: the store copies what it must before a write.
struct Page {
  KeyRange range;
  /// By field, and all of one length. An empty slot has no value in any column, the key's included.
  std::vector<std::shared_ptr<const Column>> columns;
  /// By group: the last version that edited it, or that listed, removed or changed the range of anything in
  /// the page.
  std::vector<Version> changed_at;
  /// By slot: one byte of the key's hash, or 0 if the slot is empty. The store keeps it.
  std::array<std::uint8_t, kSlotsPerPage> key_tags{};

  /// One more than the highest slot in use, which is the length of every column.
  [[nodiscard]] std::size_t slot_count() const { return columns[kKeyField]->size(); }
  [[nodiscard]] std::size_t record_count() const;
  [[nodiscard]] bool holds(std::size_t slot) const { return key_tags[slot] != 0; }
  [[nodiscard]] const Column* keys() const { return columns[kKeyField].get(); }
  [[nodiscard]] std::string_view key(std::size_t slot) const { return columns[kKeyField]->text(slot); }
  [[nodiscard]] std::optional<std::size_t> find(std::string_view key) const;
  /// The first slot from `from` on that has the tag, or kSlotsPerPage.
  [[nodiscard]] std::size_t next_tagged(std::uint8_t tag, std::size_t from = 0) const {
    return std::min<std::size_t>(as_text(key_tags).find(static_cast<char>(tag), from), kSlotsPerPage);
  }
  /// Empty if the slot is.
  [[nodiscard]] Row row(std::size_t slot) const;
};

using PagePointer = std::shared_ptr<const Page>;

/// From the key's quick_hash. Never 0.
inline std::uint8_t key_tag(std::uint64_t hash) { return static_cast<std::uint8_t>(1 + hash % UINT8_MAX); }
std::uint8_t key_tag(std::string_view key);

/// Whether a field's column holds strings. The key's does, whatever its declared type.
inline bool holds_text(const Schema& schema, std::size_t field) {
  return field == kKeyField || is_textual(schema.fields[field].type);
}

/// A column without values. Pages share these, so that a field costs nothing where it is not used.
const std::shared_ptr<const Column>& blank_column(bool textual, std::size_t rows);
/// Gives up spare capacity, and gives the shared blank column if this one has no value. Pages also share
/// columns that have one value throughout, as a currency often has.
std::shared_ptr<const Column> share_column(Column column);

/// A short bound that is above `below` and no higher than `above`.
std::string bound_between(std::string_view below, std::string_view above);

}  // namespace kestrel::store
