// Codes records' cells row by row, each column in the way that suits this report.
#pragma once

#include "base/record/cells.h"
#include "base/record/for_each.h"
#include "base/record/schema.h"
#include "format/bits/bit_stream.h"
#include "format/report_codec/lessons.h"

namespace kestrel::report_codec {

/// There is at least one cell, and they are sorted. `lessons` may be null. Returns how much of an Allowance
/// the reader will spend. Throws FormatError if a value does not fit the schema.
std::size_t write_rows(const Schema& schema, const CellList& list, std::size_t records_in_chunk,
                       const ForEach& for_each, PieceLessons* lessons, bits::BitWriter& out);

}  // namespace kestrel::report_codec
