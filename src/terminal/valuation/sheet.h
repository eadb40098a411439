// A small file of rows, held whole.
#pragma once

#include "base/csv/header.h"

namespace kestrel::holdings_file {

/// Cells are trimmed, and rows have no empty ones at the end.
using Sheet = std::vector<csv::StoredRow>;

/// Throws InputError for broken quotes, text that is not UTF-8, and a file past the limits.
Sheet read_sheet(csv::TextSource source);

/// The cells that say something, for showing a row to its owner.
std::string text_of(const csv::StoredRow& row);

}  // namespace kestrel::holdings_file
