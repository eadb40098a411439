// Proposes a schema for a file.
#pragma once

#include <filesystem>

#include "base/record/schema.h"
#include "tools/importer/import_options.h"

namespace kestrel::importer {

struct DraftedSchema {
  Schema schema;                   ///< Its groups are left to the default.
  std::vector<std::string> notes;  ///< The guesses that a person should check.
};

/// Reads every row, and the draft remembers the options, so the file loads under it. Without key columns, the
/// key is a column that tells all rows apart: one of symbols for choice, or else the first of text. Throws
/// InputError.
DraftedSchema draft_schema(const std::filesystem::path& file, const ImportOptions& options);

}  // namespace kestrel::importer
