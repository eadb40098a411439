// Finds a trailer or a remark that was read as a record, by how it differs from the other rows and from the
// record that it would overwrite.
#pragma once

#include <span>

#include "base/record/schema.h"
#include "tools/importer/record_set.h"

namespace kestrel::importer {

/// `records` are in the file's order, and have columns for `fields`. Throws InputError for a row that shows
/// two signs of being no record. One alone, such as a gap or a new name, is ordinary.
void check_odd_rows(const Schema& schema, std::span<const FieldIndex> fields, const RecordSet& records,
                    const ImportOptions& options);

}  // namespace kestrel::importer
