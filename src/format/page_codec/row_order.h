// Which slots of a page have values, and the order in which they are coded.
#pragma once

#include "base/record/column.h"
#include "format/bits/bit_stream.h"

namespace kestrel::page_codec {

/// The slot of each row. None is repeated.
using RowOrder = std::vector<std::uint8_t>;

/// The slots that have any value: in the order of `keys`, or as they stand if that is null.
RowOrder order_rows(const ColumnRefs& columns, const Column* keys);
/// The same slots: first those that are among `earlier`, in that order, and then the rest as they stand.
RowOrder order_rows_like(const ColumnRefs& columns, std::span<const std::uint8_t> earlier);

/// Takes few bits for rows that stand in order, and about log2(rows) for each one that does not.
void write_row_order(bits::BitWriter& out, const RowOrder& order, std::size_t slots);
/// Throws FormatError.
void read_row_order(bits::BitReader& in, RowOrder& order, std::size_t slots);

}  // namespace kestrel::page_codec
