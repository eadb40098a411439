// A row that lists a new key may be a damaged record, or no record at all.
#pragma once

#include "tools/importer/read_records.h"

namespace kestrel::loader {

/// Why such a row may stand for keys that the file is `lacking`. `is_new` has a place for each record.
std::optional<std::string> doubt_of_new_keys(const Schema& schema, const importer::ImportedFile& file,
                                             const std::vector<bool>& is_new,
                                             const std::vector<std::string>& lacking);

}  // namespace kestrel::loader
