// What sets the output of `kestrel read --csv` apart from other files of records.
#pragma once

#include "base/csv/row_reader.h"
#include "tools/importer/source.h"

namespace kestrel::importer {

/// Whether the last column fills no field, and is named as the one that says if the feed had each key.
bool ends_like_export(const Source& source);
/// Whether its columns are those of an export, and it declares no spelling of a provider's.
bool is_source_of_export(const Source& source);
/// Whether it ends like an export, and starts with the name that the key has in an export of some fields.
bool has_exports_key(const Source& source);
/// Lets its columns have whatever their fields can hold.
void admit_any_value(Source& source, const Schema& schema);
/// Throws InputError for the row of a key whose record the terminal did not have.
void check_not_missing_from_export(const Source& source, const csv::TableRow& row);

}  // namespace kestrel::importer
