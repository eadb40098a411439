// Proposes a schema for a file.
#pragma once

#include <filesystem>

#include "import/import_options.h"
#include "record/schema.h"

namespace kestrel {

struct DraftedSchema {
  Schema schema;                   ///< Its groups are left to the default.
  std::vector<std::string> notes;  ///< The guesses that a person should check.
};

/// Reads every row, so the file loads under the draft with the same options. Without key columns, the key is
/// the first column that tells all rows apart, and one of text for choice. Throws InputError.
DraftedSchema draft_schema(const std::filesystem::path& file, const ImportOptions& options);

}  // namespace kestrel
