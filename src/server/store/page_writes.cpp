// How a page is made and changed.
#include "base/record/assert.h"
#include "server/store/page.h"
#include "server/store/shared_columns.h"

namespace kestrel::store {
namespace {

void check_key_size(std::string_view key) {
  if (key.size() > kMaxKeyBytes) throw FormatError("a key is too long");
}

}  // namespace

Page::Page(const Schema& schema) : changed_at(schema.groups.size()), places_(), columns_(1) {
  places_.fill(kElsewhere);
  extend(schema);
}

Page::Page(std::vector<Column> columns)
    : slot_count_(static_cast<std::uint16_t>(columns[kKeyField].size())),
      places_(),
      columns_(columns.size()) {
  KESTREL_ASSERT(columns[kKeyField].size() <= kSlotsPerPage && columns.size() <= kMaxFields);
  places_.fill(kElsewhere);
  std::vector<FieldIndex> numbers;
  for (std::size_t field = kKeyField + 1; field < columns.size(); ++field) {
    Column& column = columns[field];
    if ((columns_[field] = shared_like(column))) continue;
    if (column.textual) {
      column.present.shrink_to_fit();
      column.numbers.shrink_to_fit();
      column.characters.shrink_to_fit();
    } else {
      numbers.push_back(static_cast<FieldIndex>(field));
    }
    columns_[field] = std::make_shared<Column>(std::move(column));
  }
  const Column& keys = columns[kKeyField];
  std::size_t longest = 0;
  for (std::size_t slot = 0; slot < slot_count_; ++slot) {
    check_key_size(keys.text(slot));
    longest = std::max(longest, keys.text(slot).size());
  }
  rows_.resize(slot_count_);
  widen(longest, numbers);
  for (std::size_t slot = 0; slot < slot_count_; ++slot) {
    if (keys.present[slot] != 0) set_key(slot, keys.text(slot));
  }
}

void Page::extend(const Schema& schema) {
  KESTREL_ASSERT(schema.fields.size() <= kMaxFields);
  for (std::size_t field = columns_.size(); field < schema.fields.size(); ++field)
    columns_.push_back(blank_column(holds_text(schema, field), slot_count_));
}

void Page::widen(std::size_t key_bytes, std::span<const FieldIndex> fields) {
  const std::size_t before = stride_ - numbers_at_;
  const std::size_t after = before + fields.size();
  longest_key_ = std::max(longest_key_, static_cast<std::uint8_t>(key_bytes));
  const std::size_t key_at = (after + 7) / 8;
  const std::size_t numbers_at = (key_at + 1 + longest_key_ + 7) / sizeof(std::int64_t);
  if (fields.empty() && numbers_at == numbers_at_) return;

  const std::size_t stride = numbers_at + after;
  std::vector<std::int64_t> rows;
  rows.reserve(room_for_slots(slot_count_) * stride);
  rows.resize(slot_count_ * stride);
  for (std::size_t slot = 0; slot < slot_count_; ++slot) {
    if (!holds(slot) && before == 0) continue;
    std::int64_t* const row = &rows[slot * stride];
    auto* const bytes = reinterpret_cast<std::uint8_t*>(row);
    std::copy_n(head(slot), key_at_, bytes);
    std::copy_n(head(slot) + key_at_, 1 + key(slot).size(), bytes + key_at);
    std::copy_n(rows_.data() + slot * stride_ + numbers_at_, before, row + numbers_at);
  }
  rows_ = std::move(rows);
  stride_ = static_cast<std::uint16_t>(stride);
  numbers_at_ = static_cast<std::uint16_t>(numbers_at);
  key_at_ = static_cast<std::uint16_t>(key_at);
  for (std::size_t place = before; const FieldIndex field : fields) {
    const std::shared_ptr<const Column> column = std::move(columns_[field]);
    for (std::size_t slot = 0; slot < slot_count_; ++slot)
      set_number(slot, place, column->present[slot] != 0, column->numbers[slot]);
    places_[field] = static_cast<std::uint8_t>(place++);
  }
  fields_in_short_row_ = 0;
  for (std::size_t field = 0; field < 64; ++field) {
    if (is_in_rows(field) && numbers_at + places_[field] < kShortRowWords)
      fields_in_short_row_ |= std::uint64_t{1} << field;
  }
}

void Page::gather_stray_numbers() {
  std::vector<FieldIndex> fields;
  for (std::size_t field = 0; field < columns_.size(); ++field) {
    if (columns_[field].use_count() == 1 && !columns_[field]->textual)
      fields.push_back(static_cast<FieldIndex>(field));
  }
  widen(0, fields);
  has_stray_numbers_ = false;
}

void Page::resize(std::size_t slots) {
  for (auto& column : columns_) {
    if (column) resize_column(column, slots);
  }
  rows_.reserve(room_for_slots(slots) * stride_);
  rows_.resize(slots * stride_);
  slot_count_ = static_cast<std::uint16_t>(slots);
}

void Page::set_key(std::size_t slot, std::string_view key) {
  std::uint8_t* const size = head(slot) + key_at_;
  *size = static_cast<std::uint8_t>(key.size());
  std::ranges::copy(as_bytes(key), size + 1);
  used_.set(slot);
}

void Page::set_number(std::size_t slot, std::size_t place, bool present, std::int64_t number) {
  std::uint8_t& bits = head(slot)[place / 8];
  bits = static_cast<std::uint8_t>((bits & ~(1U << place % 8)) | (present ? 1U : 0U) << place % 8);
  rows_[slot * stride_ + numbers_at_ + place] = number;
}

void Page::set(std::size_t slot, std::size_t field, const Value& value) {
  KESTREL_ASSERT(field != kKeyField && field < field_count() && slot < slot_count_);
  const auto* number = std::get_if<std::int64_t>(&value);
  if (!is_in_rows(field)) {
    set_in_column(columns_[field], slot, value);
    has_stray_numbers_ = has_stray_numbers_ || number != nullptr;
    return;
  }
  if (has_value(value) && number == nullptr) throw FormatError("a value does not match its field's type");
  set_number(slot, places_[field], number != nullptr, number != nullptr ? *number : 0);
}

void Page::apply_any(EditCell& cell, CellList& list) {
  const std::size_t slot = slot_of(cell.id);
  list.set_old(cell, value(slot, cell.field));
  Value next = cell.is_relative() ? get(slot, cell.field) : Value();
  list.edit_of(cell).apply_to(next);
  set(slot, cell.field, next);
}

void Page::fill(std::size_t slot, const Row& row) {
  KESTREL_ASSERT(slot < kSlotsPerPage && !holds(slot) && row.size() <= field_count());
  const auto& key = std::get<std::string>(row[kKeyField]);
  check_key_size(key);
  // The first record of a page says which numbers the others are likely to have.
  std::vector<FieldIndex> numbers;
  for (std::size_t field = kKeyField + 1; slot_count_ == 0 && field < row.size(); ++field) {
    if (has_value(row[field]) && columns_[field] && !columns_[field]->textual)
      numbers.push_back(static_cast<FieldIndex>(field));
  }
  widen(key.size(), numbers);
  if (slot >= slot_count_) resize(slot + 1);
  for (std::size_t field = kKeyField + 1; field < row.size(); ++field) set(slot, field, row[field]);
  set_key(slot, key);
}

void Page::empty(std::size_t slot) {
  for (auto& column : columns_) {
    if (column) set_in_column(column, slot, {});
  }
  std::fill_n(&rows_[slot * stride_], stride_, 0);
  used_.reset(slot);
  std::size_t slots = slot_count_;
  while (slots > 0 && !holds(slots - 1)) --slots;
  if (slots < slot_count_) resize(slots);
}

}  // namespace kestrel::store
