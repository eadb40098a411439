// Goes through a table's rows, and gathers the bad ones.
#pragma once

#include "tools/importer/table_file.h"

namespace kestrel::importer {

/// Calls `take` with each well-formed row. A row for which it throws InputError is bad. More bad rows than
/// `max_bad_rows` are an InputError that names them by line. Returns their number, and adds to `notes`.
std::size_t walk_rows(TableFile& table, std::size_t max_bad_rows, std::vector<std::string>& notes,
                      const std::function<void(const csv::TableRow&)>& take);

}  // namespace kestrel::importer
