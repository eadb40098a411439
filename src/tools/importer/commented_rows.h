// Finds a row that was commented out with a "#" before its key, and so read as the record of a new key.
#pragma once

#include "tools/importer/import_options.h"
#include "tools/importer/record_set.h"

namespace kestrel::importer {

/// `records` are in the order of a file whose rows start with their keys. Throws InputError for such a row,
/// unless the file or the feed shows that the source's keys do start so.
void check_commented_rows(const RecordSet& records, const ImportOptions& options);

}  // namespace kestrel::importer
