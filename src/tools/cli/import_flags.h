// The options of every command that reads a file of records.
#pragma once

#include <CLI/CLI.hpp>

#include "tools/importer/import_options.h"

namespace kestrel::cli {

void add_import_options(CLI::App& app, importer::ImportOptions& options);
/// On standard error.
void print_notes(const std::vector<std::string>& notes);

}  // namespace kestrel::cli
