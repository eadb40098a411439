// The records of one key range.
#pragma once

#include <array>
#include <bitset>
#include <memory>

#include "base/record/cells.h"
#include "base/record/limits.h"
#include "base/record/schema.h"

namespace kestrel::store {

/// Each record's key and numbers lie together in a row, so an update meets few lines of the processor's
/// cache. Texts lie in columns. So do numbers that no record of the page has, or that all have alike, since
/// pages can share such columns.
///
/// A page that has been handed out never changes: the store copies it before a write. A copy shares its
/// columns.
class Page {
 public:
  /// With no records.
  explicit Page(const Schema& schema);
  /// By field, and all of one length. An empty slot has no value in any column, the key's included. Throws
  /// FormatError if a key is too long.
  explicit Page(std::vector<Column> columns);

  /// One more than the highest slot in use.
  [[nodiscard]] std::size_t slot_count() const { return slot_count_; }
  [[nodiscard]] std::size_t record_count() const { return used_.count(); }
  [[nodiscard]] std::size_t field_count() const { return columns_.size(); }
  [[nodiscard]] bool holds(std::size_t slot) const { return used_[slot]; }
  [[nodiscard]] const std::bitset<kSlotsPerPage>& used_slots() const { return used_; }

  /// These two take a slot below slot_count(). Views are good until the page changes.
  [[nodiscard]] std::string_view key(std::size_t slot) const {
    const std::uint8_t* const size = head(slot) + key_at_;
    return as_text({size + 1, *size});
  }
  [[nodiscard]] ValueView value(std::size_t slot, std::size_t field) const {
    const std::size_t place = places_[field];
    if (place == kElsewhere) [[unlikely]]
      return value_elsewhere(slot, field);
    return has_number(slot, place) ? ValueView(number(slot, place)) : ValueView();
  }
  /// Any slot. One that is empty has no value.
  [[nodiscard]] Value get(std::size_t slot, std::size_t field) const;
  /// Empty if the slot is.
  [[nodiscard]] Row row(std::size_t slot) const;
  /// One field of every slot. It is gathered from the rows, if it lies there.
  [[nodiscard]] std::shared_ptr<const Column> column(std::size_t field) const;
  /// What all its records count towards kMaxRecordBytes.
  [[nodiscard]] std::size_t plain_bytes() const;
  [[nodiscard]] bool is_textual(std::size_t field) const {
    return field == kKeyField || (columns_[field] && columns_[field]->textual);
  }
  [[nodiscard]] bool is_in_rows(std::size_t field) const { return places_[field] != kElsewhere; }
  /// Where most of its memory is.
  [[nodiscard]] std::span<const std::int64_t> rows() const { return rows_; }

  // A value is several dependent misses of the cache away. These hints follow one link each, so that callers
  // can overlap the waits of many records. The slot is below slot_count(), and the field below field_count().
  void fetch_page() const;
  void fetch_key(std::size_t slot) const { fetch(head(slot)); }
  /// The key, and the numbers in fields_in_short_row().
  void fetch_row(std::size_t slot) const {
    const std::size_t last = std::min<std::size_t>(stride_, kShortRowWords) * sizeof(std::int64_t) - 1;
    for (const std::size_t third : {0, 1, 2, 3}) fetch(head(slot) + last * third / 3);
  }
  /// A bit for each of the first 64 fields that lies within three lines of the start of a row.
  [[nodiscard]] std::uint64_t fields_in_short_row() const { return fields_in_short_row_; }
  void fetch_row_or_column(std::size_t slot, std::size_t field) const {
    is_in_rows(field) ? fetch(&rows_[slot * stride_ + numbers_at_ + places_[field]])
                      : fetch(columns_[field].get());
  }
  void fetch_from_column(std::size_t slot, std::size_t field) const;

  /// Applies a cell of `list` to a slot in use, and notes in it what it replaced. Throws FormatError if it
  /// does not fit. The field is below field_count(), and is not the key.
  void apply(EditCell& cell, CellList& list) {
    const std::size_t slot = slot_of(cell.id);
    const std::size_t place = places_[cell.field];
    const bool is_difference = cell.kind == EditCell::Kind::kDifference;
    if (place == kElsewhere || !(is_difference || cell.kind == EditCell::Kind::kNumber) ||
        !has_number(slot, place)) [[unlikely]]
      return apply_any(cell, list);
    std::int64_t& stored = rows_[slot * stride_ + numbers_at_ + place];
    cell.old_kind = EditCell::Kind::kNumber;
    cell.old = stored;
    stored = wrapping_add(is_difference ? stored : 0, cell.value);
  }
  /// Of any field but the key. Throws FormatError for a value of the wrong kind.
  void set(std::size_t slot, std::size_t field, const Value& value);
  /// The row has a key. Throws FormatError if that is too long, or a value is of the wrong kind.
  void fill(std::size_t slot, const Row& row);
  void empty(std::size_t slot);
  /// Adds the fields that a later schema has gained.
  void extend(const Schema& schema);
  /// Whether numbers have been written to a column, which is then no longer shared.
  [[nodiscard]] bool has_stray_numbers() const { return has_stray_numbers_; }
  /// Moves those columns into the rows, which takes about as long as copying them all.
  void gather_stray_numbers();

  /// By group: the last version that edited it, or that listed, removed or changed the range of anything in
  /// the page.
  std::vector<Version> changed_at;

 private:
  static constexpr std::uint8_t kElsewhere = UINT8_MAX;
  static constexpr std::size_t kShortRowWords = 24;
  static_assert(kMaxFields - 1 <= kElsewhere && kMaxKeyBytes <= UINT8_MAX);

  static void fetch(const void* address) {
    __builtin_prefetch(address);
    asm volatile("");  // Without this, GCC drops calls to functions that do nothing but prefetch.
  }
  [[nodiscard]] const std::uint8_t* head(std::size_t slot) const {
    return reinterpret_cast<const std::uint8_t*>(rows_.data() + slot * stride_);
  }
  std::uint8_t* head(std::size_t slot) {
    return reinterpret_cast<std::uint8_t*>(rows_.data() + slot * stride_);
  }
  [[nodiscard]] bool has_number(std::size_t slot, std::size_t place) const {
    return (head(slot)[place / 8] >> place % 8 & 1U) != 0;
  }
  [[nodiscard]] std::int64_t number(std::size_t slot, std::size_t place) const {
    return rows_[slot * stride_ + numbers_at_ + place];
  }
  [[nodiscard]] ValueView value_elsewhere(std::size_t slot, std::size_t field) const;

  void apply_any(EditCell& cell, CellList& list);
  void set_key(std::size_t slot, std::string_view key);
  void set_number(std::size_t slot, std::size_t place, bool present, std::int64_t number);
  /// Lays the rows out afresh with room for keys of that size, and moves those columns of numbers into them.
  void widen(std::size_t key_bytes, std::span<const FieldIndex> fields);
  void resize(std::size_t slots);

  /// A row begins with a bit for each of its numbers that has a value. Then come the key's size and the key,
  /// and from the next whole word the numbers, which are zero where they have no value.
  std::vector<std::int64_t> rows_;
  std::uint16_t stride_ = 1;      ///< In words.
  std::uint16_t numbers_at_ = 1;  ///< Likewise.
  std::uint16_t key_at_ = 0;      ///< In bytes.
  std::uint16_t slot_count_ = 0;
  std::uint64_t fields_in_short_row_ = 0;
  std::bitset<kSlotsPerPage> used_;
  std::uint8_t longest_key_ = 0;
  bool has_stray_numbers_ = false;
  std::array<std::uint8_t, kMaxFields> places_;         ///< By field: which of a row's numbers it is.
  std::vector<std::shared_ptr<const Column>> columns_;  ///< By field. Null for those in the rows.

 public:
  KeyRange range;  ///< It comes last, since no update reads it.
};

using PagePointer = std::shared_ptr<const Page>;

/// Gives pages' fields as columns, which stay good for as long as it lives.
class ColumnPool {
 public:
  const Column* column_of(const Page& page, std::size_t field) {
    return held_.emplace_back(page.column(field)).get();
  }
  const Column* keys_of(const Page& page) { return column_of(page, kKeyField); }
  ColumnRefs columns_of(const Page& page, std::span<const FieldIndex> fields);

 private:
  std::vector<std::shared_ptr<const Column>> held_;
};

/// Whether a field's column holds strings. The key's does, whatever its declared type.
inline bool holds_text(const Schema& schema, std::size_t field) {
  return field == kKeyField || is_textual(schema.fields[field].type);
}

/// A short bound that is above `below` and no higher than `above`.
std::string bound_between(std::string_view below, std::string_view above);

}  // namespace kestrel::store
