#include "format/page_codec/plain_page.h"

#include "base/record/limits.h"

namespace kestrel::page_codec {
namespace {

void write_row(Writer& out, const ColumnRefs& columns, std::size_t row) {
  for (std::size_t first = 0; first < columns.size(); first += 8) {
    const auto eight = std::span(columns).subspan(first, std::min<std::size_t>(8, columns.size() - first));
    unsigned presence = 0;
    for (unsigned bit = 0; const Column* column : eight) presence |= unsigned{column->present[row]} << bit++;
    out.fixed(static_cast<std::uint8_t>(presence));
    for (const Column* column : eight) {
      if (column->present[row] == 0) continue;
      if (column->textual) {
        out.text(column->text(row));
      } else {
        out.signed_varint(column->numbers[row]);
      }
    }
  }
}

void read_cell(Reader& in, Column& column, std::size_t row, bool present) {
  column.present[row] = present ? 1 : 0;
  if (column.textual) {
    if (present) column.characters += as_text(in.raw(in.bounded(kMaxRecordBytes)));
    column.numbers[row] = std::ssize(column.characters);
  } else if (present) {
    column.numbers[row] = in.signed_varint();
  }
}

}  // namespace

void write_plain_rows(Writer& out, const ColumnRefs& columns) {
  for (std::size_t row = 0; !columns.empty() && row < columns.front()->size(); ++row)
    write_row(out, columns, row);
}

void read_plain_rows(Reader& in, std::vector<Column>& columns) {
  for (std::size_t row = 0; !columns.empty() && row < columns.front().size(); ++row) {
    unsigned presence = 0;
    for (std::size_t at = 0; at < columns.size(); ++at) {
      if (at % 8 == 0) presence = in.fixed<std::uint8_t>();
      read_cell(in, columns[at], row, (presence >> at % 8 & 1U) != 0);
    }
  }
}

}  // namespace kestrel::page_codec
