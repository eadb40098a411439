#include "server/store/page_writes.h"

#include "base/record/assert.h"
#include "base/record/value_view.h"

namespace kestrel::store {
namespace {

/// Columns grow in small steps. Doubling would nearly double a server's memory.
constexpr std::size_t kSlotsPerStep = 16;

void resize_column(std::shared_ptr<const Column>& pointer, std::size_t rows) {
  if (pointer == blank_column(pointer->textual, pointer->size())) {
    pointer = blank_column(pointer->textual, rows);
    return;
  }
  Column& column = unshare(pointer);
  const std::size_t room = (rows + kSlotsPerStep - 1) / kSlotsPerStep * kSlotsPerStep;
  column.present.reserve(room);
  column.numbers.reserve(room);
  column.grow(rows);
  column.present.resize(rows);
  column.numbers.resize(rows);
}

void resize_page(Page& page, std::size_t rows) {
  for (auto& column : page.columns) resize_column(column, rows);
}

void reserve_characters(std::string& characters, std::size_t size) {
  if (size <= characters.capacity()) return;
  std::string larger;
  larger.reserve(size + size / 8);
  larger.append(characters);
  characters.swap(larger);
}

}  // namespace

void set_value(Page& page, std::size_t slot, std::size_t field, const Value& value) {
  KESTREL_ASSERT(field < page.columns.size() && slot < page.slot_count());
  if (!has_value(value) && page.columns[field]->present[slot] == 0) return;
  Column& column = unshare(page.columns[field]);
  if (const auto* text = std::get_if<std::string>(&value); text != nullptr && column.textual) {
    reserve_characters(column.characters, column.characters.size() - column.text(slot).size() + text->size());
  }
  column.set(slot, value);
}

void apply_edit(Page& page, const Edit& edit, Value& replaced) {
  const std::size_t slot = slot_of(edit.id);
  const ValueView stored = ValueView::in(*page.columns[edit.field], slot);
  if (!stored.is_number()) replaced = {};
  stored.copy_to(replaced);
  if (const auto* given = std::get_if<std::int64_t>(&edit.value); given != nullptr && stored.is_number()) {
    std::int64_t& number = unshare(page.columns[edit.field]).numbers[slot];
    number = wrapping_add(edit.relative ? number : 0, *given);
    return;
  }
  Value next = replaced;
  edit.apply_to(next);
  set_value(page, slot, edit.field, next);
}

void fill_slot(Page& page, std::size_t slot, const Row& row) {
  KESTREL_ASSERT(slot < kSlotsPerPage && !page.holds(slot));
  if (slot >= page.slot_count()) resize_page(page, slot + 1);
  for (std::size_t field = 0; field < row.size(); ++field) set_value(page, slot, field, row[field]);
  page.key_tags[slot] = key_tag(page.key(slot));
}

void empty_slot(Page& page, std::size_t slot) {
  for (std::size_t field = 0; field < page.columns.size(); ++field) set_value(page, slot, field, {});
  page.key_tags[slot] = 0;
  std::size_t rows = page.slot_count();
  while (rows > 0 && !page.holds(rows - 1)) --rows;
  if (rows < page.slot_count()) resize_page(page, rows);
}

}  // namespace kestrel::store
