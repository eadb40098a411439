// Groups the fields that a schema leaves out, for the records that a feed starts with.
#pragma once

#include "base/record/schema.h"
#include "tools/importer/record_set.h"

namespace kestrel::importer {

/// Reads a schema.json, and groups what a valuation reads as with_valued_groups does. Fields that follow a
/// price join the first group only if the market would otherwise crowd a terminal's cache, and that helps.
/// Such a market's text gets lists of words. If it has no prices, its first group is the fields that hold
/// other records' keys. `records` are in key order. Throws InputError.
Schema schema_for_records(std::string_view json, const RecordSet& records, std::size_t cache_bytes);

}  // namespace kestrel::importer
