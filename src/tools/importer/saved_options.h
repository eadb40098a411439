// The options that a feed's first file was drafted with, as its schema remembers them.
#pragma once

#include "base/record/schema.h"
#include "tools/importer/import_options.h"

namespace kestrel::importer {

struct SavedOptions {
  ImportOptions options;
  std::vector<std::string> header;  ///< Of the file that they were given for.
};

/// Throws InputError.
SavedOptions saved_in(const Schema& schema);
/// Throws InputError if the options that the schema remembers cannot be used.
void check_saved_options(const Schema& schema);

/// `given`, with `saved` for whatever it leaves unsaid. Lists of marks and of ignored columns add up. A date
/// format replaces those for the same column, and one for all columns replaces all.
ImportOptions merged(ImportOptions given, const ImportOptions& saved);

/// For Schema::import. Empty if no option is worth remembering. Throws InputError.
std::string options_to_json(const ImportOptions& options, const std::vector<std::string>& header);

}  // namespace kestrel::importer
