#include "server/store/shared_columns.h"

#include <algorithm>
#include <array>

#include "base/record/command_list.h"
#include "base/record/unshare.h"

namespace kestrel::store {
namespace {

void reserve_characters(std::string& characters, std::size_t size) {
  if (size <= characters.capacity()) return;
  std::string larger;
  larger.reserve(size + size / 8);
  larger.append(characters);
  characters.swap(larger);
}

}  // namespace

const std::shared_ptr<const Column>& blank_column(bool textual, std::size_t rows) {
  static const auto kBlanks = [] {
    std::array<std::shared_ptr<const Column>, 2 * (kSlotsPerPage + 1)> blanks;
    for (std::size_t index = 0; index < blanks.size(); ++index) {
      auto column = std::make_shared<Column>(index % 2 == 1);
      column->grow(index / 2);
      blanks[index] = std::move(column);
    }
    return blanks;
  }();
  return kBlanks.at(2 * rows + (textual ? 1 : 0));
}

std::shared_ptr<const Column> shared_like(const Column& column) {
  constexpr std::size_t kLongestText = 32;
  thread_local std::array<std::shared_ptr<const Column>, 251> recent;
  if (std::ranges::find(column.present, 1) == column.present.end())
    return blank_column(column.textual, column.size());
  const ValueView value = ValueView::in(column, 0);
  if (value.text().size() > kLongestText) return nullptr;
  for (std::size_t row = 1; row < column.size(); ++row) {
    if (ValueView::in(column, row) != value) return nullptr;
  }
  const std::uint64_t hash = quick_hash(value.text()) ^ static_cast<std::uint64_t>(column.numbers.front());
  std::shared_ptr<const Column>& kept = recent[hash % recent.size()];
  if (!kept || *kept != column) kept = std::make_shared<Column>(column);
  return kept;
}

void resize_column(std::shared_ptr<const Column>& pointer, std::size_t rows) {
  if (pointer == blank_column(pointer->textual, pointer->size())) {
    pointer = blank_column(pointer->textual, rows);
    return;
  }
  Column& column = unshare(pointer);
  column.present.reserve(room_for_slots(rows));
  column.numbers.reserve(room_for_slots(rows));
  column.grow(rows);
  column.present.resize(rows);
  column.numbers.resize(rows);
}

void set_in_column(std::shared_ptr<const Column>& pointer, std::size_t row, const Value& value) {
  if (!has_value(value) && pointer->present[row] == 0) return;
  Column& column = unshare(pointer);
  if (const auto* text = std::get_if<std::string>(&value); text != nullptr && column.textual)
    reserve_characters(column.characters, column.characters.size() - column.text(row).size() + text->size());
  column.set(row, value);
}

}  // namespace kestrel::store
