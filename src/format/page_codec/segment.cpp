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

std::vector<RowSlots> segments_of(RowSlots page, std::size_t segment_rows) {
  const std::size_t rows_in_each = rows_in_segment(page.size(), segment_rows);
  std::vector<RowSlots> segments;
  while (segments.size() * rows_in_each < page.size())
    segments.push_back(segment_of(page, rows_in_each, segments.size()));
  return segments;
}

void write_numbers(SymbolWriter& symbols, const NumberModel& model, Sheet& sheet, const ColumnRefs& columns) {
  const EncodingJob job{&columns, sheet.slots};
  LaneSegments<1> segments;
  segments.reset({&job, 1});
  NumberEncoder<PortableEngine<1>>(model, sheet).encode(symbols, segments);
}

void write_segment(SymbolWriter& symbols, const PageModel& model, const ColumnRefs& columns, RowSlots slots,
                   std::span<double> bits_by_column) {
  thread_local Sheet sheet;
  sheet.reset(model.layout(), slots);
  for (const ColumnModel& held : model.columns) {
    const int column = column_of(held);
    if (!bits_by_column.empty()) bits_by_column[column] -= symbols.bit_count();
    if (const auto* numbers = std::get_if<NumberModel>(&held)) {
      write_numbers(symbols, *numbers, sheet, columns);
    } else {
      TextEncoder(std::get<TextModel>(held), sheet).encode(symbols, *columns[column]);
    }
    if (!bits_by_column.empty()) bits_by_column[column] += symbols.bit_count();
  }
}

}  // namespace kestrel::page_codec
