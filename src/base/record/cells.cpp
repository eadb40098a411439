#include "base/record/cells.h"

#include "base/record/assert.h"

namespace kestrel {
inline namespace record {

CellList::CellList(std::span<const Edit> edits, std::span<const Value> previous) {
  cells.reserve(edits.size());
  for (const Edit& edit : edits) {
    EditCell& cell = add(edit.id, edit.field, ValueView::of(edit.value));
    if (cells.size() <= previous.size()) set_old(cell, ValueView::of(previous[cells.size() - 1]));
    if (!edit.relative) continue;
    if (cell.kind == EditCell::Kind::kNothing) throw FormatError("a relative edit has no value");
    cell.kind = cell.has_text() ? EditCell::Kind::kMask : EditCell::Kind::kDifference;
  }
}

Edit CellList::edit_of(const EditCell& cell) const {
  Edit edit{cell.id, cell.field, cell.is_relative()};
  value_of(cell).copy_to(edit.value);
  return edit;
}

std::int64_t CellList::keep(std::string_view text) {
  const std::size_t start = characters.size();
  if (start + text.size() > INT32_MAX) throw FormatError("the changes have too much text");
  characters.append(text);
  return static_cast<std::int64_t>(start << 32U | text.size());
}

FlatChanges::FlatChanges(const Changes& changes, const Replaced& replaced)
    : keys{changes.range_changes, changes.removals, changes.listings}, removed(replaced.removed) {
  if (!changes.edits.empty()) runs.emplace_back(changes.edits, replaced.edited);
}

std::size_t FlatChanges::cell_count() const {
  std::size_t count = 0;
  for (const CellList& run : runs) count += run.cells.size();
  return count;
}

Changes FlatChanges::as_changes() const {
  KESTREL_ASSERT(keys.edits.empty());
  Changes changes = keys;
  changes.edits.reserve(cell_count());
  for (const CellList& run : runs) {
    for (const EditCell& cell : run.cells) changes.edits.push_back(run.edit_of(cell));
  }
  return changes;
}

Replaced FlatChanges::replaced() const {
  Replaced replaced{removed};
  replaced.edited.reserve(cell_count());
  for (const CellList& run : runs) {
    for (const EditCell& cell : run.cells) run.old_of(cell).copy_to(replaced.edited.emplace_back());
  }
  return replaced;
}

}  // namespace record
}  // namespace kestrel
