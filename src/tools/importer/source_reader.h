// Reads a file as its source declares it. Nothing here knows a word or guesses.
#pragma once

#include <map>
#include <set>

#include "tools/importer/input_file.h"
#include "tools/importer/record_set.h"
#include "tools/importer/source.h"

namespace kestrel::importer {

struct FileRecords {
  RecordSet records;                 ///< In key order, each key once.
  std::vector<FieldIndex> fields;    ///< Those that the source fills, beside the key.
  std::vector<std::string> deletes;  ///< The keys that rows name as deleted, in order. None is in `records`.
  /// The lines among the records that were left out as declared, and the keys of those around that read as
  /// records.
  std::set<std::string, std::less<>> left_out;
  std::size_t bad_rows = 0;        ///< Left out, as the options allowed. Their keys may be missing above.
  std::vector<std::string> notes;  ///< For the person who runs the import.
  bool is_wider_than_header = false;
  /// The most decimals in each column of many numbers, if the source declares more.
  std::map<FieldIndex, std::size_t> too_few_decimals;
};

/// How the lines above the table, the header or the first row's width differ from the source's. None if they
/// fit. It reads only the file's start. Throws InputError if the file cannot be read at all.
std::optional<std::string> layout_difference(const InputFile& file, const Source& source,
                                             const ImportOptions& options = {});

/// Options that say how cells are spelled add to the source for this file. Those that describe the layout
/// must agree with it. Throws InputError, which names the file, each difference and the commands that accept
/// it.
FileRecords read_file(const InputFile& file, const Source& source, const Schema& schema,
                      const ImportOptions& options = {});

/// The unnamed source of a file that starts with a header of the schema's field names, the key's among them.
/// Its role is kUpdates. Throws InputError, which says why the file is no such correction.
Source correction_source(const InputFile& file, const Schema& schema, const ImportOptions& options = {});

/// Whether the file is such a one, and a terminal wrote it. Its cells then mean just what they say.
bool is_export(const InputFile& file, const Schema& schema);

/// Reads such a file in which each row is one update. The rows keep their order, and keys may repeat.
RecordSet read_sample_updates(const InputFile& file, const Schema& schema);

}  // namespace kestrel::importer
