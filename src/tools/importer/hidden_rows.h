// Signs within a row that other rows of its file were lost.
#pragma once

#include "base/csv/row_reader.h"

namespace kestrel::importer {

/// Two stray quotes make one cell of the lines between them, with all of their separators.
bool hides_rows(const csv::TableRow& row, char separator, std::size_t columns);

/// A download or a copy that was cut short can leave zeros in place of the rest.
bool has_zero_byte(const csv::TableRow& row);

}  // namespace kestrel::importer
