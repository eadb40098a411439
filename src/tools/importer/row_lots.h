// Shares the work on a large file among the machine's cores.
#pragma once

#include <span>

#include "base/csv/row_reader.h"
#include "base/record/for_each.h"

namespace kestrel::importer {

/// Its threads start when they are first needed.
const ForEach& on_all_cores();

/// Takes rows from `next` until it gives null, and hands them to `take` in lots, in order. Each lot is read
/// while another thread takes the one before. It stops early if `take` gives false, and says whether it did.
bool read_in_lots(const std::function<const csv::TableRow*()>& next,
                  const std::function<bool(std::span<const csv::TableRow>)>& take);

}  // namespace kestrel::importer
