// Proposes a source for a file.
#pragma once

#include "base/csv/row_reader.h"
#include "tools/drafting/outline.h"

namespace kestrel::drafting {

/// What no file shows. Each holds only if it is given.
struct SourceTerms {
  std::string name;
  std::optional<importer::Role> role;
  std::vector<std::string> foreign_prefixes;
  std::string expires;
  std::optional<importer::DeleteMark> deletes;

  /// Throws InputError.
  void add_to(importer::Source& source) const;
};

struct DraftedSource {
  importer::Source source;
  std::vector<std::string>
      strays;          ///< The columns that are not ignored, and that neither a field nor the key takes.
  std::string import;  ///< The options that it was drafted with, for Schema::import.
  Notes notes;
};

/// Each column fills the field of its name. The options that the schema remembers apply too. Of `earlier`,
/// the source that this one is to replace, it keeps all that the file bears out. The file's cells may still
/// not fit their fields. Throws InputError.
DraftedSource draft_source(const importer::InputFile& file, const Schema& schema,
                           const importer::ImportOptions& options, const SourceTerms& terms,
                           const importer::Source* earlier = nullptr);

/// Calls `visit` with each record's row that has a cell for every column. Throws InputError.
void for_each_full_row(const importer::InputFile& file, const importer::Source& source,
                       const std::function<void(const csv::TableRow&)>& visit);

}  // namespace kestrel::drafting
