// Reads a file of records under a schema.
#pragma once

#include <filesystem>

#include "base/record/schema.h"
#include "tools/importer/passed_over.h"
#include "tools/importer/record_set.h"

namespace kestrel::importer {

struct ImportedFile {
  RecordSet records;               ///< In key order, each key once.
  std::vector<FieldIndex> fields;  ///< Those that the file has a column for, beside the key.
  std::size_t bad_rows = 0;        ///< Left out, as the options allowed.
  std::size_t repeated_rows = 0;   ///< Left out for another row of their key.
  PassedOver passed_over;
  bool has_spare_cells = false;    ///< Its rows have empty cells beyond the columns.
  bool is_last_row_whole = false;  ///< The other rows show that, even if it has no line break.
  bool is_trusted = false;         ///< The options say that nothing is missing from it.
  std::string options;             ///< Those that it was read with, for Schema::import.
  std::vector<std::string> notes;  ///< What was passed over, for the person who runs the import.
};

/// Also follows the options that the schema remembers. Throws InputError, which names the bad rows and
/// repeated keys by line.
ImportedFile read_records(const std::filesystem::path& file, const Schema& schema,
                          const ImportOptions& options = {});

/// Reads a file in which each row is one update. Its records stay in the file's order, and keys may repeat.
ImportedFile read_updates(const std::filesystem::path& file, const Schema& schema);

}  // namespace kestrel::importer
