#include "codec/page_codec.h"

#include <algorithm>

#include "record/limits.h"

namespace kestrel {

struct PageCodec::Model {
  std::vector<Field> fields;
};

namespace {

void write_cell(Writer& out, const Column& column, std::size_t row) {
  if (column.textual) {
    out.text(column.text(row));
  } else {
    out.fixed(column.numbers[row]);
  }
}

void read_cell(Reader& in, Column& column, bool present) {
  column.present.push_back(present ? 1 : 0);
  if (!column.textual) {
    column.numbers.push_back(present ? in.fixed<std::int64_t>() : 0);
    return;
  }
  if (present) column.characters += as_text(in.raw(in.bounded(kMaxRecordBytes)));
  column.numbers.push_back(static_cast<std::int64_t>(column.characters.size()));
}

void write_row(Writer& out, const ColumnRefs& columns, std::size_t row) {
  Bytes presence((columns.size() + 7) / 8);
  for (std::size_t at = 0; at < columns.size(); ++at) {
    presence[at / 8] |= static_cast<std::uint8_t>(columns[at]->present[row] << (at % 8));
  }
  out.raw(presence);
  for (const Column* column : columns) {
    if (column->present[row] != 0) write_cell(out, *column, row);
  }
}

void read_row(Reader& in, std::vector<Column>& columns) {
  const ByteView presence = in.raw((columns.size() + 7) / 8);
  for (std::size_t at = 0; at < columns.size(); ++at) {
    read_cell(in, columns[at], ((presence[at / 8] >> (at % 8)) & 1U) != 0);
  }
}

}  // namespace

PageCodec PageCodec::train(const std::vector<Field>& fields, const std::vector<ColumnRefs>& /*sample*/,
                           DecodeBudget /*budget*/, std::size_t /*max_model_bytes*/) {
  return PageCodec(std::make_shared<Model>(Model{fields}));
}

PageCodec PageCodec::parse(const std::vector<Field>& fields, ByteView model) {
  if (!model.empty()) throw FormatError("the page model has an unknown format");
  return PageCodec(std::make_shared<Model>(Model{fields}));
}

Bytes PageCodec::serialize() const { return {}; }

Bytes PageCodec::encode(const ColumnRefs& columns) const {
  Bytes page;
  Writer out(page);
  const std::size_t rows = columns.empty() ? 0 : columns.front()->size();
  out.varint(rows);
  for (std::size_t row = 0; row < rows; ++row) write_row(out, columns, row);
  return page;
}

void PageCodec::decode(ByteView page, std::vector<Column>& columns, std::size_t rows) const {
  columns.resize(model_->fields.size());
  for (std::size_t at = 0; at < columns.size(); ++at) {
    columns[at].textual = is_textual(model_->fields[at].type);
    columns[at].present.clear();
    columns[at].numbers.clear();
    columns[at].characters.clear();
  }
  Reader in(page);
  for (auto left = std::min(rows, in.bounded(kSlotsPerPage)); left > 0; --left) read_row(in, columns);
}

std::size_t PageCodec::memory_bytes() const { return sizeof(Model) + model_->fields.size() * sizeof(Field); }

}  // namespace kestrel
