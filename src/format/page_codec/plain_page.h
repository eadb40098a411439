// A page coded without a model: the form of last resort, which bounds every page's size.
#pragma once

#include "base/record/column.h"

namespace kestrel::page_codec {

void write_plain_rows(Writer& out, const ColumnRefs& columns);
/// Fills columns that have their length and no values yet. Throws FormatError.
void read_plain_rows(Reader& in, std::vector<Column>& columns);

}  // namespace kestrel::page_codec
