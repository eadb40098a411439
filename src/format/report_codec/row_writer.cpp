#include "format/report_codec/row_writer.h"

#include "format/report_codec/chunk_cutter.h"
#include "format/report_codec/id_list.h"
#include "format/report_codec/mask_column.h"
#include "format/report_codec/word_column.h"

namespace kestrel::report_codec {
namespace {

/// A record is close if its id is at most this much past the one before.
constexpr RecordId kCloseDivide = 2;

}  // namespace

void RowWriter::add(RecordId id, FieldIndex field, const Value& value, bool relative, const Value* previous) {
  const auto* number = std::get_if<std::int64_t>(&value);
  const auto* text = std::get_if<std::string>(&value);
  if (field >= schema_.fields.size() ||
      (is_textual(schema_.fields[field].type) ? number != nullptr : text != nullptr)) {
    throw FormatError("a value does not match its field's type");
  }
  const auto* old_number = std::get_if<std::int64_t>(previous);
  Kind kind = has_value(value) ? Kind::kAbsolute : Kind::kCleared;
  if (number != nullptr && old_number != nullptr) kind = Kind::kEither;
  if (has_value(value) && relative) kind = Kind::kDifference;
  has_text_masks_ = has_text_masks_ || (text != nullptr && relative);

  if (ids_.empty() || ids_.back() != id) {
    ids_.push_back(id);
    first_cells_.push_back(static_cast<std::uint32_t>(cells_.size()));
  }
  std::unique_ptr<Column>& column = by_kind_[field * kMostColumnsOfField + static_cast<std::size_t>(kind)];
  if (!column) column = std::make_unique<Column>(Column{field, kind});
  cells_.push_back(column.get());
  column->numbers.add(static_cast<std::uint32_t>(ids_.size() - 1));
  if (text != nullptr) column->texts.emplace_back(*text);
  if (number != nullptr)
    relative ? column->numbers.add_difference(*number) : column->numbers.add_value(*number);
  if (kind == Kind::kEither) column->numbers.add_difference(wrapping_subtract(*number, *old_number));
}

void RowWriter::code_texts(Column& column) const {
  const bool masked = column.kind == Kind::kDifference;
  if (has_text_masks_) column.code.bits(masked ? 1 : 0, 1);
  if (masked) return write_mask_column(column.texts, column.code, column.cells);
  if (const FieldWords& words = schema_.fields[column.field].words; words.exist) {
    const std::optional<std::size_t> spent = write_word_column(words.known(), column.texts, column.cells);
    column.code.bits(spent ? 1 : 0, 1);
    column.text_cells = spent.value_or(0);
    if (spent) return;
  }
  column.text_cells = write_text_column(column.texts, column.numbers.records(), shape_.records_in_chunk,
                                        column.code, column.cells);
}

bool RowWriter::code_columns(const ForEach& for_each) {
  std::vector<NumberColumn*> numbers;
  bool any_split = std::ranges::any_of(masks_, &NumberColumn::is_split, &Column::numbers);
  for (Column* column : columns_) {
    if (column->has_numbers()) column->numbers.choose(shape_, numbers);
    any_split = any_split || column->numbers.is_split();
    numbers.push_back(column->has_numbers() ? &column->numbers : nullptr);
  }
  share_out(for_each, ids_.size(), columns_.size() + masks_.size(), [&](std::size_t place) {
    const bool is_mask = place >= columns_.size();
    Column& column = is_mask ? masks_[place - columns_.size()] : *columns_[place];
    if (column.has_numbers()) {
      column.numbers.write(shape_, std::span(numbers).first(is_mask ? 0 : place), any_split, column.code,
                           column.cells);
    } else if (!column.texts.empty()) {
      code_texts(column);
    }
  });
  return any_split;
}

// A set bit is a column that the record lacks, so that a whole record's mask is zero.
void RowWriter::make_masks() {
  masks_.resize((columns_.size() - 1) / kColumnsPerMask + 1);
  for (std::size_t first = 0; first < columns_.size(); first += kColumnsPerMask) {
    const std::span some =
        std::span(columns_).subspan(first, std::min(kColumnsPerMask, columns_.size() - first));
    Series lacking(ids_.size(), (std::int64_t{1} << some.size()) - 1);
    for (std::size_t place = 0; place < some.size(); ++place) {
      for (const std::uint32_t record : some[place]->numbers.records())
        lacking[record] -= std::int64_t{1} << place;
    }
    NumberColumn& masks = masks_[first / kColumnsPerMask].numbers;
    for (std::uint32_t record = 0; record < ids_.size(); ++record) {
      masks.add(record);
      masks.add_value(lacking[record]);
    }
    masks.choose_plain(shape_);
  }
}

void RowWriter::write_rows(bits::BitWriter& out) {
  bits::BitWriter rows;
  std::vector<std::size_t> lengths;
  first_cells_.push_back(static_cast<std::uint32_t>(cells_.size()));
  for (std::size_t record = 0, chunk_start = 0; record < ids_.size(); ++record) {
    if (record != 0 && (record & (shape_.records_in_chunk - 1)) == 0)
      lengths.push_back(rows.bit_count() - std::exchange(chunk_start, rows.bit_count()));
    for (Column& masks : masks_) masks.cells.deal(rows);
    for (std::size_t cell = first_cells_[record]; cell < first_cells_[record + 1]; ++cell) {
      if (cells_[cell]->kind != Kind::kCleared) cells_[cell]->cells.deal(rows);
    }
  }
  write_chunk_lengths(out, lengths);
  out.append(rows);
}

std::size_t RowWriter::write(bits::BitWriter& out, const ForEach& for_each) {
  for (std::size_t record = 0; record < ids_.size(); ++record)
    shape_.close.push_back(is_close(&ids_[record], record & (shape_.records_in_chunk - 1), kCloseDivide) ? 1
                                                                                                         : 0);
  for (const std::unique_ptr<Column>& column : by_kind_) {
    if (column) columns_.push_back(column.get());
  }
  make_masks();
  const bool any_split = code_columns(for_each);

  write_ids(out, ids_);
  out.golomb((any_split ? kCloseDivide : 0) | (has_text_masks_ ? kHasTextMasks : 0));
  out.golomb(columns_.size() - 1, 1);
  std::size_t spent = ids_.size() * (1 + masks_.size()) + cells_.size();
  for (FieldIndex last_field = 0; const Column* column : columns_) {
    out.golomb(column->field - std::exchange(last_field, column->field), 1);
    out.bits(column->kind == Kind::kCleared ? 1 : 0, 1);
    out.append(column->code);
    spent += column->text_cells;
  }
  for (const Column& masks : masks_) out.append(masks.code);
  write_rows(out);
  return spent;
}

}  // namespace kestrel::report_codec
