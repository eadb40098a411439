// Proposes a schema for a file.
#pragma once

#include "base/record/schema.h"
#include "tools/drafting/notes.h"
#include "tools/drafting/price_terms.h"
#include "tools/importer/import_options.h"
#include "tools/importer/input_file.h"

namespace kestrel::drafting {

struct DraftedSchema {
  Schema schema;  ///< Its groups are left to the default.
  Notes notes;
};

/// Reads every row, and the draft remembers the options, so that a source can be drafted from the two.
/// Without key columns, the key is a column that tells all rows apart: one of symbols for choice, or else the
/// first of text. Throws InputError.
DraftedSchema draft_schema(const importer::InputFile& file, const importer::ImportOptions& options,
                           const PriceTerms& terms = {});

}  // namespace kestrel::drafting
