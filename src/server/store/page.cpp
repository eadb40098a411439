#include "server/store/page.h"

#include <algorithm>

#include "base/record/prefetch.h"

namespace kestrel::store {

std::shared_ptr<const Column> Page::column(std::size_t field) const {
  if (columns_[field]) return columns_[field];
  auto column = std::make_shared<Column>(field == kKeyField);
  column->grow(slot_count_);
  std::uint8_t* const present = column->present.data();
  std::int64_t* const numbers = column->numbers.data();
  const std::size_t slots = slot_count_;
  if (field != kKeyField) {
    const std::size_t place = places_[field];
    for (std::size_t slot = 0; slot < slots; ++slot) numbers[slot] = number(slot, place);
    for (std::size_t slot = 0; slot < slots; ++slot) present[slot] = has_number(slot, place) ? 1 : 0;
    return column;
  }
  std::string& characters = column->characters;
  characters.resize(slots * longest_key_);
  std::size_t end = 0;
  for (std::size_t slot = 0; slot < slots; ++slot) {
    present[slot] = holds(slot) ? 1 : 0;
    end += key(slot).copy(&characters[end], longest_key_);
    numbers[slot] = static_cast<std::int64_t>(end);
  }
  characters.resize(end);
  return column;
}

ValueView Page::value_elsewhere(std::size_t slot, std::size_t field) const {
  if (field != kKeyField) return ValueView::in(*columns_[field], slot);
  return holds(slot) ? ValueView(key(slot)) : ValueView();
}

Value Page::get(std::size_t slot, std::size_t field) const {
  Value copy;
  if (slot < slot_count_) value(slot, field).copy_to(copy);
  return copy;
}

Row Page::row(std::size_t slot) const {
  if (!holds(slot)) return {};
  for (std::size_t field = 0; field < field_count(); ++field) fetch_row_or_column(slot, field);
  for (std::size_t field = 0; field < field_count(); ++field) fetch_from_column(slot, field);
  Row values(field_count());
  for (std::size_t field = 0; field < values.size(); ++field) value(slot, field).copy_to(values[field]);
  return values;
}

std::size_t Page::plain_bytes() const {
  std::size_t bytes = 0;
  for (const auto& column : columns_) {
    if (!column) continue;
    bytes += column->textual ? column->characters.size()
                             : sizeof(std::int64_t) * std::ranges::count(column->present, 1);
  }
  for (std::size_t slot = 0; slot < slot_count_; ++slot) {
    bytes += key(slot).size();
    for (const std::uint8_t bits : std::span(head(slot), key_at_))
      bytes += sizeof(std::int64_t) * std::popcount(bits);
  }
  return bytes;
}

void Page::fetch_page() const {
  const auto* const start = reinterpret_cast<const std::uint8_t*>(this);
  for (const std::size_t line : {0, 1, 2}) fetch(start + line * kLineBytes);
}

void Page::fetch_from_column(std::size_t slot, std::size_t field) const {
  const Column* const column = columns_[field].get();
  if (column == nullptr) return;
  fetch(&column->numbers[slot]);
  fetch(&column->present[slot]);
}

ColumnRefs ColumnPool::columns_of(const Page& page, std::span<const FieldIndex> fields) {
  ColumnRefs columns;
  columns.reserve(fields.size());
  for (const FieldIndex field : fields) columns.push_back(column_of(page, field));
  return columns;
}

std::string bound_between(std::string_view below, std::string_view above) {
  const auto shared = std::ranges::mismatch(below, above).in2 - above.begin();
  return std::string(above.substr(0, shared + 1));
}

}  // namespace kestrel::store
