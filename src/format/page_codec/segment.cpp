#include "format/page_codec/segment.h"

#include "format/page_codec/number_encoder.h"
#include "format/page_codec/text_encoder.h"

namespace kestrel::page_codec {

std::size_t rows_in_segment(std::size_t rows, std::size_t segment_rows) {
  const std::size_t count = std::max<std::size_t>(1, (rows + segment_rows / 2) / segment_rows);
  return (rows + count - 1) / count;
}

RowSlots segment_of(RowSlots page, std::size_t rows_in_each, std::size_t index) {
  const RowSlots rest = page.subspan(std::min(page.size(), index * rows_in_each));
  return rest.first(std::min(rest.size(), rows_in_each));
}

void write_segment(SymbolWriter& symbols, const PageModel& model, const ColumnRefs& columns, RowSlots slots,
                   std::span<double> bits_by_column) {
  thread_local Sheet sheet;
  sheet.reset(model.layout(), slots);
  symbols.reserve(columns.size() * slots.size());
  for (const ColumnModel& held : model.columns) {
    const int column = column_of(held);
    if (!bits_by_column.empty()) bits_by_column[column] -= symbols.bit_count();
    if (const auto* numbers = std::get_if<NumberModel>(&held)) {
      NumberEncoder(*numbers, sheet).encode(symbols, *columns[column]);
    } else {
      TextEncoder(std::get<TextModel>(held), sheet).encode(symbols, *columns[column]);
    }
    if (!bits_by_column.empty()) bits_by_column[column] += symbols.bit_count();
  }
}

}  // namespace kestrel::page_codec
