// Some rows of a page, coded against a model so that they stand alone, a row at a time.
#pragma once

#include "base/record/column.h"
#include "format/page_codec/page_model.h"

namespace kestrel::page_codec {

/// The slot of each row.
using RowSlots = std::span<const std::uint8_t>;

/// How many of a page's rows each segment but the last has.
std::size_t rows_in_segment(std::size_t rows, std::size_t segment_rows);
/// The `index`th of a page's segments, which is empty if there are fewer.
RowSlots segment_of(RowSlots page, std::size_t rows_in_each, std::size_t index);

/// Adds to `bits_by_column`, if it is given, what each column took.
void write_segment(SymbolWriter& symbols, const PageModel& model, const ColumnRefs& columns, RowSlots slots,
                   std::span<double> bits_by_column = {});

}  // namespace kestrel::page_codec
