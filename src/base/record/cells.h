// Edits as flat arrays, which is how a server passes them from planning to coding to storing.
#pragma once

#include "base/record/changes.h"
#include "base/record/value_view.h"

namespace kestrel {
inline namespace record {

/// Zero unless it is a number.
[[gnu::flatten]] inline std::int64_t number_in(ValueView view) {
  if (!view.is_number()) return 0;
  Value value;
  view.copy_to(value);
  return std::get<std::int64_t>(value);
}

/// An Edit and the value that it replaces, in three words. Its texts lie in its CellList.
struct EditCell {
  enum class Kind : std::uint8_t { kNothing, kNumber, kDifference, kText, kMask };

  RecordId id = 0;
  FieldIndex field = 0;
  Kind kind = Kind::kNothing;
  Kind old_kind = Kind::kNothing;  ///< Never relative.
  std::int64_t value = 0;          ///< A number, or the place of a text.
  std::int64_t old = 0;

  [[nodiscard]] bool is_relative() const { return kind == Kind::kDifference || kind == Kind::kMask; }
  [[nodiscard]] bool has_text() const { return kind >= Kind::kText; }
  /// Cells are sorted by this.
  [[nodiscard]] std::uint64_t order() const { return std::uint64_t{id} << 16U | field; }

  bool operator==(const EditCell&) const = default;
};

struct CellList {
  CellList() = default;
  /// `previous` has what the edits replace, as far as it goes. Throws FormatError for a relative edit that
  /// has no value.
  explicit CellList(std::span<const Edit> edits, std::span<const Value> previous = {});

  /// Views are good until a text is kept.
  [[nodiscard]] std::string_view text_at(std::int64_t place) const {
    return {characters.data() + (place >> 32U), static_cast<std::uint32_t>(place)};
  }
  [[nodiscard]] ValueView value_of(const EditCell& cell) const { return view(cell.kind, cell.value); }
  [[nodiscard]] ValueView old_of(const EditCell& cell) const { return view(cell.old_kind, cell.old); }
  [[nodiscard]] Edit edit_of(const EditCell& cell) const;

  /// Copies a text from elsewhere, and gives its place.
  std::int64_t keep(std::string_view text);
  void set_value(EditCell& cell, ValueView value) { cell.kind = put(value, cell.value); }
  void set_old(EditCell& cell, ValueView old) { cell.old_kind = put(old, cell.old); }
  EditCell& add(RecordId id, FieldIndex field, ValueView value) {
    EditCell& cell = cells.emplace_back(EditCell{id, field});
    set_value(cell, value);
    return cell;
  }
  /// For a cell that has been copied from another list.
  void take_texts(EditCell& cell, const CellList& from) {
    if (cell.has_text()) cell.value = keep(from.text_at(cell.value));
    if (cell.old_kind == EditCell::Kind::kText) cell.old = keep(from.text_at(cell.old));
  }

  bool operator==(const CellList&) const = default;

  std::vector<EditCell> cells;
  std::string characters;

 private:
  [[nodiscard]] ValueView view(EditCell::Kind kind, std::int64_t word) const {
    if (kind == EditCell::Kind::kNothing) return {};
    return kind >= EditCell::Kind::kText ? ValueView(text_at(word)) : ValueView(word);
  }
  EditCell::Kind put(ValueView value, std::int64_t& word) {
    word = value.is_text() ? keep(value.text()) : number_in(value);
    if (value.is_number()) return EditCell::Kind::kNumber;
    return value.has_value() ? EditCell::Kind::kText : EditCell::Kind::kNothing;
  }
};

/// The net effect of one version. Applying it to a store fills in what it replaces.
struct FlatChanges {
  FlatChanges() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): they are the same changes
  FlatChanges(const Changes& changes, const Replaced& replaced = {});

  [[nodiscard]] std::size_t cell_count() const;
  [[nodiscard]] Changes as_changes() const;
  [[nodiscard]] Replaced replaced() const;

  Changes keys;                ///< All but the edits.
  std::vector<CellList> runs;  ///< In order. No two have a page in common, so threads can share them.
  std::vector<Row> removed;    ///< One for each removal, once it is applied.
};

}  // namespace record
}  // namespace kestrel
