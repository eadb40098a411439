// Where a file's header is, and where its records begin.
#pragma once

#include "base/csv/header.h"
#include "tools/importer/import_options.h"

namespace kestrel::importer {

/// `rows` are the file's first. The header is the one with most of `known_names`, or else the first full one.
csv::TableStart find_start(std::span<const csv::StoredRow> rows, const ImportOptions& options,
                           const std::vector<std::string>& known_names, std::string_view key_name);

/// Whether the first of the rows below a header is its second line, such as "-,USD,shares" or a rule of
/// dashes.
bool goes_on_with_header(std::vector<csv::StoredRow> rows, std::size_t key_column,
                         const ImportOptions& options);

}  // namespace kestrel::importer
