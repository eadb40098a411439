// Whether a file's own row numbers show that rows were taken out of it.
#pragma once

#include "tools/importer/read_records.h"

namespace kestrel::loader {

/// Why the file may be short, if it lacks so many of its source's keys that they could fill the gaps.
std::optional<std::string> doubt_of_row_numbers(const Schema& schema, const importer::ImportedFile& file,
                                                std::size_t dropped);

}  // namespace kestrel::loader
