// How a feed's files are read, as its schema remembers it.
#pragma once

#include "base/record/schema.h"
#include "tools/importer/table_file.h"

namespace kestrel::importer {

struct SavedOptions {
  ImportOptions options;
  std::vector<std::string> header;  ///< Of the file that they were given for.
};

/// Throws InputError.
SavedOptions saved_in(const Schema& schema);

/// `given`, with `saved` for whatever it leaves unsaid. Lists of marks and of ignored columns add up.
ImportOptions merged(ImportOptions given, const ImportOptions& saved);

/// For Schema::import. `columns` are those of the file that the options were given for, if there was one.
/// Empty if no option is worth remembering.
std::string options_to_json(const ImportOptions& options, const std::vector<std::string>& columns);

/// The schema's options with `given` on top, for a feed that is created without a file. Throws InputError.
std::string options_to_json(const Schema& schema, const ImportOptions& given);

/// The same, for a feed that is created from this file. It keeps the options for columns that the file lacks.
std::string options_to_json(const Schema& schema, const ImportOptions& given, const TableFile& table);

/// Throws InputError if the options that the schema remembers cannot be read.
void check_saved_options(const Schema& schema);

/// Opens a file with the options given, and with the schema's for whatever those leave unsaid. What cells
/// mean holds for every file. How a file is laid out holds only for one with the remembered columns. Throws
/// InputError.
std::unique_ptr<TableFile> open_table(const std::filesystem::path& file, const Schema& schema,
                                      const ImportOptions& given, std::vector<std::string>& notes);

}  // namespace kestrel::importer
