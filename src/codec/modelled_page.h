// A page coded against a model: which slots are occupied, then their cells, a few rows at a time.
#pragma once

#include "codec/page_model.h"
#include "record/column.h"

namespace kestrel::codec {

/// Gives the sheet a row for each slot that has any value.
void open_sheet(Sheet& sheet, const ColumnRefs& columns);

/// Adds to `bits_by_column`, if it is given, what each column took.
void write_modelled_rows(Writer& out, const PageModel& model, const ColumnRefs& columns,
                         std::span<double> bits_by_column = {});
/// Fills columns that have no values yet, and may be shorter than the page's `slots`. Throws FormatError.
void read_modelled_rows(Reader& in, const PageModel& model, std::size_t slots, std::vector<Column>& columns);

}  // namespace kestrel::codec
